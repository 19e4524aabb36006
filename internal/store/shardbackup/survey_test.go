package shardbackup

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/version"
)

func TestADamagedFilterCostsASalvageNothing(t *testing.T) {
	dir, cache := t.TempDir(), pebbledb.NewCache(1<<20)
	db, err := pebbledb.Open(pebbledb.Options{Dir: dir, Cache: cache, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer db.Close()
	v, w, batch := store.View{Reader: db}, store.Shard(0).NewWrites(), db.NewBatch()
	w.PutHeader(&store.Header{Format: version.Newest})
	require.NoError(t, errors.Join(batch.SetRepr(w.Repr()), batch.Commit(pebble.NoSync), db.Flush()))

	paths, err := filepath.Glob(filepath.Join(dir, "*.sst"))
	require.NoError(t, err)
	path := paths[0]
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	table, err := sstable.NewMemReader(data, sstable.ReaderOptions{Merger: &pebble.Merger{Name: "atmirror.sum"}})
	require.NoError(t, err)
	layout, err := table.Layout()
	require.NoError(t, errors.Join(err, table.Close()))
	data[layout.Filter[0].Offset] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o600))
	cache.Empty()
	_, err = v.Header()
	require.True(t, pebbledb.IsBadFile(err))

	found, err := NewSurvey(v, t.Context())
	require.NoError(t, err)
	require.False(t, found.Headless || found.LosesApps() || found.LosesLog())
}
