package virtual

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

// See journal/bugs/silent-cut-from-the-relay.md.
func TestCommitsAreOnTimeWhenOneNodeLosesTheRelayInSilence(t *testing.T) {
	t.Parallel()
	testenv.ExpectFailure(t, func(t *testing.T) {
		out, err := play(t.Context(), os.Args[0], "TestRelayCutChild", 0, t.TempDir())
		require.NoError(t, err, "%s", out)
	})
}

func TestRelayCutChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		p := Plan{Scenario: scenario.Scenario{Cluster: scenario.Cluster{App: "atmirror", Nodes: 3, Shards: 6}}}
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
		r.nodes.net.Cut(1, worldMachine)
		r.nodes.net.Cut(worldMachine, 1)
		commit()
		r.awaitTruth(ctx, 5*time.Second, all, "a commit during the cut")
	})
}
