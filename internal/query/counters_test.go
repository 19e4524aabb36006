package query

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

// Nothing merges this store's layers, which would drop the zeros.
func TestAPageOfCountersEndsAmongZeros(t *testing.T) {
	db, err := pebbledb.Open(pebbledb.Options{Dir: "data", FS: vfs.NewMem(), Cache: pebbledb.NewCache(1 << 20), Logger: slog.Default()})
	require.NoError(t, err)
	defer db.Close()
	v, app := store.View{Reader: db}, store.App{ID: 1}
	entry := v.Shard.NewWrites()
	stack, err := layers.Restack(db, entry, 1)
	require.NoError(t, err)
	for _, delta := range []int64{1, -1} {
		change, space := v.Shard.NewWrites(), layers.Space{App: app.ID, Repo: 1}
		draft := layers.NewDraft(v.Shard, 1, direct{writes: change})
		for i := range MaxHidden + 500 {
			draft.Add(space, fmt.Append(nil, "a", i), delta)
		}
		draft.Add(space, []byte("az"), 7)
		_, err = draft.Finish(true)
		require.NoError(t, err)
		stack.Add(entry, change, 1, 1)
		draft.Close()
	}
	batch := db.NewBatch()
	require.NoError(t, errors.Join(batch.SetRepr(entry.Repr()), batch.Commit(pebble.NoSync)))

	page, err := listCounters(alone(t.Context(), v, app, Range{Limit: 10}))
	require.NoError(t, err)
	require.Empty(t, page.Counters)
	require.NotNil(t, page.Stopped)
	page, err = listCounters(alone(t.Context(), v, app, Range{Limit: 10, After: page.Stopped}))
	require.NoError(t, err)
	require.Equal(t, counterPage{Counters: []Counter{{Key: []byte("az"), Value: 14}}}, page)
}
