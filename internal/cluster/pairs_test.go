package cluster_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
)

func twoCopies(t *testing.T, nodes int) *store {
	s := startStore(t, clustertest.Options{Nodes: nodes, Shards: 6, Configure: func(_ *clustertest.Node, cfg *cluster.Config) { cfg.Replicas = 2 }})
	s.write(0, 30)
	return s
}

func TestADiskWithOneOfTwoCopiesIsReplaced(t *testing.T) {
	for _, nodes := range []int{2, 3} {
		runInVirtualTime(t, fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			s := twoCopies(t, nodes)
			for i, n := range s.Nodes[:2] {
				n.Wipe()
				n.Start()
				require.Len(t, s.AwaitBalance().Nodes, nodes)
				s.write(i, 10)
			}
			s.requireAll(0, 1)
		})
	}
}

// The lost node is only cut off, and must not bring its copies back into play.
func TestANodeWithOneOfTwoCopiesIsGivenUpWhileSilent(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := twoCopies(t, 3)
		s.Isolate(s.Nodes[2])
		s.awaitProblem("have only two voters, and wait for " + s.Nodes[2].Addr)
		s.recover(s.Nodes[2].Addr)
		s.write(0, 30)
		s.Heal()
		<-s.Nodes[2].Done()
		require.Len(t, s.AwaitBalance().Nodes, 2)
		s.requireAll(0, 1)
	})
}
