package feed

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
)

// commitAll gives each repo one commit.
func (n *memNode) commitAll(dids []string) {
	r := rand.New(rand.NewPCG(3, 4))
	for _, did := range dids {
		n.write(r, app.Commit, did, 1)
	}
}

// ack returns once every shard has saved the cursor.
func (n *memNode) ack(t *testing.T, conn *websocket.Conn, cursor string) {
	t.Helper()
	places, err := NewService(n).Scope("c", Part{}).ParseCursor(cursor)
	require.NoError(t, err)
	require.NoError(t, conn.WriteJSON(map[string]string{"ack": cursor}))
	for i, shard := range n.shards {
		require.Eventually(t, func() bool {
			acks, _ := changelog.Acks(shard.View)
			return !places[i].After(acks[1].Position)
		}, time.Minute, time.Millisecond)
	}
}

// requireCommits reads as far as a last commit of each repo, and checks how many came of each before that.
func (n *memNode) requireCommits(t *testing.T, conn *websocket.Conn, dids []string, want map[string]int) {
	t.Helper()
	n.commitAll(dids)
	got, left := map[string]int{}, len(dids)
	until(t, conn, func(m wireMessage) bool {
		require.Empty(t, m.Error, m.Message)
		for _, c := range m.Changes {
			if require.Equal(t, "commit", c.Kind); c.Rev == n.of(c.DID).State(c.DID).Rev {
				left--
			} else {
				got[c.DID]++
			}
		}
		return left == 0
	})
	require.Equal(t, want, got)
}

func once(dids []string) map[string]int {
	counts := map[string]int{}
	for _, did := range dids {
		counts[did] = 1
	}
	return counts
}

// A connection without a cursor has a backlog in every shard, and may find one of them without a leader.
func TestGoingBackToAnyCursorBringsWhatFollowedIt(t *testing.T) {
	t.Parallel()
	for name, down := range map[string]bool{"all shards are up": false, "a shard is down": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, node := rand.New(rand.NewPCG(1, 2)), newMemNode(t, 8)
			dids, dial := node.load(16, 1), serve(t, node)
			conn := dial("c")
			_, cursor := hear(t, conn, len(dids))
			node.ack(t, conn, cursor)
			conn.Close()
			for _, did := range dids {
				node.write(r, app.Commit, did, 200)
			}
			up := func() {}
			if down {
				up = node.takeDown(node.ShardOf(dids[0]))
			}
			conn = dial("c")
			var cursors []string
			var followed []map[string]int
			left := once(dids)
			until(t, conn, func(m wireMessage) bool {
				for _, c := range m.Changes {
					delete(left, c.DID)
				}
				if m.Cursor != "" {
					cursors, followed = append(cursors, m.Cursor), append(followed, once(slices.DeleteFunc(slices.Clone(dids), func(did string) bool { return left[did] == 0 })))
					up()
					up = func() {}
				}
				return len(left) == 0 && m.Cursor != ""
			})
			node.ack(t, conn, cursors[len(cursors)-1])
			conn.Close()
			for i, cursor := range cursors {
				for _, did := range dids {
					if i > 0 {
						followed[i][did] += i
					}
				}
				node.requireCommits(t, dial("c?cursor="+cursor), dids, followed[i])
			}
		})
	}
}

func TestACursorThatLacksAShardLapsesOnceAnotherConnectionHasAckedThere(t *testing.T) {
	t.Parallel()
	node := newMemNode(t, 2)
	dids, dial := node.load(8, 1), serve(t, node)
	up := node.takeDown(1)
	conn := dial("c")
	early := until(t, conn, hasCursor).Cursor
	conn.Close()
	up()
	conn = dial("c")
	_, cursor := hear(t, conn, len(dids))
	node.ack(t, conn, cursor)
	require.Equal(t, "CursorLapsed", until(t, dial("c?cursor="+early), hasError).Error)

	lacking := slices.DeleteFunc(slices.Clone(dids), func(did string) bool { return node.ShardOf(did) != 1 })
	until(t, dial("c?replace=true&cursor="+early), func(m wireMessage) bool {
		require.Empty(t, m.Error, m.Message)
		for _, c := range m.Changes {
			lacking = slices.DeleteFunc(lacking, func(did string) bool { return did == c.DID && c.Kind == "replace" })
		}
		return len(lacking) == 0
	})
}

func TestANewConsumerBeginsNowInAllShardsBeforeItsFirstCursor(t *testing.T) {
	t.Parallel()
	node := newMemNode(t, 4)
	dids, dial := node.load(16, 1), serve(t, node)
	up := node.takeDown(2)
	conn, messages := dial("c?from=now"), 0
	until(t, conn, func(m wireMessage) bool {
		require.Empty(t, m.Cursor)
		messages++
		return messages == 4
	})
	up()
	cursor := until(t, conn, hasCursor).Cursor
	conn.Close()
	node.commitAll(dids)
	node.requireCommits(t, dial("c?from=now&cursor="+cursor), dids, once(dids))
}

// Its first connection ended when only some shards had it.
func TestAShardThatMissedAConsumersCreationFollowsTheOthers(t *testing.T) {
	t.Parallel()
	for _, from := range []string{"now", "ack", "start"} {
		t.Run(from, func(t *testing.T) {
			t.Parallel()
			node := newMemNode(t, 4)
			dids, dial := node.load(16, 1), serve(t, node)
			_, err := node.shards[2].Open(changelog.Opening{Name: "c", Spec: encodeSpec(Spec{Detail: changelog.Full}), FromNow: true})
			require.NoError(t, err)
			node.commitAll(dids)
			up := node.takeDown(3)
			conn := dial("c?from=" + from)
			require.Empty(t, until(t, conn, func(m wireMessage) bool { return hasError(m) || hasCursor(m) }).Message, "it waits for no shard")
			conn.Close()
			up()
			node.requireCommits(t, dial("c?from="+from), dids, once(dids))
		})
	}
}
