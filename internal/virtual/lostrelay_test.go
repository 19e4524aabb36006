package virtual

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

func TestAccountsReturnInTimeWhileANodeThatOnlyAsksTheRelayHasLostIt(t *testing.T) {
	playSeeds(t, "TestLostRelayChild", 1)
}

func TestLostRelayChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		p := Plan{Machines: Machines{Delay: milli}, Scenario: scenario.Scenario{Cluster: scenario.Cluster{App: "atmirror", Nodes: 3, Shards: 3}}}
		r := startTrio(ctx, t, p, sim.Config{Seed: *from, Repos: sim.ReposConfig{Count: 12, MedianRecords: 1, MaxRecords: 2}})
		r.awaitTruth(ctx, convergence, r.repos(), "the start")
		r.awaitBalance(ctx, 0, time.Minute)
		forAll := func(kind string) {
			for _, repo := range r.repos() {
				r.inject(sim.Fault{Kind: kind}, repo)
			}
		}
		forAll("suspend")
		time.Sleep(20 * time.Second)

		broken := r.nodes.nodes[1+r.reader(ctx)%2] // Neither the reader, nor node 0, which answers the test.
		require.NoError(t, broken.HalfBreak("lose-relay"))
		defer broken.Mend()
		forAll("activate")
		r.awaitTruth(ctx, 5*time.Second, r.repos(), "the accounts' return")
	})
}
