package repo

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim/wire"
)

// Subjects repeat. An update that changed nothing would be in the truth, and rightly on no feed.
func TestRecordsDifferWithinACommitAndAfterAnUpdate(t *testing.T) {
	base := (&World{Seed: 1, Sizes: []uint32{10}}).Base(0)
	for i := range int64(100) {
		now, seen := Epoch+Span+i*1_234_567, map[string]bool{}
		for op := range int64(200) {
			key := NewKey(Like, wire.NewTID(now+1+op, 0))
			created := string(base.Record(nil, key, wire.NewTID(now, 0)).Bytes)
			seen[created] = true
			for _, later := range []int64{300, 5e6} {
				require.NotEqual(t, created, string(base.Record(nil, key, wire.NewTID(now+later, 0)).Bytes))
			}
		}
		require.Len(t, seen, 200)
	}
}
