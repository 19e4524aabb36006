package engine

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

const tightReserve = 4 << 20

// tightDisk has only so much room for the data store, once it is told to.
type tightDisk struct {
	vfs.FS
	dir  string
	room atomic.Int64
}

func (d *tightDisk) mount(c *Config) { c.FS, d.dir = d, filepath.Join(c.Dir, "data") }

func (d *tightDisk) used() (bytes int64) {
	files, _ := os.ReadDir(d.dir)
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

func (d *tightDisk) leave(free int64) { d.room.Store(d.used() + free) }

func (d *tightDisk) free() uint64 {
	if room := d.room.Load(); room != 0 {
		return uint64(max(0, room-d.used()))
	}
	return 10 * tightReserve
}

func (d *tightDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 10 * tightReserve, AvailBytes: d.free()}, nil
}

// addBallast writes two tables of 3 MB that lie on each other, in a shard that the mirror does not have.
func addBallast(t *testing.T, db *pebble.DB) (compact func() error) {
	noise, value := rand.NewChaCha8([32]byte{}), make([]byte, 500)
	for first := range 2 {
		for i := first; i < 12_000; i += 2 {
			_, _ = noise.Read(value)
			require.NoError(t, db.Set([]byte{0x30, 0, byte(i >> 8), byte(i)}, value, pebble.NoSync))
		}
		require.NoError(t, db.Flush())
	}
	return func() error { return db.Compact(t.Context(), []byte{0x30}, []byte{0x31}, false) }
}

func TestAWipeThatHasNoRoomSaysSo(t *testing.T) {
	disk := &tightDisk{FS: vfs.Default}
	w := newWorld(t, small(25, 4), quiet, oneShard, disk.mount)
	w.converge()
	require.NoError(t, addBallast(t, w.node.db)())
	require.Empty(t, w.node.Stats().ErasingStuck)
	w.eventually(func() error { return unless(disk.used() < 8<<20, "the compaction's inputs are left") })
	disk.leave(tightReserve + 1<<20)
	did := w.net.Repo(0).DID()
	w.erase(did)
	w.eventually(func() error {
		report, err := w.node.Erasures().Report(t.Context(), did)
		return unless(err == nil && len(report.Nodes) == 1 && strings.Contains(report.Nodes[0].WaitingFor, "free space") &&
			strings.Contains(w.node.Stats().ErasingStuck, "too little room"), "it gives no reason")
	})
}

func TestACompactionDoesNotMakeANodeFull(t *testing.T) {
	const mark = tightReserve / 4
	disk, goOn := new(tightDisk), make(chan struct{})
	disk.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") && disk.free() < mark {
			<-goOn
		}
		return nil
	}))
	w := newWorld(t, small(25, 4), quiet, oneShard, disk.mount)
	var compacting sync.WaitGroup
	defer compacting.Wait()
	defer close(goOn)
	w.converge()
	compact := addBallast(t, w.node.db)
	disk.leave(mark * 7 / 5)
	compacting.Go(func() { _ = compact() })
	health := w.node.cluster.Replicas().Health
	w.eventually(func() error { return unless(health().FreeBytes < mark, "the compaction has not taken the room") })
	require.False(t, health().DiskFull)
	disk.leave(mark / 4)
	w.eventually(func() error { return unless(health().DiskFull, "it would take writes to the last block") })
	disk.room.Store(0)
}
