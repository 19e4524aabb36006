package virtual

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

func TestALostCommitIsRepairedInTimeThoughManyDownloadsAreSpoiled(t *testing.T) {
	t.Parallel()
	out, err := play(t.Context(), os.Args[0], "TestSpoiledDownloadsChild", 0, t.TempDir())
	require.NoError(t, err, "%s", out[:min(len(out), 4<<10)])
}

func TestSpoiledDownloadsChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		p := Plan{Scenario: scenario.Scenario{Cluster: scenario.Cluster{App: "larkfeed", Nodes: 1, Shards: 1}}}
		r := startTrio(ctx, t, p, sim.Config{
			Seed: 1, Hosts: []sim.HostGroup{{Count: 1}},
			Repos: sim.ReposConfig{Count: 3, MedianRecords: 5, MaxRecords: 20},
		})
		r.awaitTruth(ctx, time.Minute, r.repos(), "the start")
		repo := r.world.Repo(0)
		// Each fault loses a commit, and spoils one download.
		for _, kind := range []string{"hang", "hang", "hang", "hang", "cut", "stale", "cut-between", "stale", "cut", "cut"} {
			r.inject(sim.Fault{Kind: "export-" + kind}, repo)
		}
		time.Sleep(2 * time.Minute)
		require.Error(t, r.differs(ctx, repo), "the faults did not hold the repair up")
		r.awaitTruth(ctx, 8*time.Minute, r.repos(), "the last commit")
	})
}
