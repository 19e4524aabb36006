package virtual

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

func TestSlowNodeSeeds(t *testing.T) { playSeeds(t, "TestSlowNodeChild", 2) }

// TestSlowNodeChild slows a node to a third of what its leads need. With odd seeds another node is paused meanwhile.
func TestSlowNodeChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		const nodes, rate = 4, 120
		var costs [nodes]atomic.Int64
		p := Plan{Machines: Machines{Delay: milli}, Scenario: scenario.Scenario{Cluster: scenario.Cluster{App: "atmirror", Nodes: nodes, Shards: 24}}}
		r := startTrio(ctx, t, p, sim.Config{
			Seed: *from, Hosts: []sim.HostGroup{{Count: 6}}, Repos: sim.ReposConfig{Count: 300, MedianRecords: 2, MaxRecords: 5},
			Traffic: []sim.Phase{{Rate: rate, For: 30 * second}},
		}, func(r *trio) {
			for i, n := range r.nodes.nodes {
				var core syncx.LongMutex
				work := atmirror.AppFunc(func(context.Context, *atmirror.Change, *atmirror.Batch) error {
					core.Lock()
					defer core.Unlock()
					time.Sleep(time.Duration(costs[i].Load()))
					return nil
				})
				n.configure = func(cfg *atmirror.Config) {
					cfg.Apps = append(cfg.Apps, atmirror.AppConfig{Name: "work", Version: 1, App: work})
				}
			}
		})
		r.awaitTruth(ctx, convergence, r.repos(), "the start")
		r.awaitBalance(ctx, 0, time.Minute)
		go r.world.Play(ctx) //nolint:errcheck // It ends by itself.
		if *from%2 == 1 {
			require.NoError(t, r.nodes.nodes[2].Pause())
			defer r.nodes.nodes[2].Resume() //nolint:errcheck // The test is over.
		}
		time.Sleep(6 * time.Second)
		costs[1].Store(int64(3 * time.Second * nodes / rate))
		require.Less(t, r.longestLag(ctx, r.repos()[200:224], 20*time.Second), 5*time.Second)
	})
}
