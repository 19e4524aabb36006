package query

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/verify"
)

func TestMergeFirstAgreesWithSorting(t *testing.T) {
	for seed := range uint64(500) {
		rng := rand.New(rand.NewPCG(seed, 0))
		runs := make([][]int, rng.IntN(9))
		for i := range runs {
			for range rng.IntN(8) {
				runs[i] = append(runs[i], rng.IntN(30))
			}
			slices.Sort(runs[i])
		}
		want, limit := slices.Sorted(slices.Values(slices.Concat(runs...))), 1+rng.IntN(40)
		require.Equal(t, want[:min(len(want), limit)], mergeFirst(runs, limit, cmp.Compare[int]), "seed %d", seed)
	}
}

// direct takes the rows of a draft that is too small to have stages.
type direct struct {
	layers.Ahead
	writes *store.Writes
}

func (d direct) Writes() (*store.Writes, error) { return d.writes, nil }

func alone[T any](ctx context.Context, v store.View, a store.App, arg T) groupRead[T] {
	return groupRead[T]{group: &group{app: a.ID, views: []store.View{v}}, args: []T{arg}, room: &room{ctx: ctx, size: anyRoom}}
}

func TestAShardStopsAmongHiddenEntriesOnceItsClientHasLeft(t *testing.T) {
	db, err := pebbledb.Open(pebbledb.Options{Dir: "data", FS: vfs.NewMem(), Cache: pebbledb.NewCache(1 << 20), Logger: slog.Default()})
	require.NoError(t, err)
	defer db.Close()
	v, app := store.View{Reader: db}, store.App{ID: 1}
	entry, change := v.Shard.NewWrites(), v.Shard.NewWrites()
	stack, err := layers.Restack(db, entry, 1)
	require.NoError(t, err)
	entry.PutState("did:test:hidden", &actor.State{}, &actor.State{ID: 1, Root: verify.EmptyRoot, Status: "takendown"})
	draft := layers.NewDraft(v.Shard, 1, direct{writes: change})
	defer draft.Close()
	for i := range byte(10) {
		draft.Index(layers.Space{App: app.ID, Repo: 1}, []byte{i}, []byte{i})
	}
	_, err = draft.Finish(true)
	require.NoError(t, err)
	stack.Add(entry, change, 1, 1)
	batch := db.NewBatch()
	require.NoError(t, errors.Join(batch.SetRepr(entry.Repr()), batch.Commit(pebble.NoSync)))

	ctx, leave := context.WithCancel(t.Context())
	req := scanRequest{Range: Range{Limit: 5000}, MaxHidden: 10}
	page, err := scanGroup(alone(ctx, v, app, req))
	require.NoError(t, err)
	require.NotNil(t, page.Stopped, "it passes over all ten")
	leave()
	page, err = scanGroup(alone(ctx, v, app, req))
	require.ErrorIs(t, err, context.Canceled)
	require.Zero(t, page)
}
