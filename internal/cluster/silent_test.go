package cluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
)

func TestASilentNodeDoesNotSlowTheControllersRounds(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		net := clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 6})
		controller := net.AwaitBalance().Controller
		others := slices.DeleteFunc(slices.Clone(net.Nodes), func(n *clustertest.Node) bool { return n.Name() == controller })
		require.Len(t, others, 2)
		net.Isolate(others[0])
		time.Sleep(3 * time.Second)
		for range 20 {
			began := time.Now()
			time.Sleep(500 * time.Millisecond)
			require.True(t, others[1].BriefedSince(began))
		}
		net.Heal()
		net.AwaitBalance()
	})
}
