package pebbledb

import (
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store/bulk"
)

func TestAFlushWhoseBulkFilesCannotBeSyncedStopsTheProcess(t *testing.T) {
	var failing atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && failing.Load() {
			return syscall.EIO
		}
		return nil
	}))
	db, err := Open(Options{Dir: "data", FS: fs, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer db.Close()
	_, _, err = bulk.Of(db).Append(bulk.Stream{}, []byte("pack"), new(bulk.Pins))
	require.NoError(t, err)

	flush := &bulkFS{FS: fs}
	flush.files.Store(bulk.Of(db))
	failing.Store(true)
	require.Panics(t, func() { _, _ = flush.Create("data/table", flushCategory) })
	failing.Store(false)
}
