package tap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
)

func TestRepeatsEndThoughEveryCopyIsAckedLate(t *testing.T) {
	const timeout, takes = 3, 4
	for _, events := range []atp.Rev{2, 3, 6} {
		r, c := newRig(t, 1), new(client)
		for rev := range events {
			r.appendRecords(app.Commit, alice, 2+rev, 1)
		}
		r.read(0, 1<<30)
		acks := map[int][]uint64{}
		var last, newest uint64
		for second := range 500 {
			r.now = r.now.Add(time.Second)
			r.queue.ack(acks[second])
			delete(acks, second)
			r.queue.sweep(r.now.Add(time.Millisecond - timeout*time.Second))
			for _, e := range r.take(c) {
				acks[second+takes], last, newest = append(acks[second+takes], e.ID), e.ID, max(newest, e.ID)
			}
		}
		require.Empty(t, acks, events)
		require.Equal(t, newest, last)
	}
}
