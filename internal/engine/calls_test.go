package engine

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/shard"
)

func TestACallThatWaitsOnALeaderEndsWithTheLead(t *testing.T) {
	w := newWorld(t, small(22, 4))
	node := w.node
	w.eventually(func() error {
		return node.withLeader(t.Context(), 0, func(context.Context, *shard.Leader) error { return nil })
	})
	caller, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	err := node.withLeader(caller, 0, func(ctx context.Context, _ *shard.Leader) error {
		w.start()
		<-ctx.Done()
		return ctx.Err()
	})
	require.ErrorIs(t, err, rpc.ErrRetry)
	require.NoError(t, caller.Err(), "only the caller's own deadline ended the wait")
}
