package feed

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
)

func TestAnAckThatCoversNewChangesIsSavedAtOnceHoweverManyAreIdle(t *testing.T) {
	node := newMemNode(t, 1)
	sh, shard := &shared{node: node}, node.shards[0]
	var subs []*Subscription
	for i := range 2 * idleAcks {
		sub := &Subscription{name: strconv.Itoa(i), acks: acks{shards: make([]shardAcks, 1)}}
		opened, err := shard.Open(changelog.Opening{Name: sub.name})
		require.NoError(t, err)
		sub.acks.opened(0, changelog.Position{}, opened)
		subs = append(subs, sub)
	}
	// ackAll acks a new commit that only the last was sent, and returns whose acks were saved.
	ackAll := func() (saved []int) {
		node.write(rand.New(rand.NewPCG(1, 2)), app.Commit, didOf(0), 1)
		end := changelog.Position{Log: shard.State(didOf(0)).InLog.Last}
		subs[len(subs)-1].acks.sent(0, end)
		for _, sub := range subs {
			sub.Ack(Cursor{end})
		}
		sh.save(t.Context(), ackTimeout, 0, subs...)
		acks, err := changelog.Acks(shard.View)
		require.NoError(t, err)
		for i := range subs {
			if acks[uint32(i+1)].Position.Log == end.Log {
				saved = append(saved, i)
			}
		}
		return saved
	}
	require.Len(t, ackAll(), len(subs), "a first ack is never idle")
	saved := ackAll()
	require.Len(t, saved, idleAcks+1)
	require.Contains(t, saved, len(subs)-1)
}
