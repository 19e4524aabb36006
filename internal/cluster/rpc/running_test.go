package rpc_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
)

func TestCallsBeyondAShardsShareWaitAtTheCallerAndHoldUpNoOtherShard(t *testing.T) {
	const shards = 32
	const share = rpc.MaxRunning / shards
	var m *rpc.Method[int, int]
	var entered atomic.Int32
	freed := make(chan struct{})
	clustertest.Start(t, clustertest.Options{Nodes: 1, Shards: shards, Register: func(n *clustertest.Node) {
		m = rpc.Register(n.Calls(), "stuck", rpc.Leader, func(ctx context.Context, shard, req int) (int, error) {
			if shard == 0 {
				entered.Add(1)
				select {
				case <-freed:
				case <-ctx.Done():
				}
			}
			return req, nil
		})
	}})
	var wg sync.WaitGroup
	for range share + 10 {
		wg.Go(func() {
			_, err := m.Call(t.Context(), 0, 1)
			assert.NoError(t, err)
		})
	}
	require.Eventually(t, func() bool { return entered.Load() >= share }, time.Minute, time.Millisecond)
	_, err := m.Call(t.Context(), 1, 1)
	require.NoError(t, err)
	require.EqualValues(t, share, entered.Load())
	close(freed)
	wg.Wait()
	require.EqualValues(t, share+10, entered.Load())
}
