package cluster_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/replica"
)

func TestCallsReachTheRightNode(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		const nodes, shards = 5, 10 // so every node lacks some shards
		type answer struct {
			Node, Shard int
			Echo        string
		}
		var leader, anyone [nodes]*rpc.Method[string, answer]
		var each [nodes]*rpc.NodeMethod[int, int]
		var refusals atomic.Int32
		errKept := errors.New("kept")
		net := clustertest.Start(t, clustertest.Options{Nodes: nodes, Shards: shards, Register: func(n *clustertest.Node) {
			handler := func(_ context.Context, shard int, req string) (answer, error) {
				switch {
				case req == "fail":
					return answer{}, fmt.Errorf("shard %d: %w, %w", shard, errKept, rpc.Detail("why"))
				case req == "later" && refusals.Add(1) < 25:
					return answer{}, fmt.Errorf("wrapped: %w", rpc.ErrRetry)
				}
				return answer{n.Index, shard, req}, nil
			}
			n.Calls().KeepErrors(errKept)
			leader[n.Index] = rpc.Register(n.Calls(), "leader", rpc.Leader, handler)
			anyone[n.Index] = rpc.Register(n.Calls(), "any", rpc.AnyReplica, handler)
			each[n.Index] = rpc.RegisterNode(n.Calls(), "each", func(_ context.Context, req int) (int, error) { return req + n.Index, nil })
		}})
		type reign struct {
			node int
			lead *replica.Lead
		}
		reigns := func() (all [shards]reign) {
			for shard := range shards {
				n := net.Leader(shard)
				all[shard] = reign{n.Index, n.Replicas().Lead(uint16(shard))}
			}
			return all
		}
		for i, n := range net.Nodes {
			ctx := net.Context()
			var led, held []answer
			var before [shards]reign
			var err error
			// On a starved machine a lead can move, and then either node's answer would be right.
			for steady := false; !steady; steady = before == reigns() {
				before = reigns()
				led, err = leader[i].CallAll(ctx, "raw \xff key")
				require.NoError(t, err)
				held, err = anyone[i].CallAll(ctx, "")
				require.NoError(t, err)
			}
			for shard := range shards {
				require.Equal(t, answer{before[shard].node, shard, "raw \xff key"}, led[shard])
				require.True(t, net.Nodes[held[shard].Node].Holds(shard))
				require.Equal(t, n.Holds(shard), held[shard].Node == i)

				_, err = leader[i].Call(ctx, shard, "fail")
				require.EqualError(t, err, fmt.Sprintf("shard %d: kept, why", shard))
				require.ErrorIs(t, err, errKept)
				require.ErrorIs(t, err, rpc.Detail("why"))
			}
			some, err := leader[i].CallEach(ctx, map[int]string{1: "a", 4: "later", 9: "c"})
			require.NoError(t, err)
			require.Equal(t, []string{"a", "later", "c"}, []string{some[1].Echo, some[4].Echo, some[9].Echo})
			require.Len(t, some, 3)

			results := each[i].CallNodes(ctx, 100)
			require.Len(t, results, nodes)
			for _, other := range net.Nodes {
				require.Equal(t, rpc.Result[int]{Resp: 100 + other.Index}, results[other.Addr])
			}
		}
		ctx := net.Context()
		none, err := leader[0].CallEach(ctx, nil)
		require.NoError(t, err)
		require.Empty(t, none)
		for _, shard := range []int{-1, shards} {
			_, err = leader[0].Call(ctx, shard, "")
			require.ErrorContains(t, err, "there is no shard")
		}
	})
}

func TestCallsOutliveASilentLeader(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 4, Shards: 8})
		s.write(0, 20)
		// The controller goes too, and the caller must find leaders of shards that it does not hold.
		status := s.AwaitBalance()
		victim := s.Nodes[slices.IndexFunc(s.Nodes, func(n *clustertest.Node) bool { return n.Addr == status.Controller })]
		caller := (victim.Index + 1) % 4
		s.Isolate(victim)
		s.write(caller, 40)
		s.requireAll(caller)

		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		_, err := s.at(victim.Index).count.CallAll(ctx, struct{}{})
		require.ErrorIs(t, err, context.DeadlineExceeded, "a cut-off node must not answer")

		s.Heal()
		s.requireAll(victim.Index)
		require.Equal(t, 2, nodeStatus(s.AwaitBalance(), victim).Leads)
	})
}

func TestAShardThatNeverAnswersLosesNoOtherAnswer(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var m *rpc.Method[int, int]
		s := startStore(t, clustertest.Options{Nodes: 1, Shards: 3, Register: func(n *clustertest.Node) {
			m = rpc.Register(n.Calls(), "double", rpc.Leader, func(_ context.Context, shard, req int) (int, error) {
				if shard == 1 {
					return 0, rpc.ErrRetry
				}
				return 2 * req, nil
			})
		}})
		reqs, want := map[int]int{0: 1, 1: 2, 2: 3}, map[int]int{0: 2, 2: 6}
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		answers, err := m.CallEach(ctx, reqs)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, want, answers)

		answers, err = m.CallAvailable(s.Context(), reqs, 300*time.Millisecond)
		require.NoError(t, err)
		require.Equal(t, want, answers)
	})
}

func TestStreams(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		data := bytes.Repeat([]byte("0123456789"), 1<<20)
		var streams [2]*rpc.Stream[string]
		var refusals atomic.Int32
		var handlers sync.WaitGroup
		net := clustertest.Start(t, clustertest.Options{Nodes: 2, Shards: 2, Register: func(n *clustertest.Node) {
			streams[n.Index] = rpc.RegisterStream(n.Calls(), "s", rpc.Leader, func(ctx context.Context, _ int, req string, w io.Writer) error {
				switch req {
				case "empty":
					return nil
				case "refuse":
					return errors.New("refused")
				case "wait":
					defer handlers.Done()
					_, _ = w.Write(nil)
					<-ctx.Done()
					return ctx.Err()
				}
				if refusals.Add(1)%3 != 0 {
					return rpc.ErrRetry
				}
				if _, err := w.Write(data); err != nil || req == "whole" {
					return err
				}
				return errors.New("broke")
			})
		}})
		ctx := net.Context()
		for _, stream := range streams { // one is local, and one remote
			read := func(req string) ([]byte, error) {
				r, err := stream.Open(ctx, 0, req)
				require.NoError(t, err)
				defer r.Close()
				return io.ReadAll(r)
			}
			got, err := read("whole")
			require.NoError(t, err)
			require.True(t, bytes.Equal(data, got))
			got, err = read("break")
			require.EqualError(t, err, "broke")
			require.Len(t, got, len(data))
			got, err = read("empty")
			require.NoError(t, err)
			require.Empty(t, got)
			_, err = stream.Open(ctx, 0, "refuse")
			require.EqualError(t, err, "refused")

			handlers.Add(1)
			r, err := stream.Open(ctx, 0, "wait")
			require.NoError(t, err)
			require.NoError(t, r.Close())
			handlers.Wait()
		}

		leader := net.Leader(0)
		handlers.Add(1)
		r, err := streams[1-leader.Index].Open(ctx, 0, "wait")
		require.NoError(t, err)
		defer r.Close()
		leader.Kill()
		_, err = io.ReadAll(r)
		require.Error(t, err, "a broken stream must not look finished")
	})
}

func TestShardsServeWithoutAController(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 4, Shards: 4})
		s.write(0, 10)
		for _, n := range s.Nodes {
			require.NoError(t, n.Replicas().Drop(replica.MetaGroup))
		}
		s.Nodes[3].Kill()
		s.write(0, 20)
		s.Nodes[3].Start() // it knows no leader, and lacks one of the shards
		status := s.Await("node 3 to be ready", func(cluster.Status) bool { return s.Nodes[3].Ready() == nil })
		require.Empty(t, status.Controller)
		s.requireAll(0, 1, 2, 3)
	})
}
