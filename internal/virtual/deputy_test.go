package virtual

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

func TestAHostIsListedWhileItsOwnersShardHasNoMajority(t *testing.T) {
	t.Parallel()
	out, err := play(t.Context(), os.Args[0], "TestDeputyChild", 0, t.TempDir())
	require.NoError(t, err, "%s", out[:min(len(out), 4<<10)])
}

func TestDeputyChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		r, repo := stopAHostsShard(ctx, t, 3)
		held := repo.State().Rev
		r.inject(sim.Fault{Kind: "lose-last"}, repo)
		time.Sleep(time.Second)
		require.Greater(t, repo.State().Rev, held)
		r.awaitTruth(ctx, time.Minute, []sim.Repo{repo}, "a lost commit")
	})
}

func TestADeputyReadsItsHostsStreams(t *testing.T) {
	t.Parallel()
	out, err := play(t.Context(), os.Args[0], "TestDeputyStreamChild", 0, t.TempDir())
	require.NoError(t, err, "%s", out[:min(len(out), 4<<10)])
}

func TestDeputyStreamChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		r, repo := stopAHostsShard(ctx, t, 3)
		require.NoError(t, r.world.Inject(sim.Fault{Kind: "relay-down"}))
		time.Sleep(30 * time.Second)
		exports := r.world.Stats().Exports
		for range 10 {
			r.inject(sim.Fault{Kind: "commits"}, repo)
			time.Sleep(time.Second)
			r.awaitTruth(ctx, 4*time.Second, []sim.Repo{repo}, "a commit")
		}
		require.Equal(t, exports, r.world.Stats().Exports)
	})
}

func TestAHostIsAskedAgainWhileItsOwnersShardHasNoCopy(t *testing.T) {
	t.Parallel()
	out, err := play(t.Context(), os.Args[0], "TestDeputyWithoutACopyChild", 0, t.TempDir())
	require.NoError(t, err, "%s", out[:min(len(out), 4<<10)])
}

func TestDeputyWithoutACopyChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		r, repo := stopAHostsShard(ctx, t, 1)
		exports := r.world.Stats().Exports
		r.inject(sim.Fault{Kind: "lose-last"}, repo)
		time.Sleep(time.Second)
		r.inject(sim.Fault{Kind: "commits"}, repo)
		time.Sleep(315 * time.Second)
		require.Equal(t, exports, r.world.Stats().Exports, "the host may have asked the lost owner for a pause")
		r.awaitTruth(ctx, 2*time.Minute, []sim.Repo{repo}, "a repair")
		r.inject(sim.Fault{Kind: "lose-last"}, repo)
		time.Sleep(time.Second)
		r.awaitTruth(ctx, 2*time.Minute, []sim.Repo{repo}, "a sweep")
	})
}

// stopAHostsShard returns a repo whose own shard goes on.
func stopAHostsShard(ctx context.Context, t *testing.T, replicas int) (*trio, sim.Repo) {
	const shards = 4
	d := dice{rand.New(rand.NewPCG(1, 4))}
	p := Plan{Machines: d.machines(), Scenario: scenario.Scenario{Seed: 1, Cluster: scenario.Cluster{App: "atmirror", Nodes: 5, Shards: shards}}}
	p.Machines.Replicas = replicas
	r := startTrio(ctx, t, p, sim.Config{Seed: 1, Hosts: []sim.HostGroup{{Count: 16}}, Repos: sim.ReposConfig{Count: 96, MedianRecords: 1, MaxRecords: 2}})
	r.awaitTruth(ctx, convergence, r.repos(), "the start")

	voters := r.awaitVoters(ctx)
	shardOf := func(key string) []int { return voters[xxhash.Sum64String(key)%shards] }
	var killed []int
	at := slices.IndexFunc(r.repos(), func(repo sim.Repo) bool {
		others := slices.DeleteFunc(slices.Clone(shardOf(r.world.Hosts()[repo.State().Host].URL)), func(node int) bool { return node == 0 })
		killed = others[:min(2, len(others))] // Node 0 answers the test.
		return slices.ContainsFunc(killed, func(node int) bool { return !slices.Contains(shardOf(repo.DID()), node) })
	})
	require.GreaterOrEqual(t, at, 0)
	for _, node := range killed {
		require.NoError(t, r.nodes.nodes[node].Kill())
	}
	time.Sleep(10 * time.Second)
	return r, r.world.Repo(at)
}

// awaitVoters returns the nodes that vote in each shard, once the cluster is balanced.
func (r *trio) awaitVoters(ctx context.Context) (voters [][]int) {
	var status struct {
		Balanced bool
		Shards   []struct{ Voters []string }
	}
	for ; !status.Balanced; time.Sleep(time.Second) {
		require.NoError(r.t, r.call(ctx, 0, "/v1/cluster", nil, &status))
	}
	voters = make([][]int, len(status.Shards))
	for i, shard := range status.Shards {
		for node := range r.nodes.nodes {
			if slices.Contains(shard.Voters, peerAddress(node)) {
				voters[i] = append(voters[i], node)
			}
		}
	}
	return voters
}
