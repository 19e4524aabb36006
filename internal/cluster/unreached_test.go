package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// Else the controller's death, even days later, would make the node fail its probe and drop its clients.
func TestANodeThatIsReachedAgainForgetsThatItWasNot(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		node := clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 2}).Nodes[0]
		node.NoteUnreached()
		noted := time.Now()
		require.Eventually(t, func() bool { return node.BriefedSince(noted) }, testenv.Patience, 20*time.Millisecond)
		node.MissController()
		require.NotContains(t, node.Fitness().Unfit, "peer port")
	})
}
