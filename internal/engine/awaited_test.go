package engine

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/sim"
)

func (w *world) awaitAwaited(did string, consumers ...string) {
	w.t.Helper()
	w.eventually(func() error {
		report, err := w.node.Erasures().Report(w.t.Context(), did)
		return unless(err == nil && slices.Equal(report.Consumers, consumers), "%+v: %v", report, err)
	})
}

func TestAnErasureWaitsForJustTheConsumersThatNeedItsDeletes(t *testing.T) {
	for name, before := range beforeErasure {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, small(170, 3), func(c *Config) { c.Shards, c.LogLimits.Grace = 1, time.Millisecond })
			w.converge()
			did, others := w.net.Repo(0).DID(), w.repos()[1:]
			early, late, sink, tap, narrow := w.follower("early"), w.follower("late"), w.follower("sink"), w.follower("tap"), w.follower("narrow")
			sink.options.Replace, tap.options.NoDeletes, narrow.options.Spec.DIDs = true, true, []string{w.net.Repo(1).DID()}
			for _, f := range []*follower{early, late, sink, tap} {
				f.catchUp()
			}
			require.NoError(t, narrow.readUntil(func() bool { return narrow.has(others[0]) }))
			require.NoError(t, w.net.Inject(sim.Fault{Kind: "commits", Repo: "0", Count: 10}))
			w.converge()
			records, tapHad, older := w.entries(did), len(tap.held[did]), slices.Clone(early.options.From)
			before(w, did)
			require.NoError(t, w.node.Erase(t.Context(), []string{did}))
			w.awaitAwaited(did, "early", "late")
			w.start()
			w.commitTo(others...)

			fresh := w.follower("fresh")
			for _, f := range []*follower{early, sink, fresh, tap} {
				require.NoError(t, f.readUntil(func() bool { return f.has(others...) }))
			}
			require.Equal(t, []int{0, 0, tapHad}, []int{len(early.held[did]), len(sink.held[did]), len(tap.held[did])})
			require.NotContains(t, fresh.held, did)
			w.awaitAwaited(did, "late")
			early.options.From = older
			require.ErrorIs(t, early.readUntil(func() bool { return false }), changelog.ErrLapsed)

			require.NoError(t, late.readUntil(func() bool { return late.has(others...) }))
			require.Empty(t, late.held[did])
			w.awaitErasure(did)
			require.False(t, slices.ContainsFunc(records, func(e atp.Entry) bool { return w.stored(string(e.Record)) }))
		})
	}
}

func TestAnErasureWaitsForAConsumerOnlySoLong(t *testing.T) {
	w := newWorld(t, small(170, 2), func(c *Config) {
		c.Shards, c.LogLimits.Grace, c.LogLimits.ErasureWait = 1, time.Millisecond, 2*time.Second
	})
	w.converge()
	did, f := w.net.Repo(0).DID(), w.follower("away")
	f.catchUp()
	require.NoError(t, w.node.Erase(t.Context(), []string{did}))
	w.awaitErasure(did)
	f.recovers(did, "erased")
}

func TestABackupLacksAnAccountWhoseErasureWaits(t *testing.T) {
	network := small(170, 2)
	network.Repos.BigRecords = 1000 // Its deletes take a run.
	w := newWorld(t, network, func(c *Config) { c.Apps, c.Shards, c.LogLimits.Grace = nil, 1, time.Hour })
	w.converge()
	did, f := w.net.Repo(0).DID(), w.follower("away")
	f.catchUp()
	records := w.entries(did)
	require.Greater(t, len(records), 900)
	require.NoError(t, w.node.Erase(t.Context(), []string{did}))
	w.awaitRepo(did, func(info query.RepoInfo) bool { return !info.Loaded })
	var file bytes.Buffer
	require.NoError(t, w.node.Backups().Write(t.Context(), &file, nil))
	require.NoError(t, f.readUntil(func() bool { return len(f.held[did]) == 0 }))
	restored := w.cfg
	restored.Dir, restored.Restore = t.TempDir(), &file
	require.NoError(t, Restore(t.Context(), restored))
	w.start(func(c *Config) { c.Dir = restored.Dir })
	require.False(t, w.stored(string(records[500].Record)))
}
