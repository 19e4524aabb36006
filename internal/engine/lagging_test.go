package engine

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

type fillable struct {
	vfs.FS
	full atomic.Bool
}

func (f *fillable) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if f.full.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40, UsedBytes: 1 << 40}, nil
	}
	return f.FS.GetDiskUsage(path)
}

func TestANodeWithAFullDiskPassesReadsOn(t *testing.T) {
	network := small(64, 20)
	network.Traffic = traffic(100, time.Second)
	w := newWorld(t, network, quiet)
	nodes := w.grow(3, func(c *Config) { c.FS = &fillable{FS: vfs.Default} })
	w.converge()
	require.NoError(t, w.node.AddConsumer(t.Context(), "reader", nil))

	disk := w.cfg.FS.(*fillable)
	disk.full.Store(true)
	defer disk.full.Store(false)
	w.eventually(func() error {
		if stats := w.node.Stats(); !stats.Disk.DiskFull || stats.Leads > 0 {
			return errors.New("it still takes writes")
		}
		return nil
	})
	require.NoError(t, w.net.Play(t.Context()))
	nodes[1].converge()
	w.converge()
	w.audit()
	require.Equal(t, nodes[1].consume("reader"), w.consume("reader"))
	w.eventually(func() error {
		for s := range w.node.Shards() {
			if w.node.TailSource(s) == 0 {
				return errors.New("it still reads a change log from its own replica")
			}
		}
		return nil
	})
}
