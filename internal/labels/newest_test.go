package labels_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNoRetractionIsOvertakenWhileAHistoryIsReadAgain(t *testing.T) {
	inAWorld(t, 1, func(t *testing.T, w *world) {
		const steps = 200
		w.Send(label{URI: did(0), Val: "a"})
		w.sendMany("old", 30)
		w.Send(label{URI: did(1), Val: "v0"})
		w.awaitLoaded(func() {})
		w.order("erase", 0)
		require.Eventually(t, func() bool {
			return bytes.Contains(w.must("/v1/repos/"+did(0)+"/erasure", ""), []byte(`"done":true`))
		}, time.Hour, time.Second)
		w.Behave(habits{Delay: func(seq int) time.Duration { return map[bool]time.Duration{true: 10 * time.Second}[seq <= 20] }})
		time.Sleep(time.Minute)
		w.order("unerase", 0)
		for i := range steps {
			w.Send(label{URI: did(1), Val: fmt.Sprint("v", i), Negated: new(true)}, label{URI: did(1), Val: fmt.Sprint("v", i+1)})
			time.Sleep(200 * time.Millisecond)
			require.Len(t, w.query(did(1)), 1)
		}
		require.Equal(t, []string{fmt.Sprint(did(1), " v", steps)}, w.query(did(1)))
	})
}

// The history stalls at its first frame, so each follower begins it anew.
func TestNoRetractionIsOvertakenWhenAnotherFollowerTakesOver(t *testing.T) {
	for _, away := range []time.Duration{0, time.Hour} {
		inAWorld(t, 1, func(t *testing.T, w *world) {
			w.Send(label{URI: did(0), Val: "a"})
			w.Send(label{URI: did(1), Val: "old"})
			w.awaitLoaded(func() {})
			w.order("erase", 0)
			require.Eventually(t, func() bool {
				return bytes.Contains(w.must("/v1/repos/"+did(0)+"/erasure", ""), []byte(`"done":true`))
			}, time.Hour, time.Second)
			w.Behave(habits{Delay: func(seq int) time.Duration { return map[bool]time.Duration{true: 10 * time.Minute}[seq == 1] }})
			w.order("unerase", 0)
			time.Sleep(30 * time.Second)
			w.cutPower(0)
			w.Send(label{URI: did(1), Val: "old", Negated: new(true)})
			time.Sleep(away)
			w.start(0, nil)
			time.Sleep(10 * time.Second)
			w.Send(label{URI: did(1), Val: "new"})
			time.Sleep(time.Second)
			require.Equal(t, []string{did(1) + " new"}, w.query(did(1)))
		})
	}
}
