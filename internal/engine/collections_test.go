package engine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/sim"
)

const postCollection, likeCollection = "app.bsky.feed.post", "app.bsky.feed.like"

// wholeOps fails on an op that lacks one of its records.
func wholeOps(_ context.Context, c *app.Change) error {
	for op := range c.Ops {
		if (op.Record == nil) != (op.Action == atp.Delete) || (op.Old == nil) != (op.Action == atp.Create) {
			return fmt.Errorf("the %s of %s has the wrong records", op.Action, op.Path)
		}
	}
	return nil
}

func (w *world) awaitKept(holds func(query.Kept) bool) {
	w.t.Helper()
	w.eventually(func() error {
		if p, err := w.node.Progress(w.t.Context()); err != nil || !holds(p.Kept) {
			return fmt.Errorf("%+v: %w", p.Kept, err)
		}
		return nil
	})
}

func settled(k query.Kept) bool { return !k.Changing }

// aLike returns a repo that has a like, other than those given, and the like.
func (w *world) aLike(not ...int) (sim.Repo, query.RecordRef) {
	for _, repo := range w.repos()[len(not):] {
		for path := range truth(w.t, repo, atp.Rev(repo.State().Rev)) {
			if strings.HasPrefix(path, likeCollection+"/") && (len(not) == 0 || repo.Index != not[0]) {
				return repo, query.RecordRef{DID: repo.DID(), Path: path}
			}
		}
	}
	require.FailNow(w.t, "no repo has a like")
	return sim.Repo{}, query.RecordRef{}
}

func TestCollectionsWidenAndNarrowOnARunningMirror(t *testing.T) {
	network := small(63, 12)
	network.Traffic = traffic(200, time.Second)
	w := newWorld(t, network, func(c *Config) {
		c.Collections, c.Apps = []string{postCollection}, []app.Config{activeLedger(1, wholeOps)}
	})
	ctx := t.Context()
	w.converge()
	hidden, hiddenLike := w.aLike()
	_, like := w.aLike(hidden.Index)
	w.setStatus("takedown", hidden)
	for _, bad := range [][]string{nil, {" "}, {"likes"}, {strings.Repeat("a.b.c", 1000)}} {
		require.ErrorIs(t, w.node.SetCollections(ctx, bad), query.ErrInvalid)
	}

	// Posts give way to likes, which no host can give yet.
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "host-down", Host: "all", Name: "down"}))
	require.NoError(t, w.node.SetCollections(ctx, []string{likeCollection}))
	w.awaitKept(func(k query.Kept) bool { return k.Changing && k.Checked == 1 && k.ToFetch > 0 })
	w.start() // with the old setting
	w.awaitCounts(func(string) bool { return false })
	_, err := w.node.Record(ctx, like)
	require.ErrorIs(t, err, query.ErrNotFetched)
	_, err = w.node.Records(ctx, []query.RecordRef{like})
	require.ErrorIs(t, err, query.ErrNotFetched)
	_, err = w.node.ListRecords(ctx, like.DID, likeCollection, "", 10, false)
	require.ErrorIs(t, err, query.ErrNotFetched)
	_, err = w.node.ListRecords(ctx, like.DID, postCollection, "", 10, false)
	require.ErrorIs(t, err, query.ErrNotKept)
	none, err := w.node.Record(ctx, query.RecordRef{DID: like.DID, Path: likeCollection + "/none"})
	require.NoError(t, err)
	require.Nil(t, none.Record)

	require.NoError(t, w.node.SetCollections(ctx, []string{"*"}))
	_, err = w.node.Export(ctx, like.DID)
	require.ErrorIs(t, err, query.ErrNotFetched)
	require.NoError(t, w.net.End("down"))
	w.setStatus("activate", hidden)
	w.awaitKept(settled)
	for _, ref := range []query.RecordRef{like, hiddenLike} {
		found, err := w.node.Record(ctx, ref)
		require.NoError(t, err)
		require.NotNil(t, found.Record)
	}
	car, err := w.node.Export(ctx, like.DID)
	require.NoError(t, err)
	_, err = io.Copy(io.Discard, car)
	require.NoError(t, errors.Join(err, car.Close()))
	w.awaitCounts(everything)

	// Narrowing asks no host, and commits go on meanwhile.
	exports := w.net.Stats().Exports
	played := make(chan error)
	go func() { played <- w.net.Play(ctx) }()
	require.NoError(t, w.node.SetCollections(ctx, []string{likeCollection}))
	require.NoError(t, <-played)
	w.converge()
	w.awaitKept(settled)
	w.awaitCounts(func(c string) bool { return c == likeCollection })
	require.Equal(t, exports, w.net.Stats().Exports)
	progress, err := w.node.Progress(ctx)
	require.NoError(t, err)
	sums, err := w.node.Reader("active").Sum(ctx, [][]byte{[]byte(likeCollection)})
	require.NoError(t, err)
	require.Equal(t, sums[0], progress.Records)

	w.start(func(c *Config) { c.Collections = nil }) // It has had that setting, which changes nothing now.
	w.awaitKept(func(k query.Kept) bool { return k.Changes == 3 && len(k.Collections) == 1 })
	require.NoError(t, w.node.Close())
	other := w.cfg
	other.Collections = []string{"app.test.other"}
	_, err = Start(ctx, other)
	require.ErrorContains(t, err, `"collections set"`)
}

func TestADamagedCopyIsRepairedBeforeItsCollectionsChange(t *testing.T) {
	w := newWorld(t, sized(64, 2, 200), quiet, func(c *Config) {
		c.Collections, c.Apps = []string{postCollection}, []app.Config{activeLedger(1, wholeOps)}
	})
	w.converge()
	w.falsify(w.net.Repo(0).DID(), postCollection+"/never", falsehood)
	require.NoError(t, w.node.SetCollections(t.Context(), []string{likeCollection}))
	w.awaitKept(settled)
	w.awaitCounts(func(c string) bool { return c == likeCollection })
	require.EqualValues(t, 1, w.node.Stats().Scrub.Marked)
}

func TestAGapIsRepairedWhileAFetchForNewCollectionsYields(t *testing.T) {
	disk := &nearlyFull{FS: vfs.Default}
	w := newWorld(t, sized(65, 1, 50), func(c *Config) { c.Collections, c.FS = []string{postCollection}, disk })
	w.converge()
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "host-down", Host: "all", Name: "down"}))
	require.NoError(t, w.node.SetCollections(t.Context(), []string{"*"}))
	w.awaitKept(func(k query.Kept) bool { return k.Checked == 1 && k.ToFetch == 1 })
	disk.low.Store(true)
	w.eventually(func() error {
		if w.node.Stats().Paused == "" {
			return errors.New("nothing is yielding")
		}
		return nil
	})
	require.NoError(t, w.net.End("down"))
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "rewrite", Repo: "0"}))
	w.converge()
	w.awaitKept(settled)
	w.audit()
}
