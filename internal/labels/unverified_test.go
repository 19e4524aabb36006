package labels_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/query"
)

// marks returns the reasons that a read of an account's labels is given.
func (w *world) marks(account int) string {
	ctx := query.NotingGaps(w.t.Context())
	_, err := w.nodes[0].Labels(ctx, []string{did(account)})
	require.NoError(w.t, err)
	return query.GapsOf(ctx).String()
}

func TestLabelsUnderAKeyThatNobodyKnowsMarkAnswers(t *testing.T) {
	inAWorld(t, 1, func(t *testing.T, w *world) {
		w.SetDown(true)
		w.Send(label{URI: did(0), Val: "old"})
		w.ChangeKey()()
		w.Send(label{URI: did(0), Val: "new"})
		w.SetDown(false)
		w.await(did(0) + " new")
		for range 2 {
			require.Equal(t, "labels", w.marks(0))
			require.Contains(t, w.nodes[0].Partial(), "labels")
			require.True(t, w.status("unverified").Bool())
			w.restart()
			time.Sleep(time.Minute)
		}
	})
}

func TestAChangeOfKeyThatCostsNoLabelLeavesNoMark(t *testing.T) {
	inAWorld(t, 1, func(t *testing.T, w *world) {
		w.Send(label{URI: did(0), Val: "old"})
		w.await(did(0) + " old")
		show := w.ChangeKey()
		w.Send(label{URI: did(0), Val: "early"})
		time.Sleep(time.Second)
		require.Equal(t, "labels", w.marks(0))
		show()
		w.await(did(0)+" old", did(0)+" early")
		time.Sleep(time.Minute)
		require.Empty(t, w.marks(0))
		require.NotContains(t, w.nodes[0].Partial(), "labels")
	})
}
