package virtual

import (
	"context"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

// See journal/bugs/silent-cut-from-the-relay.md.
func TestCommitsAreOnTimeWhenOneNodeLosesTheRelayInSilence(t *testing.T) {
	t.Parallel()
	for _, nodes := range []uint64{3, 5} {
		out, err := play(t.Context(), os.Args[0], "TestRelayCutChild", nodes, t.TempDir())
		require.NoError(t, err, "%s", out)
	}
}

func TestRelayCutChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		p := Plan{Scenario: scenario.Scenario{Cluster: scenario.Cluster{App: "atmirror", Nodes: int(*from), Shards: 6}}}
		r := startTrio(ctx, t, p, sim.Config{Hosts: []sim.HostGroup{{Count: 2}}, Repos: sim.ReposConfig{Count: 30, MedianRecords: 2, MaxRecords: 5}})
		all := r.repos()
		commit := func() {
			for _, repo := range all {
				r.inject(sim.Fault{Kind: "commits"}, repo)
			}
		}
		r.awaitTruth(ctx, convergence, all, "the start")
		for range 30 { // The leads spread meanwhile.
			time.Sleep(time.Second)
			commit()
		}
		r.awaitTruth(ctx, 5*time.Second, all, "a commit")
		cut := pick(*from == 3, 1, r.reader(ctx))
		require.GreaterOrEqual(t, cut, 0)
		r.nodes.net.Cut(cut, worldMachine)
		r.nodes.net.Cut(worldMachine, cut)
		if commit(); *from == 3 {
			r.awaitTruth(ctx, 5*time.Second, all, "a commit during the cut")
			return
		}
		for range 50 { // Another node's trial needs a stream that goes on.
			time.Sleep(100 * time.Millisecond)
			r.inject(sim.Fault{Kind: "commits"}, all[0])
		}
		r.awaitTruth(ctx, 0, all[1:], "the cut, and 5 s")
	})
}

// reader returns the node that reads the relay for the others, or -1.
func (r *trio) reader(ctx context.Context) int {
	var status struct {
		Nodes map[string]struct{ Streams []struct{ Served int } }
	}
	require.NoError(r.t, r.call(ctx, 0, "/v1/status", nil, &status))
	return slices.IndexFunc(slices.Sorted(maps.Keys(status.Nodes)), func(name string) bool { return status.Nodes[name].Streams[0].Served > 0 })
}
