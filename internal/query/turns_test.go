package query

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// crowd is requests of two reads each, at a node whose two turns serve 1,000 of them a second.
type crowd struct {
	t *testing.T
	*turns
	barrier time.Duration
	running sync.WaitGroup

	tally             sync.Mutex
	answered, refused int
	slowest           time.Duration
}

func newCrowd(t *testing.T) *crowd {
	return &crowd{t: t, turns: &turns{size: 2, coresInUse: func() int { return 2 }}}
}

func (c *crowd) read(ctx context.Context, lasts time.Duration) error {
	done, err := c.admit(ctx)
	if err != nil {
		return err
	}
	defer done()
	time.Sleep(c.barrier)
	began, err := c.take(ctx, false)
	if err == nil {
		time.Sleep(lasts)
		c.give(began)
	}
	return err
}

func (c *crowd) request() {
	ctx, began := ForRequest(c.t.Context()), time.Now()
	err := c.read(ctx, time.Millisecond)
	if err == nil {
		assert.NoError(c.t, c.read(ctx, time.Millisecond), "work was done in vain")
	}
	c.tally.Lock()
	defer c.tally.Unlock()
	if errors.Is(err, ErrOverloaded) {
		assert.Zero(c.t, time.Since(began))
		c.refused++
	} else {
		c.answered, c.slowest = c.answered+1, max(c.slowest, time.Since(began))
	}
}

func (c *crowd) arrive(count int, gap time.Duration) {
	c.tally.Lock()
	c.answered, c.refused, c.slowest = 0, 0, 0
	c.tally.Unlock()
	for range count {
		c.running.Go(c.request)
		time.Sleep(gap)
	}
}

func TestABurstIsServedAndALastingOverloadIsShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(t)
		c.arrive(300, 10*time.Microsecond)
		c.running.Wait()
		require.Zero(t, c.refused)

		c.arrive(10_000, 200*time.Microsecond)
		c.arrive(5000, 200*time.Microsecond)
		c.running.Wait()
		require.InDelta(t, 1050, c.answered, 50)
		require.Less(t, c.slowest, 3*steadyWait)
	})
}

func TestReadsWaitNeitherForAnothersDiskNorForALongRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timed := func(c *crowd) time.Duration {
			c.arrive(leastWaiting, 0)
			c.running.Wait()
			return c.slowest
		}
		require.InDelta(t, leastWaiting*time.Millisecond, timed(newCrowd(t)), float64(time.Millisecond)) // The last request may be alone.

		waitsForTheDisk := newCrowd(t)
		waitsForTheDisk.coresInUse = func() int { return 0 }
		require.Less(t, timed(waitsForTheDisk), leastWaiting*time.Millisecond*2/3)

		blocked := newCrowd(t)
		var long sync.WaitGroup
		defer long.Wait()
		for range blocked.size {
			long.Go(func() { assert.NoError(t, blocked.read(t.Context(), time.Minute)) })
		}
		synctest.Wait()
		gone, leave := context.WithTimeout(t.Context(), time.Millisecond)
		defer leave()
		require.ErrorIs(t, blocked.read(gone, 0), context.DeadlineExceeded)
		require.Less(t, timed(blocked), time.Second/4)
	})
}
