package labels_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/labels"
	"github.com/larkfeed/atmirror/internal/store"
)

func longSubject(i int) string {
	return fmt.Sprintf("https://%04d.example/%s", i, strings.Repeat("x", 8192))[:8192]
}

func TestAHistoryOfLongLabelsIsKept(t *testing.T) {
	inAWorld(t, 1, func(t *testing.T, w *world) {
		for frame := range 20 {
			var some []label
			for i := range 100 {
				some = append(some, label{URI: longSubject(100*frame + i), Val: strings.Repeat("v", 128)})
			}
			w.Send(some...)
		}
		time.Sleep(time.Minute)
		require.Len(t, w.query("https://000*"), 10)
		require.Len(t, w.query("https://199*"), 10)
	})
}

// A node of an earlier release bounds its batches only by their count.
func TestALargeBatchIsWrittenInPartsAndThePlaceMovesLast(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer db.Close()
	v, batch := store.View{Reader: db}, labels.Batch{Labeler: "l", Place: labels.Place{Seq: 1000, HeardAt: 1}}
	for i := range 1000 {
		batch.Labels = append(batch.Labels, labels.Received{Label: labels.Label{URI: longSubject(i)}, Seq: int64(i + 1)})
	}
	var written []labels.Received
	var place labels.Place
	for _, part := range batch.Parts() {
		require.Zero(t, place)
		w := v.Shard.NewWrites()
		follows, err := labels.Apply(v, w, part, time.Now())
		require.NoError(t, err)
		require.True(t, follows)
		require.Less(t, w.Len(), 4<<20)
		require.NoError(t, w.CommitLocally(db))
		written = append(written, part.Labels...)
		place, err = labels.PlaceOf(v, "l")
		require.NoError(t, err)
	}
	require.Equal(t, batch.Place, place)
	require.Equal(t, batch.Labels, written)
}
