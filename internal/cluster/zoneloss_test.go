package cluster_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
)

func TestAClusterThatIsGivenZonesOutlivesOne(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		zoned := false
		s := startStore(t, clustertest.Options{Nodes: 6, Shards: 8, Configure: func(n *clustertest.Node, cfg *cluster.Config) {
			if cfg.DeadAfter = 2 * time.Second; zoned {
				cfg.Zone = string(rune('a' + n.Index/2))
			}
		}})
		requireSpread := func() {
			zones := s.AwaitBalance().Zones
			require.Len(t, zones, 3)
			for _, z := range zones {
				require.Equal(t, cluster.ZoneStatus{Name: z.Name, Nodes: 2, Up: 2}, z)
			}
		}
		s.write(0, 20)
		zoned = true
		for _, n := range s.Nodes {
			n.Stop()
			n.Start()
		}
		requireSpread()

		s.Nodes[4].Wipe()
		s.Nodes[5].Wipe()
		s.write(0, 20)
		status := s.Await("the zone to be taken for dead", func(status cluster.Status) bool {
			return nodeStatus(status, s.Nodes[4]).State == "dead" && nodeStatus(status, s.Nodes[5]).State == "dead" &&
				!slices.ContainsFunc(status.Shards, func(shard cluster.ShardStatus) bool { return len(shard.Voters) != 2 })
		})
		for _, n := range status.Nodes {
			require.Equal(t, 4, n.Replicas, n.Name)
		}
		s.StartAll()
		requireSpread()
		s.requireAll(0, 4, 5)
	})
}

func TestLeadsLeaveADistantNode(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := newStore(t, clustertest.Options{Nodes: 3, Shards: 6, Configure: func(n *clustertest.Node, cfg *cluster.Config) {
			cfg.Zone = string(rune('a' + n.Index))
			cfg.FitnessSlack = 0
			cfg.Busy = func() float64 { return 0 } // Other tests can fill the real cores, which widens the margin.
		}})
		far := s.Nodes[2]
		s.Delay(far, 40*time.Millisecond)
		s.StartAll()
		status := s.Await("its leads to leave", func(status cluster.Status) bool {
			return status.Balanced && nodeStatus(status, far).Leads == 0
		})
		require.True(t, nodeStatus(status, far).Distant)
		require.Equal(t, 6, nodeStatus(status, far).Replicas)

		crossed := func() (bytes int64) {
			for _, n := range s.Nodes {
				bytes += n.CrossZoneBytes()
			}
			return bytes
		}
		before := crossed()
		_, err := s.at(s.Leader(0).Index).put.Call(s.Context(), 0, strings.Repeat("x", 1<<20))
		require.NoError(t, err)
		require.Greater(t, crossed()-before, int64(1<<20))
	})
}
