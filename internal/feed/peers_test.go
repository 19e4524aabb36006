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
}

func (n *farNode) TailSource(int) rpc.NodeID { return 1 }

func (n *farNode) TailChanges(ctx context.Context, shard int, after uint64, wait time.Duration) (changelog.Tail, error) {
	n.calls.Add(1)
	return n.memNode.TailChanges(ctx, shard, after, wait)
}

func (n *farNode) StreamTails(ctx context.Context, _ rpc.NodeID, after map[int]uint64, wait time.Duration, take func(int, changelog.Tail)) error {
	for head := after[0]; ; {
		tail, err := n.memNode.TailChanges(ctx, 0, head, wait)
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
