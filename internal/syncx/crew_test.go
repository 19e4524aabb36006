package syncx

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// The bubble fails if a goroutine is left at its end.
func TestACrewRunsAllAtOnceAndKeepsGoroutinesOnlyWhileItIsAtWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c Crew
		var done atomic.Int32
		start := func(n int, lasts time.Duration) {
			for range n {
				c.Go(func() {
					time.Sleep(lasts)
					done.Add(1)
				})
			}
		}
		spareAfter := func(d time.Duration) int {
			time.Sleep(d)
			synctest.Wait()
			c.mu.Lock()
			defer c.mu.Unlock()
			return len(c.spare)
		}
		start(10, time.Hour)
		start(100, time.Second)
		assert.Equal(t, 10, spareAfter(time.Second))
		assert.EqualValues(t, 100, done.Load())
		start(4, time.Minute)
		assert.Equal(t, 6, spareAfter(0))
		assert.Zero(t, spareAfter(time.Hour))
		assert.EqualValues(t, 114, done.Load())
	})
}
