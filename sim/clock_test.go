package sim

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARelaysClockFollowsTheJudgesForHours(t *testing.T) {
	for _, pace := range []float64{0.9999, 1.0001} { // 1.4 s either way in four hours
		synctest.Test(t, func(t *testing.T) {
			var c clock
			began := time.Now()
			judge := func() time.Time { return began.Add(time.Hour + time.Duration(pace*float64(time.Since(began)))) }
			for i := 0; time.Since(began) < 4*time.Hour; i++ {
				told := judge()
				time.Sleep(time.Millisecond + time.Duration(i%10)*20*time.Millisecond) // most readings are held up
				c.hear(told)
				time.Sleep(remotePoll)
				require.WithinDuration(t, judge(), c.now(), 3*time.Millisecond)
			}
		})
	}
}
