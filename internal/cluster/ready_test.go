package cluster_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
)

func TestReadyMeansThatAnotherNodeCanBeLost(t *testing.T) {
	t.Parallel()
	s := startStore(t, clustertest.Options{Nodes: 3})
	s.write(0, 10)
	restarted, next := s.Nodes[1], s.Nodes[2]
	restarted.Stop()
	next.Kill()
	restarted.Start()
	s.Await("it to name the node that it waits for", func(cluster.Status) bool {
		err := restarted.Ready()
		require.Error(t, err)
		return strings.HasSuffix(err.Error(), "do not vote until they hear from "+next.Addr)
	})
	next.Start()
	s.AwaitBalance()

	restarted.Stop()
	restarted.Start()
	for ctx := s.Context(); restarted.Ready() != nil; {
		require.NoError(t, ctx.Err())
		time.Sleep(time.Millisecond)
	}
	for _, replica := range restarted.Replicas().Statuses() {
		require.True(t, replica.Trusted, "group %d", replica.Group)
	}
	next.Wipe()
	s.write(1, 10)
	s.requireAll(0, 1)
}
