package tap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
)

func TestAckedEventsDoNotComeAgainAfterARowOfErasures(t *testing.T) {
	r := newRig(t, 1)
	r.appendRecords(app.Commit, alice, 2, 1)
	for rev := range atp.Rev(50) {
		r.appendRecords(app.Commit, "did:web:other.test", 10+rev, 1)
	}
	r.appendRecords(app.Commit, alice, 3, 1)
	r.read(0, 1)
	require.Len(t, r.take(r.client), 1) // The app fails on it.
	require.Len(t, r.drain(), 50)

	var left *handled
	for _, read := range []int{0, 30, 25, 20, 15, 10, 5} {
		left = r.queue.handled(0).after(left)
		for i := range r.logs[0] {
			r.logs[0][i].Shift += 1 << 26
		}
		r.restart([]uint64{0})
		r.handled[0] = left
		r.read(0, read)
	}
	var keys []string
	for _, e := range r.drain() {
		keys = append(keys, e.Record.RKey)
	}
	require.Equal(t, []string{"2-0", "3-0"}, keys)
}
