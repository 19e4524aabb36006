package pace

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAThrottledStreamIsSeenToBeLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New()
		for range 600 {
			time.Sleep(time.Second / 60)
			p.Arrived("relay", 40*time.Millisecond, time.Now())
		}
		for i := range 60 { // Six of the sixty commits a second get through.
			time.Sleep(time.Second / 6)
			p.Arrived("relay", time.Duration(i)*150*time.Millisecond, time.Now())
		}
		time.Sleep(time.Second)
		require.Greater(t, p.StreamDelays()["relay"], 5*time.Second)
		time.Sleep(delayLasts)
		require.Empty(t, p.StreamDelays())
	})
}
