package labels_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLabelsLoadSoonAfterTheirListingIsBack(t *testing.T) {
	for _, outage := range []time.Duration{135 * time.Second, 10 * time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			inAWorld(t, 1, func(t *testing.T, w *world) {
				w.cutPower(0)
				want := w.sendMany("old", 40)
				w.Behave(habits{ListFails: true, Oldest: 39})
				w.start(0, nil)
				time.Sleep(outage)
				require.False(t, w.status("loaded").Bool())
				w.Behave(habits{Lists: true, Oldest: 39})
				require.Eventually(t, func() bool { return w.status("loaded").Bool() }, 90*time.Second, time.Second)
				require.ElementsMatch(t, want, w.query("*"))
			})
		})
	}
}
