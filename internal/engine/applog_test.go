package engine

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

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
