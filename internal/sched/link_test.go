package sched

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAThrottledStreamIsSeenToBeLate(t *testing.T) {
	onNode(t, false, func(n *node) {
		for range 600 {
			time.Sleep(time.Second / 60)
			n.Arrived("relay", 40*time.Millisecond, true)
		}
		for i := range 60 { // Six of the sixty commits a second get through.
			time.Sleep(time.Second / 6)
			n.Arrived("relay", time.Duration(i)*150*time.Millisecond, true)
		}
		time.Sleep(time.Second)
		require.Greater(n.t, n.StreamDelays()["relay"], 5*time.Second)
		time.Sleep(delayLasts)
		require.Empty(n.t, n.StreamDelays())
	})
}

func TestLoadsYieldToALateStreamButNotToWrongClocks(t *testing.T) {
	const ms = time.Millisecond
	onNode(t, false, func(n *node) {
		// slowed returns the part of the time in which loads were held to their floor.
		slowed := func(d, late time.Duration) (part float64) {
			for i := range d / ms {
				time.Sleep(ms)
				n.Arrived("a busier relay, on time", 0, true)
				n.Arrived("a busier relay, on time", 0, true)
				// Our clock is an hour fast, and a fifth of the hosts' are far off.
				n.Arrived("relay", time.Hour+late+[]time.Duration{0, 5 * ms, 20 * ms, 40 * ms, (i%3 - 1) * 24 * time.Hour}[i%5], true)
				if float64(n.link.buckets[Load].limiter.Limit()) <= linkFloors[Load] {
					part += float64(ms) / float64(d)
				}
			}
			return part
		}
		require.Zero(n.t, slowed(5*time.Second, 0))
		require.Greater(n.t, slowed(20*time.Second, time.Second), 0.94)
		require.Less(n.t, slowed(20*time.Second, 0), 0.03)
		slowed(time.Second, time.Second)
		time.Sleep(time.Second)
		require.False(n.t, n.link.sources["relay"].late(time.Now()), "a quiet stream is not late")
	})
}
