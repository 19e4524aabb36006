package engine

import (
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// A quota, or a lack of inodes, leaves bytes free.
func TestADiskThatRefusesWritesIsFullWhateverItsFreeBytes(t *testing.T) {
	var refusing atomic.Bool
	w := newWorld(t, small(25, 4), quiet, func(c *Config) {
		c.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if refusing.Load() && op.Kind == errorfs.OpCreate {
				return &os.PathError{Op: "open", Path: op.Path, Err: syscall.ENOSPC}
			}
			return nil
		}))
	})
	w.converge()
	defer refusing.Store(false)
	refusing.Store(true)
	flushed := make(chan error, 1)
	go func() { flushed <- w.node.db.Flush() }()
	for _, full := range []bool{true, false} {
		refusing.Store(full)
		w.eventually(func() error { return unless(w.node.cluster.Replicas().Health().DiskFull == full, "it has not noticed") })
	}
	require.NoError(t, <-flushed)
}

type lowDisk struct {
	vfs.FS
	low atomic.Bool
}

func (f *lowDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if f.low.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 3 << 30, UsedBytes: 1<<40 - 3<<30}, nil
	}
	return f.FS.GetDiskUsage(path)
}

func TestAnErasureSaysThatItWaitsForSpace(t *testing.T) {
	disk := &lowDisk{FS: vfs.Default}
	w := newWorld(t, small(25, 4), quiet, func(c *Config) { c.FS = disk })
	w.converge()
	disk.low.Store(true)
	w.eventually(func() error { return unless(w.node.cluster.Replicas().Health().DiskLow, "it has not noticed") })
	did := w.net.Repo(0).DID()
	w.erase(did)
	w.eventually(func() error {
		report, err := w.node.Erasures().Report(t.Context(), did)
		return unless(err == nil && len(report.Nodes) == 1 && strings.Contains(report.Nodes[0].WaitingFor, "free space"), "it gives no reason")
	})
}
