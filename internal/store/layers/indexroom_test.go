package layers

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// smallDisk has so many bytes free, less the index's.
type smallDisk struct {
	vfs.FS
	free atomic.Int64
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	free := d.free.Load()
	names, _ := d.List("index")
	for _, name := range names {
		if info, err := d.Stat("index/" + name); err == nil {
			free -= info.Size()
		}
	}
	return vfs.DiskUsage{AvailBytes: uint64(max(free, 0))}, nil
}

// After the raise of the cluster's version there is no way back, and all nodes make their indexes at once.
func TestTheIndexLeavesTheDisksReserveAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t, 1)
		for range 12 {
			n.fill()
		}
		const reserve = 100 << 10
		disk, warned := &smallDisk{FS: n.Merger.FS}, atomic.Int32{}
		disk.free.Store(2 * reserve)
		n.Merger.FS, n.OnIndexFailure = disk, func(error) { warned.Add(1) }
		n.Reserve = func(vfs.DiskUsage) uint64 { return reserve }
		n.SpareRate.Store(-1)
		n.running()
		time.Sleep(time.Minute)
		usage, err := disk.GetDiskUsage("")
		require.NoError(t, err)
		require.GreaterOrEqual(t, usage.AvailBytes, uint64(reserve))
		require.NotZero(t, warned.Load())
		n.compareNow()
		time.Sleep(stuckAfter)
		require.Equal(t, errNoRoom.Error(), n.Status().IndexStuck)

		disk.free.Store(1 << 30)
		time.Sleep(time.Minute)
		require.Empty(t, n.Status().IndexStuck)
		require.Zero(t, n.Status().Unindexed)
		n.compareNow()
	})
}

func TestDeletedRowsLeaveWhileTheIndexCannotGrow(t *testing.T) {
	for name, stall := range map[string]func(*testNode){
		"for lack of room": func(n *testNode) {
			disk := &smallDisk{FS: n.Merger.FS}
			disk.free.Store(1 << 30)
			n.Merger.FS, n.Reserve = disk, func(vfs.DiskUsage) uint64 { return 1 << 30 }
		},
		"as no file can be made": func(n *testNode) {
			n.Index.fs = errorfs.Wrap(n.Index.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpCreate {
					return errorfs.ErrInjected
				}
				return nil
			}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := newNode(t, 1)
				m := n.shards[0]
				n.change(m, 1, 1500, 1)
				c := m.Begin(2)
				c.Index(Space{testApps[1], 2}, []byte("key"), []byte("a private word"))
				c.Publish()
				m.Lead()
				n.takeAll()
				require.True(t, n.holds("a private word"))
				purge(m, 2)
				n.OnIndexFailure = func(error) {}
				stall(n)
				n.running()

				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				done, err := n.DropPurged(ctx, m.Shard)
				require.NoError(t, err)
				require.True(t, done)
				done, err = n.Index.Cleanse(ctx)
				require.NoError(t, err)
				require.True(t, done)
				require.False(t, n.holds("a private word"))
				n.compareNow()
			})
		})
	}
}
