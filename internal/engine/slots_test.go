package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/changelog"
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
	w.start()
	did := w.net.Repo(0).DID()
	require.NoError(t, w.node.Erase(t.Context(), []string{did}))
	w.awaitStored(did, "erased", func(s actor.State) bool { return s.ErasedAs != 0 })
	useMany()
	require.NoError(t, w.node.DropConsumer(t.Context(), "tap"))
	useMany()
}
