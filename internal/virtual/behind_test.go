package virtual

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/syncx"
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

func TestOneNodeBehindSeeds(t *testing.T)  { playSeeds(t, "TestOneNodeBehindChild", 1) }
func TestAllNodesBehindSeeds(t *testing.T) { playSeeds(t, "TestAllNodesBehindChild", 1) }

// With these seeds the app still has a long queue of calls for a lead that the node has given away.
func TestABusyNodeThatGivesALeadAwaySeeds(t *testing.T) {
	t.Parallel()
	for i, seed := range []uint64{7000001, 63100502} {
		playSeed(t, "TestOneNodeBehindChild", i, seed)
	}
}

func TestOneNodeBehindChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		leads := overload(ctx, t, 1)
		require.Less(t, slices.Min(leads), leads[0], "the others have room")
		require.True(t, slices.IsSortedFunc(leads, func(a, b int) int { return b - a }), "it got leads back: %v", leads)
	})
}

func TestAllNodesBehindChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) { require.Len(t, slices.Compact(overload(ctx, t, 3)), 1) })
}

// overload has the first of three nodes take one commit at a time, and so slowly that they fall behind. None may be
// taken for broken, nor may a relay or a host. It returns how many shards the first led, twice a second.
func overload(ctx context.Context, t *testing.T, slowNodes int) (leads []int) {
	var cost atomic.Int64
	p := Plan{Machines: Machines{Delay: milli}, Scenario: scenario.Scenario{Cluster: scenario.Cluster{App: "atmirror", Nodes: 3, Shards: 9}}}
	r := startTrio(ctx, t, p, sim.Config{
		Seed: *from, Hosts: []sim.HostGroup{{Count: 6}}, Repos: sim.ReposConfig{Count: 90, MedianRecords: 2, MaxRecords: 5},
		Traffic: []sim.Phase{{Rate: 30, For: 40 * second}},
	}, func(r *trio) {
		for i, n := range r.nodes.nodes {
			var core syncx.LongMutex
			work := atmirror.AppFunc(func(context.Context, *atmirror.Change, *atmirror.Batch) error {
				if core.Lock(); i < slowNodes {
					time.Sleep(time.Duration(cost.Load()))
				}
				core.Unlock()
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
	time.Sleep(10 * time.Second)
	cost.Store(int64(300 * time.Millisecond))
	w, oldest := watched{trio: r, ctx: ctx}, 0.0
	for range 50 {
		time.Sleep(500 * time.Millisecond)
		for _, n := range r.members(ctx, 0).Nodes {
			if require.Empty(t, n.Unfit); n.Name == peerAddress(0) {
				leads = append(leads, n.Leads)
			}
		}
		for _, n := range w.status().Nodes {
			require.Zero(t, n.HostStreams)
			require.False(t, n.Streams[0].Routed)
			oldest = max(oldest, n.OldestSeconds)
		}
	}
	require.Greater(t, oldest, 2.0, "no node fell behind")
	cost.Store(0)
	time.Sleep(6 * time.Second)
	r.awaitTruth(ctx, 5*time.Second, r.repos(), "the overload")
	return leads
}
