package cluster_test

import (
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
)

func twoCopies(t *testing.T, nodes int) *store {
	t.Parallel()
	s := startStore(t, clustertest.Options{Nodes: nodes, Shards: 6, Configure: func(_ *clustertest.Node, cfg *cluster.Config) { cfg.Replicas = 2 }})
	s.write(0, 30)
	return s
}

func TestADiskWithOneOfTwoCopiesIsReplaced(t *testing.T) {
	for _, nodes := range []int{2, 3} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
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

// The removed node is only cut off, and must not bring its copies back into play.
func TestANodeWithOneOfTwoCopiesIsRemovedWhileSilent(t *testing.T) {
	s := twoCopies(t, 3)
	s.Isolate(s.Nodes[2])
	require.NoError(t, s.Nodes[0].Remove(s.Context(), s.Nodes[2].Addr))
	s.write(0, 30)
	s.Heal()
	<-s.Nodes[2].Done()
	require.Len(t, s.AwaitBalance().Nodes, 2)
	s.requireAll(0, 1)
}

// The survivor's log shows every set of voters that it has gone on with.
func TestAnEmptyDiskIsAdmittedOnTwoCopiesOfTheMembership(t *testing.T) {
	t.Parallel()
	var survivals, alone atomic.Int32
	watch := &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == "heir" {
			if survivals.Add(1); a.Value.Uint64() == 0 {
				alone.Add(1)
			}
		}
		return a
	}}
	s := startStore(t, clustertest.Options{Nodes: 2, Shards: 1, Configure: func(_ *clustertest.Node, cfg *cluster.Config) {
		cfg.Logger = slog.New(slog.NewTextHandler(io.Discard, watch))
	}})
	s.write(0, 5)
	s.Nodes[1].Wipe()
	s.Nodes[1].Start()
	require.Len(t, s.AwaitBalance().Nodes, 2)
	s.requireAll(0, 1)
	require.GreaterOrEqual(t, survivals.Load(), int32(2))
	require.Zero(t, alone.Load())
}
