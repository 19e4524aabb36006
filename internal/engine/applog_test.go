package engine

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/sim"
)

// diarist logs the DID of each change. Its items are all of one size, so a position of one version lies between two of another.
func diarist(version int) app.Config {
	return app.Config{Name: "diarist", Version: version, App: app.Func(func(_ context.Context, c *app.Change, b *app.Batch) error {
		b.Append([]byte(c.DID))
		return nil
	})}
}

// tail reads shard 0 of the diarist's log to its end, in the smallest pages, and returns whom it names.
func (w *world) tail(after uint64) (named map[string]bool, end uint64, err error) {
	named = map[string]bool{}
	for {
		page, err := w.node.Reader("diarist").Log(w.t.Context(), 0, after, 1, 0)
		if len(page.Items) == 0 || err != nil {
			return named, after, err
		}
		for _, item := range page.Items {
			named[string(item.Data)], after = true, item.End
		}
	}
}

func TestAnAppsLogLeavesOutWhomTheOperatorHasRuledOut(t *testing.T) {
	w := newWorld(t, small(23, 4), quiet, versions(diarist(1)), func(c *Config) { c.Shards = 1 })
	w.converge()
	ctx, want := t.Context(), map[string]bool{}
	for _, repo := range w.repos() {
		want[repo.DID()] = true
	}
	w.commitTo(w.repos()[:3]...) // Whole pages will be passed over before the last repo's item.
	w.converge()
	for i, order := range []func(context.Context, []string) error{w.node.Hide, w.node.Untrack, w.node.Erase} {
		did := w.net.Repo(i).DID()
		require.NoError(t, order(ctx, []string{did}))
		delete(want, did)
		named, _, err := w.tail(0)
		require.NoError(t, err)
		require.Equal(t, want, named)
	}
	_, end, err := w.tail(0)
	require.NoError(t, err)
	w.commitTo(w.net.Repo(3))
	w.converge(w.net.Repo(3))
	named, _, err := w.tail(end)
	require.NoError(t, err)
	require.Equal(t, want, named)
}

func TestAnAppsLogNamesWhomItLeavesOut(t *testing.T) {
	activeOnly := diarist(1)
	activeOnly.ActiveOnly = true
	w := newWorld(t, small(25, 4), quiet, versions(activeOnly), func(c *Config) { c.Shards = 1 })
	w.converge()
	ctx, reader := t.Context(), w.node.Reader("diarist")
	_, end, err := w.tail(0)
	require.NoError(t, err)
	// awaitOmission reads on from end until it is told of one of the names.
	awaitOmission := func(names ...string) (next uint64) {
		w.eventually(func() error {
			page, err := reader.Log(ctx, 0, end, 1<<20, 0)
			require.Empty(t, page.Items)
			next = page.After
			told := slices.ContainsFunc(page.Omitted, func(did string) bool { return slices.Contains(names, did) })
			return errors.Join(err, unless(told, "it was told of %q", page.Omitted))
		})
		return next
	}

	hidden, deleted := w.net.Repo(0).DID(), w.net.Repo(1).DID()
	require.NoError(t, w.node.Hide(ctx, []string{hidden}))
	end = awaitOmission(hidden)
	require.NoError(t, w.node.Untrack(ctx, []string{deleted}))
	awaitOmission(deleted, "")
	awaitOmission("") // The items have been erased.

	w.commitTo(w.net.Repo(2))
	w.converge(w.net.Repo(2))
	page, err := reader.Log(ctx, 0, end, 1<<20, 0)
	require.NoError(t, err)
	require.NotEmpty(t, page.Items)
	require.Contains(t, page.Omitted, "", "erased items before served ones")
	page, err = reader.Log(ctx, 0, page.Items[len(page.Items)-1].End, 1<<20, 0)
	require.NoError(t, err)
	require.Empty(t, page.Omitted)
}

// counter logs each record that it gains or loses, unless before fails.
func counter(before func(*app.Change) error) app.Config {
	return app.Config{Name: "counter", Version: 1, ActiveOnly: true, App: app.Func(func(_ context.Context, c *app.Change, b *app.Batch) error {
		if before != nil {
			if err := before(c); err != nil {
				return err
			}
		}
		for op := range c.Ops {
			if len(op.Old) > 0 {
				b.Append([]byte("-" + c.DID))
			}
			if len(op.Record) > 0 {
				b.Append([]byte("+" + c.DID))
			}
		}
		return nil
	})}
}

// logReader counts one account's records from the counter's log.
type logReader struct {
	did   string
	at    uint64
	holds int
}

func (w *world) step(f *logReader) (ended bool) {
	page, err := w.node.Reader("counter").Log(w.t.Context(), 0, f.at, 1, 0)
	require.NoError(w.t, err)
	require.True(w.t, len(page.Items) > 0 || page.After == page.Head, "the log has stalled")
	if f.at = page.After; slices.Contains(page.Omitted, f.did) {
		f.holds = 0
	}
	for _, item := range page.Items {
		f.at, f.holds = item.End, f.holds+map[string]int{"+" + f.did: 1, "-" + f.did: -1}[string(item.Data)]
	}
	return f.at == page.Head
}

func (w *world) follow(f *logReader) (holds int64) {
	for !w.step(f) {
	}
	return int64(f.holds)
}

func (w *world) awaitStored(did, what string, is func(actor.State) bool) {
	w.t.Helper()
	w.eventually(func() error { return unless(is(w.storedState(did)), "%s is not %s", did, what) })
}

func givenBack(s actor.State) bool {
	return s.Served() && !s.TellStatus && !s.Withdraw && s.Skipped == ""
}

func TestAReaderOfAnAppsLogEndsExactIfAnAccountReturnsWhileParked(t *testing.T) {
	for _, kind := range []app.Kind{app.Status, app.Withdraw} {
		t.Run(kind.String(), func(t *testing.T) {
			var mended atomic.Bool
			w := newWorld(t, sized(27, 3, 5), quiet, oneShard, versions(counter(func(c *app.Change) error {
				return unless(c.Kind != kind || mended.Load(), "not today")
			})))
			w.converge()
			f := &logReader{did: w.net.Repo(0).DID()}
			require.NoError(t, w.node.Hide(t.Context(), []string{f.did}))
			w.awaitStored(f.did, "parked", func(s actor.State) bool { return s.Parked() })
			require.Zero(t, w.follow(f))
			require.NoError(t, w.node.Unhide(t.Context(), []string{f.did}))
			mended.Store(true)
			w.awaitStored(f.did, "given back", givenBack)
			require.Equal(t, w.storedState(f.did).Records, w.follow(f))
		})
	}
}

func TestAnAppsLogNamesADeletedAccountAfterItsItemsAreErased(t *testing.T) {
	var firsts atomic.Int32
	w := newWorld(t, sized(28, 1, 5), quiet, oneShard, versions(counter(func(c *app.Change) error {
		if c.Since == 0 {
			firsts.Add(1)
		}
		return nil
	})))
	w.converge()
	repo := w.net.Repo(0)
	f := &logReader{did: repo.DID()}
	require.Positive(t, w.follow(f))
	w.setStatus("delete", repo)
	w.awaitStored(f.did, "purged", func(s actor.State) bool { return s.Gone() })
	w.eventually(func() error {
		retired, err := w.node.local(0).Retired()
		return errors.Join(err, unless(len(retired) == 0, "the items are not erased"))
	})
	recent, err := w.node.Reader("counter").Recent(t.Context(), 1<<20)
	require.NoError(t, err)
	require.Empty(t, recent)
	w.setStatus("activate", repo)
	w.awaitStored(f.did, "given back", givenBack)
	assert.Equal(t, w.storedState(f.did).Records, w.follow(f))
	assert.EqualValues(t, 2, firsts.Load(), "each load has one first change")
}

func TestAChangeThatFailsAfterAnAccountsRemovalDoesNotHoldItsPurge(t *testing.T) {
	var stalls atomic.Bool
	stalled, release := make(chan struct{}), make(chan struct{})
	w := newWorld(t, sized(29, 1, 5), quiet, oneShard, versions(counter(func(c *app.Change) error {
		if c.Kind != app.Withdraw || !stalls.CompareAndSwap(false, true) {
			return nil
		}
		close(stalled)
		<-release
		return errors.New("not today")
	})))
	w.converge()
	did := w.net.Repo(0).DID()
	assert.NoError(t, w.node.Hide(t.Context(), []string{did}))
	<-stalled
	assert.NoError(t, w.node.Untrack(t.Context(), []string{did}))
	close(release)
	w.awaitStored(did, "purged", func(s actor.State) bool { return s.Gone() })
	require.Zero(t, w.node.Stats().Parks)
}

func TestAReaderOfAnAppsLogEndsExactWhereverAnAccountsReturnFindsIt(t *testing.T) {
	w := newWorld(t, sized(26, 3, 5), quiet, versions(counter(nil)), oneShard)
	w.converge()
	ctx, did := t.Context(), w.net.Repo(0).DID()
	await := func(seen bool) {
		w.eventually(func() error {
			s := w.storedState(did)
			return unless(s.Active() == seen && !s.Withdraw && (s.Skipped == "") == seen, "the app has not had the change")
		})
	}
	w.commitTo(w.repos()...)
	w.converge()
	require.NoError(t, w.node.Hide(ctx, []string{did}))
	await(false)
	readers := []logReader{{did: did}}
	for f, ended := (logReader{did: did}), false; !ended; readers = append(readers, f) {
		ended = w.step(&f)
	}
	require.NoError(t, w.node.Unhide(ctx, []string{did}))
	await(true)
	for i, f := range readers {
		require.Equal(t, w.storedState(did).Records, w.follow(&f), "after %d pages", i)
	}
}

func TestAPositionInAnAppsLogIsVoidInItsNextVersion(t *testing.T) {
	w := newWorld(t, small(24, 4), quiet, versions(diarist(1)), func(c *Config) { c.Shards = 1 })
	w.converge()
	var saved []uint64
	for version := 2; version <= 3; version++ {
		_, end, err := w.tail(0)
		require.NoError(t, err)
		saved = append(saved, end)
		w.start()
		_, _, err = w.tail(end)
		require.NoError(t, err, "a restart keeps it")

		w.start(versions(diarist(version-1), diarist(version)))
		w.eventually(func() error {
			now, err := w.node.Reader("diarist").Version(t.Context())
			return errors.Join(err, unless(now == version, "version %d answers", now))
		})
		require.NoError(t, w.net.Inject(sim.Fault{Kind: "commits", Repo: "0", Count: 10}))
		w.converge()
		for _, position := range saved {
			_, _, err = w.tail(position)
			require.ErrorIs(t, err, query.ErrLogGone)
			require.ErrorIs(t, err, query.ErrInvalid, "an older program knows that as an answer")
		}
	}
}
