package feed

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// lostAtGrant is a node whose shard is lost, and begun anew, while a grant waits for it. Its tail has yet to hear of that.
type lostAtGrant struct {
	*memNode
	anew *memNode
	lost atomic.Bool
}

func (n *lostAtGrant) Grant(ctx context.Context, shard int, name string, upTo uint32) (uint64, error) {
	n.lost.Store(true)
	return n.anew.Grant(ctx, shard, name, upTo)
}

func (n *lostAtGrant) ReadChanges(ctx context.Context, shard int, req changelog.Request) (changelog.Page, error) {
	if n.lost.Load() {
		return n.anew.ReadChanges(ctx, shard, req)
	}
	return n.memNode.ReadChanges(ctx, shard, req)
}

func TestAConsumerThatAShardHasLostIsNotTakenForDropped(t *testing.T) {
	t.Parallel()
	node := &lostAtGrant{memNode: newMemNode(t, 1), anew: newMemNode(t, 1)}
	node.load(3, 1)
	sub, err := NewService(node).Open(t.Context(), Options{Name: "c", Spec: Spec{Detail: changelog.Full}})
	require.NoError(t, err)
	defer sub.Close()
	opened := sub.feeds[0].req
	for reader, inTime, timeout := Read(sub, passOn), true, time.After(testenv.Patience); err == nil && inTime; {
		_, inTime, err = reader.Next(timeout)
	}
	require.ErrorIs(t, err, changelog.ErrForked)

	var marked changelog.Marked
	node.anew.shards[0].Update(func(u changelog.Update, cs *changelog.Consumers) {
		marked, err = cs.Mark(u, changelog.Marking{Consumer: opened.Consumer, Timeline: opened.From.Timeline})
	})
	require.True(t, err == nil && !marked.Stored, "a mark must leave the verdict to the next reading: %v", err)
}
