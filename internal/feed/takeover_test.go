package feed

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
)

// ackNext acks a new commit, and waits until the shard has that ack.
func ackNext(t *testing.T, node *memNode, conn *websocket.Conn) {
	t.Helper()
	node.write(rand.New(rand.NewPCG(1, 2)), app.Commit, didOf(0), 1)
	state := node.shards[0].State(didOf(0))
	m := until(t, conn, func(m wireMessage) bool {
		require.Empty(t, m.Error, m.Message)
		return hasChanges(m) && m.Changes[len(m.Changes)-1].Rev == state.Rev
	})
	require.NoError(t, conn.WriteJSON(map[string]string{"ack": m.Cursor}))
	require.Eventually(t, func() bool {
		acks, _ := changelog.Acks(node.shards[0].View)
		return acks[1].Position.Log >= state.InLog.Last
	}, time.Minute, time.Millisecond)
}

func TestANewerConnectionTakesTheAckOver(t *testing.T) {
	t.Parallel()
	node := newMemNode(t, 1)
	here, there := serve(t, node), serve(t, node)
	older := here("c")
	until(t, older, hasCursor)
	newer := there("c")
	until(t, newer, hasCursor)
	ackNext(t, node, older) // A connection that has not acked ousts none.
	ackNext(t, node, newer)
	require.Equal(t, "TakenOver", until(t, older, hasError).Error)
}

func TestConnectionsWithCursorsOfTheirOwnGoOnSideBySide(t *testing.T) {
	t.Parallel()
	node := newMemNode(t, 1)
	dial := serve(t, node)
	cursor := until(t, dial("c"), hasCursor).Cursor
	older := dial("c?cursor=" + cursor)
	until(t, older, hasCursor)
	ackNext(t, node, dial("c?cursor="+cursor))
	ackNext(t, node, older)
}

func TestTheAcksOfAConnectionThatWasTakenOverDoNotCount(t *testing.T) {
	shard := newMemNode(t, 1).shards[0]
	ack := func(o changelog.Opened) (saved uint64) {
		shard.Update(func(u changelog.Update, cs *changelog.Consumers) {
			cs.Ack(u, changelog.Acked{Name: "c", Connection: o.Connection, Position: changelog.Position{Log: u.Header.Changes.Head}})
		})
		acks, err := changelog.Acks(shard.View)
		require.NoError(t, err)
		return acks[1].Position.Log
	}
	older, err := shard.Open(changelog.Opening{Name: "c", Sole: true})
	require.NoError(t, err)
	newer, err := shard.Open(changelog.Opening{Name: "c", Sole: true})
	require.NoError(t, err)
	saved := ack(newer)
	require.Equal(t, saved, ack(older))
	require.Greater(t, ack(newer), saved)
}
