package feed

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
)

func isAnswer(m wireMessage) bool { return hasError(m) || hasCursor(m) }

// Its shards are slow to answer, so its first cursor could name none of them.
func TestTheFirstCursorOfADroppedConsumerIsRefused(t *testing.T) {
	t.Parallel()
	node := newMemNode(t, 1)
	dial, up := serve(t, node), node.takeDown(0)
	conn, messages := dial("c"), 0
	cursor := until(t, conn, func(m wireMessage) bool { messages++; return hasCursor(m) || messages == 3 }).Cursor
	if up(); cursor == "" {
		cursor = until(t, conn, hasCursor).Cursor
	}
	conn.Close()
	node.shards[0].Update(func(u changelog.Update, cs *changelog.Consumers) {
		cs.Drop(u, "c", math.MaxUint64)
		require.NoError(t, cs.Delete(u, node.shards[0].View, "c"))
	})
	require.Equal(t, "UnknownConsumer", until(t, dial("c?cursor="+cursor), isAnswer).Error)
}

// Earlier releases gave such cursors out.
func TestACursorThatNamesNoShardCreatesNoConsumer(t *testing.T) {
	t.Parallel()
	node := newMemNode(t, 2)
	dial := serve(t, node)
	cursor := string(NewService(node).Scope("c", Part{}).AppendCursor(nil, Cursor{{Asked: 7}, {Asked: 7}}))
	require.Equal(t, "UnknownConsumer", until(t, dial("c?cursor="+cursor), isAnswer).Error)
	until(t, dial("c"), hasCursor)
	require.Empty(t, until(t, dial("c?cursor="+cursor), isAnswer).Error)
}
