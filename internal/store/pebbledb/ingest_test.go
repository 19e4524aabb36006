package pebbledb

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A replica is rebuilt from such tables.
func TestTheStoreIngestsATable(t *testing.T) {
	fs := vfs.NewMem()
	db, err := Open(Options{Dir: "data", FS: fs, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer db.Close()
	f, err := fs.Create("table.sst", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	w := sstable.NewWriter(objstorageprovider.NewFileWritable(f), sstable.WriterOptions{TableFormat: db.TableFormat(), MergerName: "nullptr"})
	require.NoError(t, w.Set([]byte("key"), []byte("value")))
	require.NoError(t, w.Close())
	require.NoError(t, db.Ingest(t.Context(), []string{"table.sst"}))
	value, closer, err := db.Get([]byte("key"))
	require.NoError(t, err)
	defer closer.Close()
	require.Equal(t, "value", string(value))
}
