package cluster_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
)

func TestACallThatTriesAnotherNodeFirstComesBackIfThatCannotAnswer(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var who [3]*rpc.Method[string, int]
		net := clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 3, Register: func(n *clustertest.Node) {
			who[n.Index] = rpc.Register(n.Calls(), "who", rpc.AnyReplica, func(_ context.Context, _ int, req string) (int, error) {
				switch {
				case n.Index == 1 && req == "pass":
					return 0, rpc.ErrRetry
				case n.Index == 1 && req == "fail":
					return 0, errors.New("failed")
				}
				return n.Index, nil
			})
		}})
		net.AwaitBalance()
		answered := func(first rpc.NodeID, req string) int {
			node, err := who[0].CallFirst(net.Context(), first, 0, req)
			require.NoError(t, err)
			return node
		}
		other := net.Nodes[1].Node()
		require.Equal(t, 0, answered(0, ""))
		require.Equal(t, 1, answered(other, ""))
		require.Equal(t, 0, answered(other, "pass"))
		_, err := who[0].CallFirst(net.Context(), other, 0, "fail")
		require.EqualError(t, err, "failed")
		net.Nodes[1].Stop()
		require.NotEqual(t, 1, answered(other, ""))
	})
}
