package engine

import (
	"bytes"
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/settings"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/version"
)

const orderTag = 'Q'

// forgetPlaces leaves the data as if all its orders were from before they had rows. Some shards have the digest of the node's list.
func (w *world) forgetPlaces(hasDigest func(store.Shard) bool) {
	digest, err := strconv.ParseUint(settings.Taken(w.cfg.Exclusions, "").Name, 16, 64)
	require.NoError(w.t, err)
	shards := w.node.Shards()
	w.rewrite(func(v store.View, h *store.Header, _ *store.Writes) {
		if hasDigest(v.Shard) {
			h.Excluded = digest
		}
	})
	db := w.openStore(w.cfg.Dir)
	for s := range byte(shards) {
		require.NoError(w.t, db.DeleteRange([]byte{0, s, orderTag}, []byte{0, s, orderTag + 1}, pebble.NoSync))
	}
	require.NoError(w.t, errors.Join(db.Flush(), db.Close()))
	w.start()
	require.Empty(w.t, w.placedOrders().Orders)
}

func TestAnImportUndoesNoLiftingFromBeforeOrdersHadPlaces(t *testing.T) {
	importOldList(t, newWorld(t, small(27, 3), quiet))
}

func TestAnImportUndoesNoLiftingWhileAnOlderNodeRuns(t *testing.T) {
	importOldList(t, newWorld(t, small(27, 3), quiet, atVersion(version.Sixth)))
}

// Such a shard is the same as one that never had the order.
func TestAnImportUndoesNoEarlyUnhideOnceAllPacksAreRewritten(t *testing.T) {
	w := newWorld(t, small(27, 3), quiet)
	w.converge()
	ctx, lifted := t.Context(), []string{w.net.Repo(0).DID()}
	require.NoError(t, errors.Join(w.node.Hide(ctx, lifted), w.node.Unhide(ctx, lifted)))
	w.forgetPlaces(func(store.Shard) bool { return false })
	err := w.node.Exclude(ctx, query.Exclusions{Blocked: lifted})
	testenv.ExpectFailure(t, func(t assert.TestingT) { assert.ErrorIs(t, err, settings.ErrMayBeLifted) })
}

func importOldList(t *testing.T, w *world) {
	w.converge()
	ctx, lifted, other := t.Context(), []string{w.net.Repo(0).DID()}, []string{w.net.Repo(1).DID()}
	require.NoError(t, w.node.Untrack(ctx, lifted))
	w.awaitRepo(lifted[0], func(info query.RepoInfo) bool { return !info.Loaded })
	require.NoError(t, w.node.Track(ctx, lifted))
	w.awaitRepo(lifted[0], func(info query.RepoInfo) bool { return info.Loaded })
	w.forgetPlaces(func(store.Shard) bool { return false })

	dated := func(at orders.Place) query.Exclusions {
		return query.Exclusions{Orders: orders.List{Untracked: lifted}.Lines(at)}
	}
	for _, stale := range []query.Exclusions{{Untracked: lifted, Blocked: other}, {Erased: lifted}, dated(orders.Earliest)} {
		require.ErrorIs(t, w.node.Exclude(ctx, stale), settings.ErrMayBeLifted, "%+v", stale)
		require.Zero(t, w.excluded())
	}
	require.NoError(t, w.node.Exclude(ctx, query.Exclusions{Untracked: other}))
	require.NoError(t, w.node.Exclude(ctx, dated(orders.Place(time.Now().UnixMicro()))))
	require.Len(t, w.excluded().Untracked, 2)
}

// A shard that was recovered from the hosts has no digest.
func TestAStandingListUndoesNoLiftingFromBeforeOrdersHadPlaces(t *testing.T) {
	for recovered := range store.Shard(2) {
		t.Run(strconv.Itoa(int(recovered)), func(t *testing.T) {
			w := newWorld(t, small(25, 3), quiet, func(c *Config) { c.Shards = 2 })
			ctx, standing := t.Context(), query.Exclusions{Untracked: []string{w.net.Repo(0).DID()}}
			w.foundWith(standing)
			require.NoError(t, w.node.Track(ctx, standing.Untracked))
			w.converge()
			w.forgetPlaces(func(s store.Shard) bool { return s != recovered })
			require.Zero(t, w.excluded())
			var file bytes.Buffer
			require.NoError(t, w.node.Backups().Write(ctx, &file, nil))
			w.restoreAndStart(file.Bytes())
			require.Zero(t, w.excluded())

			w.cfg.Exclusions.Blocked = []string{w.net.Repo(1).DID()}
			require.ErrorIs(t, w.refusal(), settings.ErrNotImported)
			w.start(func(c *Config) { c.Exclusions = standing })
			require.Zero(t, w.excluded())
		})
	}
}
