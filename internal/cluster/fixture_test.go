package cluster_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/clock"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// inVirtualTime runs a test on a clock that stands still while any node has work, so busy cores make no node late.
func inVirtualTime(t *testing.T, test func(*testing.T)) {
	testenv.Bubble(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(5 * time.Minute) })                   // Whatever outlasts this was leaked, and the bubble reports it.
		time.Sleep(time.Until(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))) // A bubble begins in 2000.
		test(t)
	})
}

func runInVirtualTime(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { inVirtualTime(t, test) })
}

// store is a replicated set of keys, the smallest real user of a cluster.
type store struct {
	*clustertest.Net
	t       testing.TB
	methods sync.Map // node index to *storeMethods
	written atomic.Int64
	leaders backup.Leaders
}

type storeMethods struct {
	put     *rpc.Method[string, struct{}]
	count   *rpc.Method[struct{}, int]
	backups *backup.Source
}

func newStore(t testing.TB, opts clustertest.Options) *store {
	s := &store{t: t, leaders: leaders{}}
	register := opts.Register
	opts.Register = func(n *clustertest.Node) {
		s.methods.Store(n.Index, registerStore(n.Cluster, s.leaders))
		if register != nil {
			register(n)
		}
	}
	s.Net = clustertest.New(t, opts)
	return s
}

func startStore(t testing.TB, opts clustertest.Options) *store {
	s := newStore(t, opts)
	s.StartAll()
	s.AwaitBalance()
	return s
}

func shardKey(shard int, key string) []byte {
	return append(binary.BigEndian.AppendUint16(nil, uint16(shard)), key...)
}

func registerStore(c *cluster.Cluster, leaders backup.Leaders) *storeMethods {
	put := func(ctx context.Context, shard int, key string) (none struct{}, _ error) {
		lead := c.Replicas().Lead(uint16(shard))
		if lead == nil {
			return none, replica.ErrNotLeader
		}
		var b pebble.Batch
		_ = b.Set(shardKey(shard, "k"+key[:min(len(key), 16)]), []byte(key), nil)
		applied := make(chan struct{})
		lead.Propose(b.Repr(), func() { close(applied) })
		select {
		case <-applied:
			return none, nil
		case <-lead.Context().Done():
			return none, rpc.ErrRetry
		case <-ctx.Done():
			return none, ctx.Err()
		}
	}
	count := func(ctx context.Context, shard int, _ struct{}) (n int, err error) {
		if err := c.Replicas().Confirm(ctx, uint16(shard)); err != nil {
			return 0, err
		}
		view, err := c.Replicas().View(uint16(shard))
		if err != nil {
			return 0, err
		}
		it, err := view.NewIter(&pebble.IterOptions{LowerBound: shardKey(shard, "k"), UpperBound: shardKey(shard, "l")})
		if err != nil {
			return 0, errors.Join(err, view.Close())
		}
		for it.First(); it.Valid(); it.Next() {
			n++
		}
		return n, errors.Join(it.Close(), view.Close())
	}
	return &storeMethods{
		rpc.Register(c.Calls(), "put", rpc.Leader, put), rpc.Register(c.Calls(), "count", rpc.Leader, count),
		backup.Register(c, leaders, nil, backup.Schedule{}, new(clock.Wall), slog.New(slog.DiscardHandler)),
	}
}

func (s *store) at(node int) *storeMethods {
	m, _ := s.methods.Load(node)
	return m.(*storeMethods)
}

func (s *store) put(ctx context.Context, node int) error {
	key := fmt.Sprint(s.written.Add(1))
	_, err := s.at(node).put.Call(ctx, s.Nodes[node].ShardOf(key), key)
	return err
}

// write adds n new keys through a node.
func (s *store) write(node, n int) {
	s.t.Helper()
	ctx := s.Context()
	for range n {
		require.NoError(s.t, s.put(ctx, node))
	}
}

// keepWriting writes through a node until stop is called. No write may fail.
func (s *store) keepWriting(node int) (stop func()) {
	var stopped atomic.Bool
	done, ctx, m, c := make(chan error, 1), s.Context(), s.at(node), s.Nodes[node].Cluster
	go func() {
		var err error
		for ; err == nil && !stopped.Load(); time.Sleep(2 * time.Millisecond) {
			key := fmt.Sprint(s.written.Add(1))
			_, err = m.put.Call(ctx, c.ShardOf(key), key)
		}
		done <- err
	}()
	return func() {
		s.t.Helper()
		stopped.Store(true)
		require.NoError(s.t, <-done)
	}
}

func (s *store) total(node int) (total int) {
	s.t.Helper()
	counts, err := s.at(node).count.CallAll(s.Context(), struct{}{})
	require.NoError(s.t, err)
	for _, n := range counts {
		total += n
	}
	return total
}

// requireAll checks that each of the nodes sees every key that was written.
func (s *store) requireAll(nodes ...int) {
	s.t.Helper()
	for _, node := range nodes {
		require.EqualValues(s.t, s.written.Load(), s.total(node), "through node %d", node)
	}
}

func nodeStatus(s cluster.Status, n *clustertest.Node) cluster.NodeStatus {
	for _, status := range s.Nodes {
		if status.Name == n.Addr {
			return status
		}
	}
	return cluster.NodeStatus{}
}
