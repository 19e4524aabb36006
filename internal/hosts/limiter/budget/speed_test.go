package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachNewOwnerIsAsPatientAsTheLast(t *testing.T) {
	h := New(0, false)
	h.Finished(time.Hour, Listing, Finish{Outcome: Succeeded, Took: 45 * time.Second, Silence: 45 * time.Second, Open: 1})
	for range 10 {
		saved := h.Save(time.Hour)
		h = New(0, false)
		h.Restore(time.Hour, saved)
		require.Equal(t, 256*time.Second, h.Terms(time.Hour, Listing, 1, false).First)
		require.Equal(t, LeastPatience, h.Terms(time.Hour, General, 1, false).First)
	}
}

func TestAHostWithNoRealLimitHasRoomForMoreExports(t *testing.T) {
	for limit, want := range map[int]int{50: usualExports, 100_000_000: usualExports * mostAmple} {
		h := New(0, false)
		h.buckets[General].ledger = ledger{limit: limit, window: time.Second}
		for range mostOpen {
			h.Finished(time.Hour, Repo, Finish{Outcome: Succeeded, Took: 10 * ms, Open: 50})
		}
		require.Equal(t, want, h.Window(time.Hour, Repo))
	}
}
