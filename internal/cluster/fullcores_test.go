package cluster_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
)

// The backlog is made up, and so is the share of the cores in use.
func TestANodeThatIsBehindStaysFitAndKeepsItsLeadsUntilItsPeersHaveRoom(t *testing.T) {
	t.Parallel()
	var late, roomy atomic.Bool
	var surveyed atomic.Int64
	s := newStore(t, clustertest.Options{Nodes: 3, Shards: 6, Configure: func(n *clustertest.Node, cfg *cluster.Config) {
		cfg.Busy = func() float64 {
			if n.Index > 0 && roomy.Load() {
				return 0.3
			}
			return 1
		}
		cfg.Backlog = func() cluster.Lateness {
			if n.Index > 0 || !late.Load() {
				return cluster.Lateness{}
			}
			surveyed.Add(1)
			return cluster.Lateness{Backlog: time.Hour}
		}
	}})
	awaitLeads := func(leads int) {
		s.Await("it to be fit, with its leads", func(status cluster.Status) bool {
			n := nodeStatus(status, s.Nodes[0])
			return n.Unfit == "" && n.Leads == leads
		})
	}
	s.StartAll()
	s.Await("balance", func(status cluster.Status) bool { return status.Balanced })
	late.Store(true)
	require.Eventually(t, func() bool { return surveyed.Load() >= 16 }, clustertest.Patience, time.Millisecond)
	awaitLeads(2)
	roomy.Store(true)
	awaitLeads(0)
}
