package clock

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func dated(offset time.Duration) http.Header {
	return http.Header{"Date": {time.Now().Add(offset).UTC().Format(http.TimeFormat)}}
}

func TestTheDateIsPutForwardOnlyIfEveryWitnessAgrees(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wrong := -10 * time.Minute
		c := Wall{Machine: func() time.Time { return time.Now().Add(wrong) }}
		check := func(skew, now time.Duration) {
			t.Helper()
			require.Equal(t, []time.Duration{skew, now}, []time.Duration{c.Skew(), time.Until(c.Now())})
		}
		c.Observe("directory", http.Header{"Date": {"soon"}})
		check(0, wrong)

		cached := dated(-time.Hour)
		cached.Set("Age", "3600")
		c.Observe("directory", cached)
		c.Observe("relay", dated(24*time.Hour))
		time.Sleep(time.Hour)
		check(wrong, 0)

		wrong = time.Hour
		check(0, wrong)
		time.Sleep(forgetAfter)
		c.Observe("directory", dated(0))
		check(wrong, wrong)
		wrong = 0
		check(0, 0)
	})
}

func TestAFineDateIsTheMachinesUnlessThatIsWrong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var wall Wall
		heard := func(date time.Time) { wall.Observe("relay", http.Header{"Date": {date.UTC().Format(http.TimeFormat)}}) }
		time.Sleep(900 * time.Millisecond)
		heard(time.Now())
		require.Equal(t, 900*time.Millisecond, time.Since(wall.Agreed()))
		require.Zero(t, time.Since(wall.Fine()))
		heard(time.Now().Add(-time.Hour))
		require.Equal(t, wall.Agreed(), wall.Fine())
	})
}
