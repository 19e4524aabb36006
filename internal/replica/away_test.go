package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestANodeIsAwayAfterTenSecondsHoweverSlowTheTicks(t *testing.T) {
	for _, tick := range []time.Duration{DefaultTick, 10 * DefaultTick} {
		synctest.Test(t, func(t *testing.T) {
			p, began := (&Host{cfg: Config{Tick: DefaultTick}}).peer(2), time.Now()
			for silence := int64(1); !p.away.Load(); silence++ {
				time.Sleep(tick)
				p.noteSilence(silence)
			}
			require.Equal(t, 10*time.Second, time.Since(began))
			p.noteSilence(0)
			require.False(t, p.away.Load())
		})
	}
}
