package cli

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/memdisk"
)

// onDisk gives a node a disk that refuses writes while full says so, until the test ends.
func onDisk(t *testing.T, full func() bool) context.Context {
	ctx := t.Context()
	return machine.With(ctx, machine.Machine{FS: errorfs.Wrap(memdisk.New(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpCreate) && ctx.Err() == nil && full() {
			return syscall.ENOSPC
		}
		return nil
	}))})
}

func TestAStopDuringAStartOnAFullDiskIsAnError(t *testing.T) {
	var ctx context.Context
	var stop context.CancelFunc
	ctx, stop = context.WithCancel(onDisk(t, func() bool { stop(); return true }))
	defer stop()
	network := httptest.NewServer(http.NotFoundHandler())
	defer network.Close()
	args := []string{"run", "--data", t.TempDir(), "--relay", network.URL, "--plc", network.URL, "--listen", "127.0.0.1:0", "--shards", "1"}
	require.ErrorIs(t, Program{}.Run(ctx, args, io.Discard, io.Discard), engine.ErrDiskFull)
}

func TestARemovedNodeEndsWithoutAnErrorOnAFullDisk(t *testing.T) {
	var running atomic.Pointer[atmirror.Engine]
	ctx := onDisk(t, func() bool {
		e := running.Load()
		if e == nil {
			return false
		}
		select {
		case <-e.Done():
			return true
		default:
			return false
		}
	})
	runUntilRemoved(ctx, t, Program{Routes: func(_ *http.ServeMux, e *atmirror.Engine) { running.Store(e) }})
}
