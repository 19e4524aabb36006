package labels

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
)

func TestAShardThatHasMissedABatchHasItReadAgain(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer db.Close()
	v, run, other := store.View{Reader: db}, Run{"key", 1}, Run{"key", 2}
	follows := func(run Run, after, to int64) bool {
		w := v.Shard.NewWrites()
		ok, err := Apply(v, w, Batch{Labeler: "l", After: after, Place: Place{Run: run, Seq: to}}, time.Now())
		require.NoError(t, err)
		require.NoError(t, w.CommitLocally(db))
		return ok
	}
	require.False(t, follows(run, 5, 9), "an empty shard")
	require.True(t, follows(run, 0, 5))
	require.False(t, follows(run, 7, 9))
	require.False(t, follows(other, 3, 4), "it has missed the start of a new run")
	place, err := PlaceOf(v, "l")
	require.NoError(t, err)

	start := Place{Run: Run{"key", 3}}
	require.Equal(t, Place{Run: run, Seq: 5}, earliest(map[int]Place{0: place, 1: {Run: run, Seq: 9}}, start))
	require.Equal(t, start, earliest(map[int]Place{0: place, 1: {Run: other, Seq: 9}}, start))
	require.Equal(t, start, earliest(map[int]Place{0: place, 1: {}}, start))
}
