package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
)

func twoNodesInEachZone(t *testing.T) *store {
	t.Parallel()
	return startStore(t, clustertest.Options{Nodes: 6, Configure: func(n *clustertest.Node, cfg *cluster.Config) { cfg.Zone = string("aabbcc"[n.Index]) }})
}

func TestNodesThatCanCallOnlyEachOtherAreNotReady(t *testing.T) {
	s := twoNodesInEachZone(t)
	for _, n := range s.Nodes[4:] {
		s.Sever(n, s.Nodes[:4]...)
	}
	for _, n := range s.Nodes[4:] {
		s.awaitProblem(n.Addr + " is unfit, so others do its work where they can: it cannot reach the other nodes")
	}
	s.Heal()
	s.AwaitBalance()
	s.write(5, 10)
}

func TestADrainThatWaitsForTheOtherNodeOfItsZoneSaysSo(t *testing.T) {
	s := twoNodesInEachZone(t)
	s.Nodes[5].Kill()
	err := s.Nodes[0].Release(s.Context(), s.Nodes[4].Addr)
	require.ErrorIs(t, err, cluster.ErrStillNeeded)
	require.ErrorContains(t, err, s.Nodes[5].Addr)
}
