package virtual

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

func TestCoveredRelaySeeds(t *testing.T)       { playSeeds(t, "TestCoveredRelayChild", 1) }
func TestPartlyCoveredRelaySeeds(t *testing.T) { playSeeds(t, "TestPartlyCoveredRelayChild", 1) }

// startWithLateRelay returns a minute after the relay has turned 20 s late.
func startWithLateRelay(ctx context.Context, t *testing.T, nodes int, hosts ...sim.HostGroup) watched {
	d := dice{rand.New(rand.NewPCG(*from, 7))}
	p := Plan{Machines: d.machines(), Scenario: scenario.Scenario{Seed: *from, Cluster: scenario.Cluster{App: "larkfeed", Nodes: nodes, Shards: 3}}}
	w := watched{ctx: ctx, trio: startTrio(ctx, t, p, sim.Config{
		Seed: *from, Hosts: hosts, Repos: sim.ReposConfig{Count: 80, MedianRecords: 2, MaxRecords: 5},
		Traffic: []sim.Phase{{Rate: 10, For: sim.Duration(time.Hour)}},
	})}
	go w.world.Play(ctx) //nolint:errcheck // It ends with the test.
	w.awaitHealth()
	time.Sleep(20 * time.Second)
	w.fault(sim.Fault{Kind: "relay-late", Delay: 20 * second})
	time.Sleep(time.Minute)
	return w
}

func TestCoveredRelayChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		w := startWithLateRelay(ctx, t, 3, sim.HostGroup{Count: 3})
		for range 10 {
			require.Empty(t, w.alert("StreamLate"))
			require.Contains(t, w.alert("RelayLate"), "another source is on time")
			require.Empty(t, w.status().LagUnknown)
			require.True(t, w.freshness().Live)
			time.Sleep(3 * time.Second)
		}
	})
}

// TestPartlyCoveredRelayChild has one host without a stream, whose commits really are late.
func TestPartlyCoveredRelayChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		w := startWithLateRelay(ctx, t, 1, sim.HostGroup{Count: 3}, sim.HostGroup{NoStream: true})
		require.Positive(t, w.world.Hosts()[0].Subscribers())
		for range 10 {
			require.NotEmpty(t, w.alert("StreamLate"))
			require.False(t, w.freshness().Live)
			time.Sleep(3 * time.Second)
		}
	})
}
