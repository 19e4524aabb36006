package cluster_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
	"github.com/larkfeed/atmirror/internal/fitness"
)

// The commits' wait is made up, and is far beyond the slack. So it gets a verdict, and no wait of a busy machine does.
func TestALateNodeOnFullCoresKeepsItsLeadsUntilItsPeersHaveRoom(t *testing.T) {
	t.Parallel()
	var late, roomy atomic.Bool
	var judged [3]atomic.Int64
	s := newStore(t, clustertest.Options{Nodes: 3, Shards: 6, Configure: func(n *clustertest.Node, cfg *cluster.Config) {
		cfg.Busy = func() float64 {
			if n.Index > 0 && roomy.Load() {
				return 0.3
			}
			return 1
		}
		cfg.Waits = func() fitness.Waits {
			waits := fitness.NoWork()
			if judged[n.Index].Add(1); late.Load() {
				waits[fitness.Commits] = []time.Duration{time.Hour, 0, 0}[n.Index]
			}
			return waits
		}
	}})
	awaitVerdicts := func() {
		time.Sleep(time.Second) // That is longer than a flaw must last.
		for i := range judged {
			enough := judged[i].Load() + 5
			require.Eventually(t, func() bool { return judged[i].Load() >= enough }, clustertest.Patience, time.Millisecond)
		}
	}
	s.StartAll()
	s.Await("balance", func(status cluster.Status) bool { return status.Balanced })
	awaitVerdicts()
	late.Store(true)
	awaitVerdicts()
	s.Await("it to be fit, with its leads", func(status cluster.Status) bool {
		n := nodeStatus(status, s.Nodes[0])
		return n.Unfit == "" && n.Leads == 2
	})

	roomy.Store(true)
	s.Await("its leads to leave", func(status cluster.Status) bool {
		n := nodeStatus(status, s.Nodes[0])
		return n.Unfit == "it applies commits late" && n.Leads == 0
	})
}
