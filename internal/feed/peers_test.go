package feed

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
)

// farNode has its one shard on a peer.
type farNode struct {
	*memNode
	calls          atomic.Int32
	silent, broken atomic.Bool
	mute           atomic.Bool // no request gets there
}

func (n *farNode) send(ctx context.Context) error {
	if n.mute.Load() {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (n *farNode) TailSource(int) rpc.NodeID { return 1 }

func (n *farNode) TailChanges(ctx context.Context, shard int, after uint64, wait time.Duration) (changelog.Tail, error) {
	n.calls.Add(1)
	if err := n.send(ctx); err != nil {
		return changelog.Tail{}, err
	}
	return n.memNode.TailChanges(ctx, shard, after, wait)
}

func (n *farNode) StreamTails(ctx context.Context, _ rpc.NodeID, after map[int]uint64, wait time.Duration, take func(int, changelog.Tail)) error {
	if err := n.send(ctx); err != nil {
		return err
	}
	for head, patience := after[0], time.Duration(0); ; patience = wait {
		tail, err := n.memNode.TailChanges(ctx, 0, head, patience)
		for n.silent.Load() {
			time.Sleep(time.Millisecond)
		}
		if err != nil || n.broken.Load() {
			return errors.New("the stream broke")
		}
		take(0, tail)
		head = tail.Log.Head
	}
}

func TestAShardIsAskedOnlyWhileNoStreamSpeaksForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, r := &farNode{memNode: newMemNode(t, 1)}, rand.New(rand.NewPCG(1, 2))
		did := node.load(1, 1)[0]
		time.Sleep(time.Second)
		sub, err := NewService(node).Open(t.Context(), Options{Since: time.Now(), Spec: Spec{Detail: changelog.Heads}})
		require.NoError(t, err)
		defer sub.Close()
		reader := Read(sub, func(_ int, items []changelog.Item) (int, error) { return len(items), nil })
		// callsFor30 makes so many commits, each of which must come once.
		callsFor30 := func() int32 {
			node.calls.Store(0)
			for range 30 {
				node.write(r, app.Commit, did, 1)
				chunk, _, err := reader.Next(time.After(2 * pollWait))
				require.NoError(t, err)
				require.Equal(t, 1, chunk.Value)
				_, again, _ := reader.Next(time.After(pollWait / 10))
				require.False(t, again)
			}
			return node.calls.Load()
		}
		for _, fault := range []*atomic.Bool{&node.silent, &node.broken} {
			callsFor30()
			require.Zero(t, callsFor30())
			fault.Store(true)
			require.GreaterOrEqual(t, callsFor30(), int32(30))
			fault.Store(false)
		}
	})
}

func TestAFeedEndsOnANodeThatHearsItsStreamsButCannotSend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &farNode{memNode: newMemNode(t, 1)}
		sub, err := NewService(node).Open(t.Context(), Options{Since: time.Now()})
		require.NoError(t, err)
		defer sub.Close()
		time.Sleep(20 * time.Second)
		require.NoError(t, context.Cause(sub.Context()))

		node.mute.Store(true)
		time.Sleep(deafAfter + 3*watchTick)
		require.ErrorContains(t, context.Cause(sub.Context()), "try another")
	})
}
