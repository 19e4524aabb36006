package virtual

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

func TestOutageSeeds(t *testing.T) { playSeeds(t, "TestOutageChild", (defaultSeeds()+7)/8) }

// TestOutageChild takes two of five nodes away. The shards that keep their majority must go on with the stream, through suspected losses too.
func TestOutageChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		d := dice{rand.New(rand.NewPCG(*from, 5))}
		p := Plan{Machines: d.machines(), Scenario: scenario.Scenario{Seed: *from, Cluster: scenario.Cluster{App: "atmirror", Nodes: 5, Shards: 10}}}
		r := startTrio(ctx, t, p, sim.Config{
			Seed: *from, Hosts: []sim.HostGroup{{Count: 4}}, Repos: sim.ReposConfig{Count: 60, MedianRecords: 2, MaxRecords: 5},
		})
		all := r.repos()
		commit := func() {
			for _, repo := range all {
				r.inject(sim.Fault{Kind: "commits"}, repo)
			}
		}
		r.awaitTruth(ctx, convergence, all, "the start")
		commit()
		r.awaitTruth(ctx, convergence, all, "the first commits")

		gone := 1 + d.IntN(3)
		for _, n := range r.nodes.nodes[gone : gone+2] {
			require.NoError(t, oneOf(d, n.Kill, n.CutPower)())
		}
		time.Sleep(settle.D())
		errs := syncx.Together(all, func(repo sim.Repo) error { return r.differs(ctx, repo) })
		healthy := slices.DeleteFunc(slices.Clone(all), func(repo sim.Repo) bool { return errs[repo.Index] != nil })
		require.NotEmpty(t, healthy)
		t.Log(len(healthy), "of", len(all), "repos are in shards with a majority")
		for range 3 {
			require.NoError(t, r.world.Inject(sim.Fault{Kind: "seq-gap", Count: 20_000}))
			commit()
			r.awaitTruth(ctx, 5*time.Second, healthy, "a commit beside stopped shards")
		}

		for _, n := range r.nodes.nodes[gone : gone+2] {
			require.NoError(t, n.Start())
		}
		r.awaitTruth(ctx, convergence, all, "the nodes' return")
	})
}
