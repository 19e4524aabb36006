package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/sim"
)

func TestARenumberingWhileTheNodeIsStoppedCostsNoCommit(t *testing.T) {
	w := newWorld(t, small(67, 10), quiet)
	w.converge()
	commit := func(repo, times int) {
		for range times {
			w.commitTo(w.net.Repo(repo))
		}
	}
	renumber := func() {
		require.NoError(t, w.net.Inject(sim.Fault{Kind: "relay-renumber", For: sim.Duration(time.Millisecond)}))
		require.Eventually(t, func() bool { return w.net.DelayedSteps() == 0 }, time.Minute, time.Millisecond)
	}
	renumber() // So that the cursor is one that the next numbering soon passes.
	commit(0, 10)
	w.converge()
	source := w.node.streams[0]
	for shard := range w.node.Shards() {
		w.awaitHeader(shard, func(h store.Header) bool { return h.Cursors[source.Origin] == 10 })
	}
	require.NoError(t, w.node.Close())

	renumber()
	commit(1, 20)
	w.start(quiet)
	w.converge()
	require.EqualValues(t, 20, w.node.env.Stats.Commits.Load(), "each commit comes by itself")
	w.audit()
}
