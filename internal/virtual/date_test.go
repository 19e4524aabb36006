package virtual

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	api "github.com/larkfeed/atmirror/internal/server"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

func TestNodesLearnTheDateWhileTheDirectoryIsDown(t *testing.T) { playUnlessShort(t, "TestDateChild") }

// A node whose clock is slow rejects every commit as from the future until it has the date.
func TestDateChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		p := Plan{Machines: dice{rand.New(rand.NewPCG(*from, 7))}.machines(), Scenario: scenario.Scenario{Seed: *from, Cluster: scenario.Cluster{App: "atmirror", Nodes: 6, Shards: 1}}}
		p.Machines.Skew, p.Machines.DeadAfter = 60*minute, 0
		r := startTrio(ctx, t, p, sim.Config{Seed: *from, Repos: sim.ReposConfig{Count: 4, MedianRecords: 2, MaxRecords: 5}}, func(r *trio) {
			require.NoError(t, r.world.Inject(sim.Fault{Kind: "directory-down", For: 20 * second}))
		})
		wrongClocks := func() int {
			return len(slices.DeleteFunc(watched{trio: r, ctx: ctx}.status().Alerts, func(a api.Alert) bool { return a.Name != "ClockWrong" }))
		}
		time.Sleep(20 * time.Second)
		early := wrongClocks()
		time.Sleep(80 * time.Second)
		require.Equal(t, wrongClocks(), early)
	})
}
