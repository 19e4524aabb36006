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

func (s *store) awaitProblem(text string) {
	s.Await(text, func(status cluster.Status) bool {
		return slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, text) })
	})
}

func TestTheOnlyWayBetweenTwoNodesCannotBeSpared(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 3})
		a, b, bridge := s.Nodes[0], s.Nodes[1], s.Nodes[2]
		s.Sever(a, b)
		s.Sever(b, a)
		s.awaitProblem(a.Addr + " reaches " + b.Addr + " only through another node")
		s.Await("only the bridge to be needed", func(status cluster.Status) bool {
			return nodeStatus(status, bridge).Needed == 4+1 && nodeStatus(status, a).Needed+nodeStatus(status, b).Needed == 0
		})
		for _, n := range s.Nodes {
			require.Error(t, n.SafeToRestart(s.Context()))
		}
		s.Add().Start()
		s.awaitNil("a second way", func() error { return bridge.SafeToRestart(s.Context()) })
		s.Heal()
		s.Await("the problem to go", func(status cluster.Status) bool { return len(status.Problems) == 0 })
	})
}

func TestANodeThatCanCallNobodyIsNotReady(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 3})
		mute := s.Nodes[2]
		s.Sever(mute, s.Nodes[:2]...)
		s.awaitProblem(mute.Addr + " is unfit, so others do its work where they can: it cannot reach the other nodes")
		require.ErrorIs(t, mute.CanServe(), cluster.ErrUnfit)
		s.write(0, 10)
		s.Heal()
		s.AwaitBalance()
		s.requireAll(2)
	})
}

func TestDrainedNodesDoNotCountOnEachOther(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 3})
		admin := s.Nodes[0]
		s.awaitNil("the first to be spare", func() error { return admin.Release(s.Context(), s.Nodes[1].Addr) })
		require.ErrorIs(t, admin.Release(s.Context(), s.Nodes[2].Addr), cluster.ErrStillNeeded)
		require.NoError(t, admin.Resume(s.Context(), s.Nodes[1].Addr))
		s.awaitNil("the second to be spare", func() error { return admin.Release(s.Context(), s.Nodes[2].Addr) })
	})
}

func TestDrainingTheOnlyNodeWithAnAppEndsWithTheReason(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 3, Configure: func(n *clustertest.Node, cfg *cluster.Config) {
			if n.Index == 2 {
				cfg.Apps = having("new@1")
			}
		}})
		err := s.Nodes[0].Release(s.Context(), s.Nodes[2].Addr)
		require.ErrorIs(t, err, cluster.ErrStillNeeded)
		require.ErrorContains(t, err, "newest apps")
	})
}

func TestANodeThatIsDrainedOfItsShardsIsNotCountedOn(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 4})
		admin := s.Nodes[0]
		for _, n := range s.Nodes[2:] {
			require.NoError(t, admin.Drain(s.Context(), n.Addr))
		}
		require.NotContains(t, admin.Living(), s.Nodes[2].Node())
		require.Contains(t, admin.Living(), s.Nodes[3].Node(), "no node could take its shards")
	})
}

func TestADrainThatWaitsForADownNodeSaysSo(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 4, Configure: func(_ *clustertest.Node, cfg *cluster.Config) { cfg.Tick = 25 * time.Millisecond }})
		s.Nodes[3].Kill()
		err := s.Nodes[0].Release(s.Context(), s.Nodes[1].Addr)
		require.ErrorIs(t, err, cluster.ErrStillNeeded)
		require.ErrorContains(t, err, s.Nodes[3].Addr)
	})
}

func TestOneOfTwoDownNodesIsRemovedAtOnce(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 5, Shards: 2, Configure: func(_ *clustertest.Node, cfg *cluster.Config) { cfg.Replicas = 5 }})
		s.write(0, 10)
		s.Nodes[3].Kill()
		s.Nodes[4].Kill()
		require.NoError(t, s.Nodes[0].Remove(s.Context(), s.Nodes[4].Addr))
		s.write(0, 10)
		s.requireAll(0)
	})
}

func TestARemovalThatWaitsForADownNodeSaysSo(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 4})
		s.Nodes[3].Kill()
		err := s.Nodes[0].Remove(s.Context(), s.Nodes[1].Addr)
		require.ErrorIs(t, err, cluster.ErrStillNeeded)
		require.ErrorContains(t, err, s.Nodes[3].Addr+" is down")
		s.Nodes[3].Start()
		s.Await("the removal to end", func(status cluster.Status) bool { return len(status.Nodes) == 3 })
	})
}

func TestADrainThatABrokenLinkHoldsUpSaysSo(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 4})
		mute := s.Nodes[3]
		s.Sever(mute, s.Nodes[:3]...)
		s.awaitProblem(mute.Addr + " is unfit")
		err := s.Nodes[0].Release(s.Context(), s.Nodes[1].Addr)
		require.ErrorIs(t, err, cluster.ErrStillNeeded)
		require.ErrorContains(t, err, mute.Addr)
	})
}
