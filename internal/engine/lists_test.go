package engine

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/settings"
)

func (w *world) excluded() query.Exclusions {
	page, err := w.node.Exclusions(w.t.Context(), "", 100)
	require.NoError(w.t, err)
	return page.Exclusions
}

func (w *world) placedOrders() (all query.Exclusions) {
	for cursor, more := "", true; more; more = cursor != "" {
		page, err := w.node.Orders(w.t.Context(), cursor, 1)
		require.NoError(w.t, err)
		all.Orders, cursor = append(all.Orders, page.Orders...), page.Cursor
	}
	return all
}

// foundWith replaces the mirror with a new one.
func (w *world) foundWith(list query.Exclusions) {
	w.start(func(c *Config) { c.Dir, c.Exclusions = w.t.TempDir(), list })
}

// refusal restarts the node, which must fail.
func (w *world) refusal() error {
	require.NoError(w.t, w.node.Close())
	node, err := Start(w.t.Context(), w.cfg)
	if err == nil {
		w.node = node
	}
	require.Error(w.t, err)
	return err
}

func TestANodesListActsAtFoundingAndIsOnlyCheckedLater(t *testing.T) {
	w := newWorld(t, small(22, 3), quiet)
	ctx, one, other := t.Context(), []string{w.net.Repo(0).DID()}, []string{w.net.Repo(1).DID()}
	first, second := query.Exclusions{Untracked: one}, query.Exclusions{Erased: other, BlockedHosts: []string{"https://A.example"}}
	w.foundWith(first)
	require.Equal(t, first, w.excluded())
	require.NoError(t, w.node.Track(ctx, one))

	w.cfg.Exclusions = second
	err := w.refusal()
	require.ErrorContains(t, err, "exclusions import")
	require.ErrorContains(t, err, "erased,"+other[0])
	w.start(func(c *Config) { c.Exclusions = first })
	require.Zero(t, w.excluded())

	require.NoError(t, w.node.Exclude(ctx, second))
	w.start(func(c *Config) { c.Exclusions = second })
	require.NoError(t, w.node.HideHosts(ctx, second.BlockedHosts, false))
	w.start()
	require.Equal(t, query.Exclusions{Erased: other}, w.excluded())

	w.cfg.Exclusions = query.Exclusions{Untracked: one, Erased: other} // Its first line may be meant anew.
	require.ErrorIs(t, w.refusal(), orders.ErrLifted)
	w.cfg.Exclusions = query.Exclusions{Orders: first.Lines(orders.Place(time.Now().UnixMicro()))}
	require.ErrorIs(t, w.refusal(), settings.ErrNotImported)
}

func TestALineThatIsDeletedAndAddedAgainIsNotTakenForDone(t *testing.T) {
	for _, rest := range [][]string{nil, {"did:web:other.test"}} {
		t.Run(fmt.Sprint(len(rest)), func(t *testing.T) {
			w := newWorld(t, small(22, 3), quiet)
			list := query.Exclusions{Untracked: []string{w.net.Repo(0).DID()}, Blocked: rest}
			w.foundWith(list)
			w.start(func(c *Config) { c.Exclusions.Untracked = nil })
			w.start(func(c *Config) { c.Exclusions = list })
			require.NoError(t, w.node.Track(t.Context(), list.Untracked))
			w.start()
			w.start(func(c *Config) { c.Exclusions.Untracked = nil })
			w.cfg.Exclusions = list
			require.ErrorIs(t, w.refusal(), orders.ErrLifted)
		})
	}
}

func TestAnInterruptedFoundingStillTakesItsList(t *testing.T) {
	w := newWorld(t, small(29, 3), quiet)
	list := query.Exclusions{Erased: []string{w.net.Repo(0).DID()}}
	w.cfg.Dir, w.cfg.Exclusions = t.TempDir(), list
	w.cfg.AroundLists = func(*Node, func() error) error { return context.Canceled }
	require.ErrorIs(t, w.refusal(), context.Canceled)
	w.start(func(c *Config) { c.AroundLists = nil })
	require.Equal(t, list, w.excluded())
}

func TestARestoredMirrorTakesTheNodesListAtItsFirstStart(t *testing.T) {
	w := newWorld(t, small(25, 3), quiet)
	var file bytes.Buffer
	require.NoError(t, w.node.Backups().Write(t.Context(), &file, nil))
	list := query.Exclusions{Erased: []string{w.net.Repo(0).DID()}}
	w.cfg.Exclusions = list
	w.restoreAndStart(file.Bytes())
	require.Equal(t, list, w.excluded())
	w.cfg.Exclusions.Blocked = []string{w.net.Repo(1).DID()}
	require.ErrorIs(t, w.refusal(), settings.ErrNotImported)
}

func TestAnImportUndoesNoLiftingAndLiftsNothing(t *testing.T) {
	w := newWorld(t, small(23, 3), quiet)
	ctx, one, other := t.Context(), []string{w.net.Repo(0).DID()}, []string{w.net.Repo(1).DID()}
	require.NoError(t, w.node.Untrack(ctx, one))
	stale := w.placedOrders()
	require.NoError(t, w.node.Track(ctx, one))
	require.ErrorContains(t, w.node.Exclude(ctx, query.Exclusions{Erased: other, Untracked: one}), "untracked,"+one[0])
	outdated, err := w.node.Import(ctx, stale)
	require.NoError(t, err)
	require.Equal(t, 1, outdated)
	require.Zero(t, w.excluded())

	// Another mirror's clock is a year ahead.
	later := orders.Place(time.Now().AddDate(1, 0, 0).UnixMicro())
	foreign := query.Exclusions{Orders: []orders.Order{{Status: orders.Unblocked, Name: one[0], Place: later}, {Status: orders.Blocked, Name: other[0], Place: later}}}
	require.NoError(t, w.node.Hide(ctx, one))
	require.NoError(t, w.node.Exclude(ctx, foreign))
	require.Len(t, w.excluded().Blocked, 2)
	require.NoError(t, w.node.Unhide(ctx, other))
	require.NoError(t, w.node.Exclude(ctx, foreign))
	require.Equal(t, one, w.excluded().Blocked)
}

func TestARestoreJudgesItsListByTheBackup(t *testing.T) {
	w := newWorld(t, small(24, 3), quiet)
	ctx, standing, other := t.Context(), query.Exclusions{Untracked: []string{w.net.Repo(0).DID()}}, []string{w.net.Repo(1).DID()}
	w.foundWith(standing)
	require.NoError(t, w.node.Track(ctx, standing.Untracked))
	require.NoError(t, w.node.Hide(ctx, other))
	var file bytes.Buffer
	require.NoError(t, w.node.Backups().Write(ctx, &file, nil))
	restore := func(list query.Exclusions) (string, error) {
		dir := t.TempDir()
		return dir, Restore(ctx, Config{Dir: dir, CacheBytes: w.cfg.CacheBytes, Logger: w.cfg.Logger, Restore: bytes.NewReader(file.Bytes()), Exclusions: list, DemandsExclusions: true})
	}
	_, err := restore(standing)
	require.ErrorContains(t, err, "were started with this list")
	_, err = restore(query.Exclusions{Untracked: standing.Untracked, Blocked: other})
	require.ErrorIs(t, err, orders.ErrLifted)

	require.NoError(t, w.node.Unhide(ctx, other))
	dir, err := restore(w.placedOrders())
	require.NoError(t, err)
	w.start(func(c *Config) { c.Dir = dir })
	require.Zero(t, w.excluded())
}

func TestALiftingThatIsMergedDuringAnErasureFollowsIt(t *testing.T) {
	w := newWorld(t, small(26, 3), quiet, func(c *Config) { c.LogLimits.Grace = time.Millisecond })
	w.converge()
	ctx, did := t.Context(), w.net.Repo(0).DID()
	w.follower("behind").catchUp() // The erasure waits for it.
	require.NoError(t, w.node.Erase(ctx, []string{did}))
	later := w.placedOrders().Orders[0].Place + 1
	liftings := []orders.Order{{Status: orders.Unerased, Name: did, Place: later}, {Status: orders.Tracked, Name: did, Place: later}}
	require.NoError(t, w.node.mergeList(ctx, query.Exclusions{Orders: liftings}))
	require.Equal(t, []string{did}, w.excluded().Erased)
	require.NoError(t, w.node.HurryErasures(ctx, []string{did}))
	w.awaitRepo(did, func(info query.RepoInfo) bool { return info.Loaded && info.Status == "" })
	w.converge()
	w.audit()
}

func TestARestoreRefusesAnExportThatIsOlderThanItsBackup(t *testing.T) {
	w := newWorld(t, small(28, 3), quiet)
	ctx := t.Context()
	require.NoError(t, w.node.Hide(ctx, []string{w.net.Repo(0).DID()}))
	stale := w.placedOrders()
	require.NoError(t, w.node.Hide(ctx, []string{w.net.Repo(1).DID()}))
	var file bytes.Buffer
	require.NoError(t, w.node.Backups().Write(ctx, &file, nil))
	err := Restore(ctx, Config{Dir: t.TempDir(), CacheBytes: w.cfg.CacheBytes, Logger: w.cfg.Logger, Restore: &file, Exclusions: stale, DemandsExclusions: true})
	require.ErrorContains(t, err, "older than the backup")
}
