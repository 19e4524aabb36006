package cluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
	"github.com/larkfeed/atmirror/internal/replica"
)

func TestAGracefulStopLeavesNoShardLeaderless(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 3, Shards: 6})
		for i, n := range s.Nodes {
			other := (i + 1) % 3
			stop := s.keepWriting(other)
			id := uint64(n.Node())
			n.Stop()
			for shard := range uint16(6) {
				// No election timeout has passed, so only a handover can have changed the leader.
				require.True(t, slices.ContainsFunc(s.Nodes, func(n *clustertest.Node) bool {
					return n.Cluster != nil && n.Replicas().Leader(shard) != id && n.Replicas().Leader(shard) != 0
				}), "shard %d", shard)
			}
			n.Start()
			require.Equal(t, 2, nodeStatus(s.AwaitBalance(), n).Leads)
			stop()
		}
		s.requireAll(0, 1, 2)
	})
}

func TestDrainResumeAndRemoveDownToOneNode(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 4, Shards: 8})
		admin, ctx := s.Nodes[0], s.Context()
		stop := s.keepWriting(0)
		require.ErrorIs(t, admin.Drain(ctx, "127.0.0.1:1"), cluster.ErrRefused)

		require.NoError(t, admin.Drain(ctx, s.Nodes[3].Addr))
		drained := nodeStatus(s.AwaitBalance(), s.Nodes[3])
		require.Equal(t, []any{"draining", 0, 0}, []any{drained.State, drained.Replicas, drained.Leads})
		require.Empty(t, s.Nodes[3].Replicas().Statuses(), "its copies are deleted")
		require.NoError(t, admin.Resume(ctx, drained.ID.String()))
		require.Equal(t, 6, nodeStatus(s.AwaitBalance(), s.Nodes[3]).Replicas)

		// A dead node can be removed.
		s.Nodes[3].Kill()
		require.NoError(t, admin.Remove(ctx, s.Nodes[3].Addr))
		require.ErrorIs(t, s.Nodes[3].TryStart(ctx), cluster.ErrRemoved)

		// With no node to spare, a drain keeps the copies.
		require.NoError(t, admin.Drain(ctx, s.Nodes[2].Addr))
		drained = nodeStatus(s.AwaitBalance(), s.Nodes[2])
		require.Equal(t, []int{8, 0}, []int{drained.Replicas, drained.Leads})

		require.NoError(t, s.Nodes[2].Remove(ctx, s.Nodes[2].Addr))
		require.NoError(t, admin.Remove(ctx, s.Nodes[1].Addr))
		for _, n := range s.Nodes[1:3] {
			<-n.Done()
			require.ErrorIs(t, n.Err(), cluster.ErrRemoved)
		}
		require.ErrorIs(t, admin.Remove(ctx, admin.Addr), cluster.ErrRefused)
		stop()
		require.Len(t, s.AwaitBalance().Nodes, 1)
		s.requireAll(0)
	})
}

func TestALongDeadNodeIsReplacedOrDemoted(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 4, Configure: func(_ *clustertest.Node, cfg *cluster.Config) { cfg.DeadAfter = time.Second }})
		s.write(0, 20)
		s.Nodes[3].Kill()
		s.Await("its replacement", func(status cluster.Status) bool {
			n := nodeStatus(status, s.Nodes[3])
			return n.State == "dead" && n.Replicas == 0 && !slices.ContainsFunc(status.Shards, func(s cluster.ShardStatus) bool { return len(s.Voters) != 3 })
		})
		s.AwaitBalance()

		s.Nodes[2].Kill()
		status := s.Await("a demotion", func(status cluster.Status) bool {
			return status.Controller != "" && !slices.ContainsFunc(status.Shards, func(shard cluster.ShardStatus) bool {
				return !slices.Equal(shard.Learners, []string{s.Nodes[2].Addr})
			})
		})
		require.False(t, status.Balanced)
		s.Nodes[1].Kill()
		s.Nodes[1].Start() // it need not wait for the dead node
		s.write(1, 20)

		s.StartAll()
		s.Await("their return", func(status cluster.Status) bool {
			return status.Balanced && !slices.ContainsFunc(status.Nodes, func(n cluster.NodeStatus) bool { return n.Replicas != 3 })
		})
		s.requireAll(0, 3)
	})
}

func TestTrustingTheDisksEndsAWaitForALostNode(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 3})
		s.write(0, 10)
		s.Nodes[2].Wipe()
		for _, n := range s.Nodes[:2] {
			n.Kill()
		}
		s.Nodes[0].Start()
		s.Nodes[1].Start()
		s.awaitProblem(s.Nodes[1].Addr + " has restarted, and does not vote until it hears from " + s.Nodes[2].Addr + ", or is told to trust its disk")
		require.Error(t, s.Nodes[0].Ready())
		trust, err := s.Nodes[0].TrustDisks(s.Context())
		require.NoError(t, err)
		require.ElementsMatch(t, []string{s.Nodes[0].Addr, s.Nodes[1].Addr}, trust.Trusted)
		require.Equal(t, []string{s.Nodes[2].Addr}, trust.Unreached)
		s.Nodes[2].Start()
		s.AwaitBalance()
		s.requireAll(2)
	})
}

func TestANodeWithAnOldAppDoesNotLead(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 3, Shards: 6, Configure: func(n *clustertest.Node, cfg *cluster.Config) {
			if cfg.Apps = having("feed@2"); n.Index == 0 {
				cfg.Apps = having("feed@1")
				cfg.OnLead = func(shard int, _ *replica.Lead) { t.Errorf("the old node was given shard %d", shard) }
			}
		}})
		require.Zero(t, nodeStatus(s.AwaitBalance(), s.Nodes[0]).Leads)
		s.Nodes[1].Kill()
		s.Await("node 2 to lead everything", func(status cluster.Status) bool { return nodeStatus(status, s.Nodes[2]).Leads == 6 })
		s.Nodes[1].Start()
		require.Zero(t, nodeStatus(s.AwaitBalance(), s.Nodes[0]).Leads)
		s.write(0, 10)
		s.requireAll(0)
	})
}

func TestStatusSaysWhetherADrainedNodeIsNeeded(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 3, Shards: 4})
		s.Nodes[2].Kill()
		require.NoError(t, s.Nodes[0].Drain(s.Context(), s.Nodes[1].Addr))
		status, err := s.Nodes[0].Status(s.Context())
		require.NoError(t, err)
		require.Equal(t, 4+1, nodeStatus(status, s.Nodes[1]).Needed)
		s.Nodes[2].Start()
		s.Await("it to be spare", func(status cluster.Status) bool { return nodeStatus(status, s.Nodes[1]).Needed == 0 })
		s.Nodes[1].Stop()
		s.write(0, 10)
	})
}

func having(apps ...string) func(int) []string { return func(int) []string { return apps } }
