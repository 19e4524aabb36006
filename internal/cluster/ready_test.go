package cluster_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
	"github.com/larkfeed/atmirror/internal/replica"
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

func TestANodeTellsLeaderlessShardsFromBeingCutOff(t *testing.T) {
	t.Parallel()
	s := startStore(t, clustertest.Options{Nodes: 5, Shards: 10})
	var meta replica.Status
	for _, n := range s.Nodes {
		if len(meta.Voters) == 0 {
			meta, _ = n.Replicas().Status(replica.MetaGroup)
		}
	}
	// Two voters of one shard, that the membership group can do without.
	var lost []*clustertest.Node
	for _, shard := range s.AwaitBalance().Shards {
		lost = slices.DeleteFunc(slices.Clone(s.Nodes), func(n *clustertest.Node) bool { return !slices.Contains(shard.Voters, n.Addr) })[:2]
		if len(meta.Voters) == 5 || !slices.Contains(meta.Voters, uint64(lost[0].Node())) || !slices.Contains(meta.Voters, uint64(lost[1].Node())) {
			break
		}
	}
	survivor := s.Nodes[slices.IndexFunc(s.Nodes, func(n *clustertest.Node) bool { return !slices.Contains(lost, n) })]
	lost[0].Kill()
	lost[1].Kill()
	await := func(holds func(error) bool) {
		for ctx := s.Context(); !holds(survivor.Ready()); time.Sleep(10 * time.Millisecond) {
			require.NoError(t, ctx.Err())
		}
	}
	await(func(err error) bool { return errors.Is(err, cluster.ErrLeaderless) })
	s.Isolate(survivor)
	await(func(err error) bool { return err != nil && !errors.Is(err, cluster.ErrLeaderless) })
}
