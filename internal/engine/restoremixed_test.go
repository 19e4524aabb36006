package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
	"github.com/larkfeed/atmirror/internal/cluster/peer"
)

// Only one node of five knows the call, and it does not have every shard.
func TestARestoreDoesNotWaitForNodesOfAnotherRelease(t *testing.T) {
	var loaded loadedCall
	net := clustertest.Start(t, clustertest.Options{Nodes: 5, Shards: 8, Register: func(n *clustertest.Node) {
		if n.Index == 0 {
			loaded = registerLoaded(n.Cluster, n.DB)
		}
	}})
	_, err := awaitLoaded(net.Context(), net.Nodes[0].Cluster, loaded, nil)
	require.ErrorIs(t, err, peer.ErrOtherVersion)
	require.ErrorContains(t, err, "the same release on all nodes")
}
