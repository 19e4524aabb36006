package feed

import (
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// trim keeps only what is held in a shard at a time, and returns the position of that.
func (n *memNode) trim(t *testing.T, shard int, now time.Time) (held uint64) {
	n.shards[shard].Update(func(u changelog.Update, cs *changelog.Consumers) {
		var err error
		held = cs.Held(now)
		u.Header.Changes, err = changelog.Trim(n.shards[shard].View, u.Writes, u.Header.Changes, changelog.Retention{Held: held}, now)
		require.NoError(t, err)
	})
	return held
}

func TestHistoryHoldsTheLogOnlyWhileItIsRead(t *testing.T) {
	t.Parallel()
	r, node := rand.New(rand.NewPCG(1, 2)), newMemNode(t, 1)
	dids := node.load(6, 2000)
	sub, err := NewService(node).Open(t.Context(), Options{Name: "c", Spec: Spec{Detail: changelog.Full}, HistoryOnly: true})
	require.NoError(t, err)
	defer sub.Close()
	reader, whole := Read(sub, passOn), 0
	for chunk, _, err := reader.Next(nil); !errors.Is(err, io.EOF); chunk, _, err = reader.Next(nil) {
		require.NoError(t, err)
		for _, item := range chunk.Value {
			if !item.More {
				whole++
			}
		}
		node.write(r, app.Commit, dids[0], 1)
		node.trim(t, 0, time.Now())
	}
	require.Equal(t, len(dids), whole)

	end := time.Now().Add(changelog.HoldFor)
	require.Zero(t, node.trim(t, 0, end), "it is held for ever")
	sub.began = sub.began.Add(-renewEvery)
	_, _, _ = reader.Next(nil)
	require.Eventually(t, func() bool { return node.trim(t, 0, end) != 0 }, testenv.Patience, time.Millisecond, "reading does not renew the hold")
}
