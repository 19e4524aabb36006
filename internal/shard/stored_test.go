package shard

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

func TestALeaderFindsTheStatesOfItsPredecessor(t *testing.T) {
	const repos = 1000
	did := func(i int) string { return fmt.Sprint("did:web:", i) }
	db, err := pebbledb.Open(pebbledb.Options{Dir: "data", FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer db.Close()
	view := store.View{Shard: 3, Reader: db}
	w := view.Shard.NewWrites()
	for i := range repos {
		w.PutState(did(i), &actor.State{}, &actor.State{ID: uint32(1 + i)})
	}
	batch := db.NewBatch()
	require.NoError(t, batch.SetRepr(w.Repr()))
	require.NoError(t, batch.Commit(pebble.NoSync))

	for _, lastRepo := range []uint32{repos, fewRepos + 1} {
		l := &Leader{states: store.NewStateCache(0), view: view}
		require.NoError(t, l.scanStored(lastRepo))
		spared := 0
		for i := range 2 * repos {
			want, err := view.State(did(i))
			require.NoError(t, err)
			have, err := l.state(did(i))
			require.NoError(t, err)
			require.Equal(t, want, have)
			if l.stored.lacks(did(i)) {
				spared++
			}
		}
		if lastRepo <= fewRepos {
			require.Greater(t, spared, repos*9/10)
		}
	}
}
