package raftlog

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestAPassingReadErrorLosesNoEntry(t *testing.T) {
	var failures atomic.Int32
	l := mustOpen(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && failures.Add(-1) >= 0 {
			return syscall.EIO
		}
		return nil
	})))
	g := l.Group(0)
	appendN(g, 3)
	g.Release(3)
	failures.Store(2)
	entries, err := g.Entries(1, 4, 1<<20)
	require.NoError(t, err)
	require.Len(t, entries, 3)
	require.Negative(t, failures.Load(), "nothing was read")
}
