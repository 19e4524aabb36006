package virtual

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/version"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

func needTwoVersions(t *testing.T) {
	if r := version.Program(); r.Oldest == r.Newest {
		t.Skip("this program has one cluster version")
	}
}

func TestUpgradeSeeds(t *testing.T) {
	needTwoVersions(t)
	playSeeds(t, "TestUpgradeChild", (defaultSeeds()+32)/33)
}

func TestUpgradeChild(t *testing.T) { playPlan(t, DrawUpgrade) }

func TestLateRollbackSeeds(t *testing.T) {
	needTwoVersions(t)
	playSeeds(t, "TestLateRollbackChild", (defaultSeeds()+24)/25)
}

// TestLateRollbackChild takes a node back to the base during a raise or after it, on its own disk, an old copy or an empty one.
// Either the raise is refused or the base stops, and says why. It never meets a newer row.
func TestLateRollbackChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		d := dice{rand.New(rand.NewPCG(*from, 37))}
		m := d.machines()
		m.Skew, m.LogBytes = 0, 0
		p := Plan{Machines: m, Scenario: scenario.Scenario{
			Seed: *from, Cluster: scenario.Cluster{App: "atmirror", Nodes: 3, Shards: 2}, Steps: []scenario.Step{{Do: "upgrade"}},
		}}
		ended := make(chan error, 1000)
		r := startTrio(ctx, t, p, sim.Config{Seed: *from, Hosts: []sim.HostGroup{{Count: 1}}, Repos: sim.ReposConfig{Count: 6, MedianRecords: 2, MaxRecords: 5}},
			func(r *trio) { r.nodes.crashed = func(err error) { ended <- err } })
		all, victim := r.repos(), r.nodes.nodes[1+d.IntN(2)]
		r.awaitTruth(ctx, convergence, all, "the start")
		r.awaitAnswer(ctx, 0, "/restartz", nil)
		require.NoError(t, victim.SaveDisk())
		for _, n := range r.nodes.nodes {
			n.Install(true)
			require.NoError(t, n.Stop())
			require.NoError(t, n.Start())
			r.awaitAnswer(ctx, n.index, "/restartz", nil)
		}

		go func() { _ = r.call(ctx, 0, "/v1/cluster/raise-version", struct{}{}, nil) }()
		syncx.Sleep(ctx, d.upTo(oneOf(d, 20*milli, 300*milli, 2*second)).D())
		require.NoError(t, oneOf(d, victim.Kill, victim.CutPower)())
		require.NoError(t, oneOf(d, victim.RestoreDisk, victim.RestoreDisk, victim.WipeDisk, func() error { return nil })())
		victim.Install(false)
		if d.oneIn(2) { // Its greetings get no answer, so it starts its replicas.
			for _, other := range []int{0, 3 - victim.index} {
				require.NoError(t, r.nodes.Cut(victim.index, other))
			}
		}
		require.NoError(t, victim.Start())
		for range 20 {
			require.NoError(t, r.world.Inject(sim.Fault{Kind: "create"}))
			syncx.Sleep(ctx, time.Second)
		}
		r.nodes.Heal(victim.index)
		syncx.Sleep(ctx, 30*time.Second)

		var status struct{ Version struct{ Required int } }
		require.NoError(t, r.call(ctx, 0, "/v1/cluster", nil, &status))
		fmt.Println("The required version is", status.Version.Required)
		if status.Version.Required > baseOf(*from).Newest {
			require.NotEmpty(t, ended, "the base still runs")
			require.ErrorContains(t, <-ended, "run a newer version")
		}
		require.NoError(t, victim.Kill())
		victim.Install(true)
		require.NoError(t, victim.Start())
		r.awaitAnswer(ctx, 0, "/v1/cluster/raise-version", struct{}{})
		r.awaitAnswer(ctx, victim.index, "/restartz", nil)
		r.awaitTruth(ctx, convergence, r.repos(), "the raise")
		require.Empty(t, ended)
	})
}

// awaitAnswer repeats a request until it succeeds.
func (r *trio) awaitAnswer(ctx context.Context, node int, path string, in any) {
	for began := time.Now(); ; {
		err := r.call(ctx, node, path, in, nil)
		if err == nil {
			return
		}
		require.True(r.t, time.Since(began) < 2*time.Minute && syncx.Sleep(ctx, 200*time.Millisecond), "%s: %v", path, err)
	}
}
