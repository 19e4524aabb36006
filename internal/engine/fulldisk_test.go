package engine

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestANodeStopsOnAFullDisk(t *testing.T) {
	var full atomic.Bool
	var refused atomic.Int32
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpCreate) {
			refused.Add(1)
			return syscall.ENOSPC
		}
		return nil
	}))
	w := newWorld(t, small(4, 10), quiet, func(c *Config) { c.FS = disk })
	w.converge()
	full.Store(true)
	w.commitTo(w.repos()...)
	w.eventually(func() error {
		if refused.Load() == 0 {
			return errors.New("no write has been refused")
		}
		return nil
	})

	// Nor does a start that waits for space outlast its context.
	other, stopped := w.cfg, make(chan error)
	other.Dir = t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	go func() {
		_, err := Start(ctx, other)
		stopped <- err
	}()
	require.ErrorIs(t, w.node.Close(), ErrDiskFull)
	require.ErrorIs(t, <-stopped, ErrDiskFull)

	// With space, both let go of their directories.
	full.Store(false)
	for _, cfg := range []Config{other, w.cfg} {
		w.eventually(func() (err error) {
			w.node, err = Start(t.Context(), cfg)
			return err
		})
		w.converge()
		w.audit()
		require.NoError(t, w.node.Close())
	}
}
