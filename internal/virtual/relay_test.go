package virtual

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/check"
	"github.com/larkfeed/atmirror/sim/scenario"
)

func TestLateRelaySeeds(t *testing.T) { playSeeds(t, "TestLateRelayChild", (defaultSeeds()+7)/8) }

// TestLateRelayChild lets the hosts' listings run ahead of a relay that is away, but loses nothing. Each commit must still come by itself.
func TestLateRelayChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		d := dice{rand.New(rand.NewPCG(*from, 6))}
		p := Plan{Machines: d.machines(), Scenario: scenario.Scenario{Seed: *from, Cluster: scenario.Cluster{App: "atmirror", Nodes: oneOf(d, 1, 3, 4), Shards: 4}}}
		r := startTrio(ctx, t, p, sim.Config{
			Seed: *from, Hosts: []sim.HostGroup{{Count: 3, NoStream: true}}, Repos: sim.ReposConfig{Count: 20, MedianRecords: 2, MaxRecords: 5},
		})
		all := r.repos()
		r.awaitTruth(ctx, convergence, all, "the start")
		commits := make(chan struct{}, 1000)
		consumer := &check.Consumer{Name: "c", Detail: check.Heads, Client: r.client, Fail: func(err error) { t.Error(err) }}
		consumer.Deliver = func(changes []check.Change) {
			for _, c := range changes {
				assert.False(t, c.Kind == check.KindSnapshot && c.Since != "", "BROKEN: %s of %s folds commits that the relay had", &c, c.DID)
				if c.Kind == check.KindCommit {
					commits <- struct{}{}
				}
			}
		}
		go consumer.Run(ctx, 0)
		time.Sleep(settle.D())

		away := 20*second + d.upTo(25*second)
		for round := range 4 {
			if round == 1 {
				require.NoError(t, r.world.Inject(sim.Fault{Kind: "relay-down", For: away}))
			}
			for _, repo := range all {
				r.inject(sim.Fault{Kind: "commits"}, repo)
			}
			time.Sleep(time.Second)
		}
		require.Eventually(t, func() bool { return len(commits) == 4*len(all) }, 2*time.Minute, time.Second)
	})
}
