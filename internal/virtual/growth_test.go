package virtual

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

func TestGrowthSeeds(t *testing.T) { playSeeds(t, "TestGrowthChild", (defaultSeeds()+15)/16) }

// TestGrowthChild adds four nodes to a lone one. No commit may take over five seconds meanwhile.
func TestGrowthChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		d := dice{rand.New(rand.NewPCG(*from, 6))}
		m := d.machines()
		if m.Skew = 0; m.SyncTime > 10*milli {
			m.LogBytes = 0 // The files of a tiny log take more syncs than such a disk has time for.
		}
		p := Plan{Machines: m, Scenario: scenario.Scenario{Seed: *from, Cluster: scenario.Cluster{App: "larkfeed", Nodes: 1, Shards: 16}}}
		r := startTrio(ctx, t, p, sim.Config{
			Seed: *from, Hosts: []sim.HostGroup{{Count: 4}}, Repos: sim.ReposConfig{Count: 40, MedianRecords: 2, MaxRecords: 5},
		})
		all := r.repos()
		r.awaitTruth(ctx, convergence, all, "the start")
		for range 4 {
			r.nodes.add()
		}
		for _, n := range r.nodes.nodes[1:] {
			require.NoError(t, n.Start())
		}
		var status struct{ Balanced bool }
		for began := time.Now(); !status.Balanced; {
			lag := r.longestLag(ctx, all, 30*time.Second)
			fmt.Println("The longest lag was", lag)
			require.Less(t, lag, 5*time.Second)
			require.NoError(t, r.call(ctx, 4, "/v1/status", nil, &status))
			require.Less(t, time.Since(began), 3*time.Minute, "the growth does not end")
		}
	})
}

// longestLag has each repo commit again soon after its last commit can be read, and returns the longest wait.
func (r *trio) longestLag(ctx context.Context, repos []sim.Repo, length time.Duration) (longest time.Duration) {
	var mu sync.Mutex
	end := time.Now().Add(length)
	syncx.Together(repos, func(repo sim.Repo) error {
		for time.Now().Before(end) && syncx.Sleep(ctx, 300*time.Millisecond) {
			r.inject(sim.Fault{Kind: "commits"}, repo)
			sent := time.Now()
			for syncx.Sleep(ctx, 200*time.Millisecond) && r.differs(ctx, repo) != nil {
			}
			mu.Lock()
			longest = max(longest, time.Since(sent))
			mu.Unlock()
		}
		return nil
	})
	return longest
}
