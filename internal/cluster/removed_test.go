package cluster_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
)

func TestARemovedMachineCannotComeBackByItself(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 4, Shards: 1})
		removed := s.Nodes[3]
		removed.Kill()
		require.NoError(t, s.Nodes[0].Remove(s.Context(), removed.Addr))
		removed.Wipe()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		require.ErrorIs(t, removed.TryStart(ctx), context.DeadlineExceeded, "it is a member again, with nothing but the secret that it had")
		require.Len(t, s.AwaitBalance().Nodes, 3)

		require.NoError(t, s.Nodes[0].Resume(s.Context(), removed.Addr))
		removed.Start()
		s.Await("four members", func(status cluster.Status) bool { return status.Balanced && len(status.Nodes) == 4 })
	})
}

func TestAMachineThatStartsEmptyDuringItsRemovalStaysOut(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 4, Shards: 32})
		removed := s.Nodes[3]
		removed.Wipe()
		done := make(chan error, 1)
		go func() { done <- s.Nodes[0].Remove(s.Context(), removed.Addr) }()
		s.Await("the removal has begun", func(status cluster.Status) bool {
			return slices.ContainsFunc(status.Shards, func(shard cluster.ShardStatus) bool {
				return slices.Contains(shard.Voters, removed.Addr) && !slices.Contains(shard.Wanted, removed.Addr)
			})
		})
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_ = removed.TryStart(ctx)
		require.NoError(t, <-done)
		require.Len(t, s.AwaitBalance().Nodes, 3)
	})
}
