package virtual

import (
	"context"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

func TestNoRestartForgetsABan(t *testing.T) {
	t.Parallel()
	for i, name := range []string{"the relay is replaced", "its owner's shard is stopped", "and the relay is down too"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sample(t, i)
			out, err := play(t.Context(), os.Args[0], "TestBanChild", uint64(i), t.TempDir())
			require.NoError(t, err, "%s", out[:min(len(out), 4<<10)])
		})
	}
}

func TestBanChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		const shards = 8
		d := dice{rand.New(rand.NewPCG(1, 4))}
		p := Plan{Machines: d.machines(), Scenario: scenario.Scenario{Seed: 1, Cluster: scenario.Cluster{App: "atmirror", Nodes: pick(*from == 0, 3, 5), Shards: shards}}}
		p.Machines.Replicas = 3
		r := startTrio(ctx, t, p, sim.Config{Seed: 1, Hosts: []sim.HostGroup{{Count: 2}}, Repos: sim.ReposConfig{Count: 64, MedianRecords: 1, MaxRecords: 2}},
			func(r *trio) { require.NoError(t, r.world.Inject(sim.Fault{Kind: "host-banned", Host: "1"})) })
		time.Sleep(20 * time.Second)
		if voters := r.awaitVoters(ctx); *from == 0 {
			r.nodes.SetRelay(r.world.SpareRelayURL())
		} else {
			for _, node := range voters[xxhash.Sum64String(r.world.RelayURL())%shards][:2] {
				require.NoError(t, r.nodes.nodes[node].Kill())
			}
		}
		if *from == 2 {
			require.NoError(t, r.world.Inject(sim.Fault{Kind: "relay-down", For: 600 * second}))
		}
		for _, n := range r.nodes.nodes {
			if !n.Running() {
				continue
			}
			require.NoError(t, n.Kill())
			require.NoError(t, n.Start())
			time.Sleep(45 * time.Second)
			for _, repo := range r.repos() {
				go r.call(ctx, 0, "/v1/repos/"+repo.DID()+"/resync", struct{}{}, nil) //nolint:errcheck // Some shards are stopped.
			}
			time.Sleep(10 * time.Second)
		}
		require.NotEmpty(t, r.world.Hosts()[0].Requests())
		require.Zero(t, r.world.Hosts()[1].Log().Len())
	})
}
