package cluster_test

import (
	"testing"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
)

func TestNodesThatCanCallOnlyEachOtherAreNotReady(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 6, Configure: func(n *clustertest.Node, cfg *cluster.Config) { cfg.Zone = string("aabbcc"[n.Index]) }})
		for _, n := range s.Nodes[4:] {
			s.Sever(n, s.Nodes[:4]...)
		}
		for _, n := range s.Nodes[4:] {
			s.awaitProblem(n.Addr + " is unfit, so others do its work where they can: it cannot reach the other nodes")
		}
		s.Heal()
		s.AwaitBalance()
		s.write(5, 10)
	})
}
