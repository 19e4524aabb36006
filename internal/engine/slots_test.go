package engine

import (
	"context"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/shard"
)

// One event without an ack keeps the saved position still, while a whole backfill goes out.
func TestNewIDsPassThoseThatWereGivenFarBeyondTheLastAck(t *testing.T) {
	w := newWorld(t, small(69, 2), quiet, oneShard)
	w.converge()
	var used uint64
	useMany := func() {
		t.Helper()
		opened, err := w.node.OpenConsumer(t.Context(), 0, changelog.Opening{Name: "tap", Numbered: true})
		require.NoError(t, err)
		wish := changelog.Wish{Name: "tap", Connection: opened.Connection, Shift: opened.Consumer.SlotShift, Acked: opened.From.Slot}
		require.GreaterOrEqual(t, wish.Acked+wish.Shift, used, "ids are given again")
		used = wish.Acked + wish.Shift + 300_000_000
		permitted, err := w.node.AwaitSlots(t.Context(), 0, wish, used)
		require.NoError(t, err)
		require.GreaterOrEqual(t, permitted, used)
	}
	useMany()
	require.NoError(t, w.node.withLeader(t.Context(), 0, func(ctx context.Context, l *shard.Leader) error {
		return l.Retention.UpdateConsumers(ctx, func(u changelog.Update, cs *changelog.Consumers) error {
			cs.Renumber(u, math.MaxUint64) // as an erasure does
			return nil
		})
	}))
	useMany()
	require.NoError(t, w.node.DropConsumer(t.Context(), "tap"))
	useMany()
}
