package virtual

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

func TestRelaysInTurnSeeds(t *testing.T) { playSeeds(t, "TestRelaysInTurnChild", 1) }

// TestRelaysInTurnChild has one relay's connections silent for a while, the new ones too. Soon after that the other goes down.
func TestRelaysInTurnChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		p := Plan{Machines: Machines{Delay: milli}, Scenario: scenario.Scenario{Cluster: scenario.Cluster{App: "atmirror", Nodes: 1, Shards: 2}}}
		r := startTrio(ctx, t, p, sim.Config{
			Seed: *from, Hosts: []sim.HostGroup{{Count: 2, NoStream: true}}, Relay: sim.RelayConfig{WithSpare: true},
			Repos: sim.ReposConfig{Count: 10, MedianRecords: 2, MaxRecords: 5},
		})
		r.awaitTruth(ctx, convergence, r.repos(), "the start")
		stop := r.timeCommits(ctx, 0)
		time.Sleep(15 * time.Second)
		require.NoError(t, r.world.Inject(sim.Fault{Kind: "relay-quiet-stall", For: 23 * second}))
		time.Sleep(25 * time.Second)
		require.NoError(t, r.world.Inject(sim.Fault{Kind: "spare-down", For: 20 * second}))
		time.Sleep(20 * time.Second)
		require.Less(t, stop(), 5*time.Second)
	})
}
