package engine

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/sim"
)

// gaugedDisk has the free space that a test gives it, whatever is written.
type gaugedDisk struct {
	vfs.FS
	reserve int64
	spare   atomic.Int64 // above the reserve
}

func gauged(reserve, spare int64) *gaugedDisk {
	d := &gaugedDisk{FS: vfs.Default, reserve: reserve}
	d.spare.Store(spare)
	return d
}

func (d *gaugedDisk) mount(c *Config) { c.FS = d }

func (d *gaugedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: uint64(10 * d.reserve), AvailBytes: uint64(d.reserve + d.spare.Load())}, nil
}

// oneLargeRepo has about 20 MB in repo 0, and a small repo 1.
func oneLargeRepo() sim.Config {
	return sim.Config{Seed: 7, Repos: sim.ReposConfig{Count: 2, MedianRecords: 2, MaxRecords: 2, Active: 1, ActiveRecords: 2, BigRecords: 2000, PostBytes: 100_000}}
}

func awaitLacksRoom(nodes []*world, did, more string) {
	nodes[0].t.Helper()
	nodes[0].eventually(func() error {
		said := ""
		for _, w := range nodes {
			said += w.node.Stats().WaitsForDisk
		}
		return unless(strings.Contains(said, did) && strings.Contains(said, more), "nothing says that it waits: %q", said)
	})
}

func TestALargeLoadThatDoesNotFitSaysSoAndHoldsUpNoOther(t *testing.T) {
	disk := gauged(1<<30, 10<<20)
	w := newWorld(t, oneLargeRepo(), quiet, oneShard, disk.mount)
	awaitLacksRoom([]*world{w}, w.net.Repo(0).DID(), "10 MiB can be spared")
	w.commitTo(w.net.Repo(1))
	w.converge(w.net.Repo(1))
	require.Zero(t, w.storedState(w.net.Repo(0).DID()).Rev)
	require.Equal(t, 1, w.fetchesOf(0))
	disk.spare.Store(1 << 30)
	w.converge()
	w.audit()
	w.eventually(func() error { return unless(w.node.Stats().WaitsForDisk == "", "it is still said to wait") })
}

func TestALargeLoadGivesUpItsRoomRatherThanWaitWithIt(t *testing.T) {
	disk, filled := gauged(1<<30, 1<<30), new(atomic.Bool)
	w := newWorld(t, oneLargeRepo(), quiet, oneShard, disk.mount, func(c *Config) {
		c.Apps = append(c.Apps, app.Config{Name: "filler", App: app.Func(func(ctx context.Context, c *app.Change, _ *app.Batch) error {
			ops := 0
			for range c.Ops {
				ops++
			}
			if ops > 1000 && !filled.Swap(true) {
				disk.spare.Store(-1)
				<-ctx.Done()
			}
			return ctx.Err()
		})})
	})
	awaitLacksRoom([]*world{w}, w.net.Repo(0).DID(), "")
	disk.spare.Store(1 << 30)
	w.converge()
	w.audit()
	require.Zero(t, w.node.Stats().Parks, "the app is not to blame")
}

func TestALargeLoadNeedsRoomOnEveryReplica(t *testing.T) {
	w := newWorld(t, oneLargeRepo(), quiet, oneShard, func(c *Config) { c.Chosen = true })
	disks, started := []*gaugedDisk{gauged(1<<30, 1<<30), gauged(1<<30, 1<<30), gauged(1<<30, 1<<30)}, 0
	nodes := w.trio(func(c *Config) { disks[started].mount(c); started++ })
	follower := 0
	w.eventually(func() error {
		for i, n := range nodes {
			if n.node.Stats().Leads > 0 {
				follower = (i + 1) % len(nodes)
				return nil
			}
		}
		return unless(false, "nobody leads")
	})
	disks[follower].spare.Store(10 << 20)
	w.eventually(func() error {
		return unless(nodes[follower].node.cluster.Replicas().Space().Spare == 10<<20, "it has not noticed")
	})
	large := w.net.Repo(0)
	require.NoError(t, w.node.Track(t.Context(), []string{large.DID()}))
	awaitLacksRoom(nodes, large.DID(), "10 MiB can be spared")
	disks[follower].spare.Store(1 << 30)
	w.converge(large)
}

func TestAHiddenAccountsFramesStopAtTheirShareOfTheDisk(t *testing.T) {
	const reserve, share = 1 << 20, 128 << 10
	w := newWorld(t, sized(8, 2, 100), quiet, oneShard, gauged(reserve, 1<<30).mount)
	w.converge()
	hidden := w.net.Repo(0)
	require.NoError(t, w.node.Hide(t.Context(), []string{hidden.DID()}))
	commit := func() int64 {
		w.hit(0, sim.Fault{Kind: "commits", Count: 200})
		w.eventually(func() error {
			s, want := w.storedState(hidden.DID()), atp.Rev(hidden.State().Rev)
			last, err := w.node.local(0).Inbox(s.ID, store.InboxKeyBefore(want), 1)
			return errors.Join(err, unless(len(last) > 0 || s.Hint == want, "%s is neither kept nor dropped: %+v", want, s))
		})
		kept := w.storedState(hidden.DID()).InboxBytes
		w.eventually(func() error { return unless(w.node.Stats().InboxBytes == kept, "%d bytes are not counted", kept) })
		return kept
	}
	kept := commit()
	require.LessOrEqual(t, kept, int64(share))
	require.Greater(t, kept, int64(share/2))
	w.start()
	w.eventually(func() error { return unless(w.node.Stats().InboxBytes == kept, "the next leader has not counted them") })
	require.LessOrEqual(t, commit(), int64(share))

	require.NoError(t, w.node.Unhide(t.Context(), []string{hidden.DID()}))
	w.converge()
	w.audit()
	w.eventually(func() error { return unless(w.node.Stats().InboxBytes == 0, "frames are left") })
}
