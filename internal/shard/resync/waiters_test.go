package resync

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFewDownloadsWaitLongForAStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w Waiters
		for range 2 {
			var waiting atomic.Int32
			ctx, cancel := context.WithCancel(t.Context())
			for range 300 {
				waiting.Add(1)
				go func() {
					defer waiting.Add(-1)
					w.await(ctx, func() bool { return true })
				}()
			}
			time.Sleep(2 * time.Second)
			require.EqualValues(t, 300, waiting.Load())
			time.Sleep(time.Minute)
			require.EqualValues(t, maxWaiters, waiting.Load())
			cancel()
			synctest.Wait()
			require.Zero(t, waiting.Load())
		}
	})
}
