package query

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memory"
)

// The node has nothing but its queue, so a read that went any further would panic.
func TestAFullNodeRefusesBeforeItReservesOrAsks(t *testing.T) {
	full := newCrowd(t).turns
	full.cost, full.waiting = time.Second, leastWaiting
	full.queue.PushBack(new(waiter))
	ctx, reader := ForRequest(t.Context()), (&Service{turns: full, cfg: Config{Apps: []AppRef{{Name: "app"}}}}).Reader("app")
	_, err := reader.Sum(ctx, [][]byte{{1}})
	require.ErrorIs(t, err, ErrOverloaded)
	_, err = reader.Scan(ctx, Range{})
	require.ErrorIs(t, err, ErrOverloaded)
	_, err = sizedMethod[none, none]{turns: full, effort: costly}.Call(ctx, 0, none{})
	require.ErrorIs(t, err, ErrOverloaded)
}

// The node has timed no request yet, and can serve 50 a second of the 2,000 that come.
func TestAFloodOfLongRequestsIsShedFromItsStart(t *testing.T) {
	for _, barrier := range []time.Duration{0, 5 * time.Millisecond, 70 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			c := newCrowd(t)
			c.barrier = barrier
			for range 10_000 {
				c.running.Go(func() {
					ctx, began := ForRequest(t.Context()), time.Now()
					reads := 0
					for reads < 4 && c.read(ctx, 10*time.Millisecond) == nil {
						reads++
					}
					c.tally.Lock()
					defer c.tally.Unlock()
					c.answered, c.slowest = c.answered+reads/4, max(c.slowest, time.Since(began))
					if reads == 0 {
						c.refused++
					}
				})
				time.Sleep(500 * time.Microsecond)
			}
			c.running.Wait()
			t.Log(c.answered, c.slowest)
			require.Equal(t, 10_000, c.answered+c.refused, "work was done in vain")
			require.Greater(t, c.answered, 240)
			require.Less(t, c.slowest, 1500*time.Millisecond)
			require.Zero(t, c.waiting)
		})
	}
}

func TestNobodyIsRefusedForWaitingOnAnElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(t)
		c.barrier = 3 * time.Second
		c.arrive(1000, 2*time.Millisecond)
		c.running.Wait()
		require.Zero(t, c.refused)
	})
}

func TestStrangersGetNoOtherClientRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(t)
		var refused atomic.Int32
		for i := range 4000 {
			c.running.Go(func() {
				if i%100 == 0 {
					c.request()
				} else if c.read(ForRequest(memory.WithClaim(t.Context(), memory.Clients.OpenForStranger())), 40*time.Millisecond) != nil {
					refused.Add(1)
				}
			})
			time.Sleep(500 * time.Microsecond)
		}
		c.running.Wait()
		require.Equal(t, 40, c.answered)
		require.Greater(t, int(refused.Load()), 3000)
	})
}

func TestRequestsThatWorkOutsideTheirTurnsAreBoundedWhileTheCoresAreFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busy := 0
		turns := &turns{size: 1, coresInUse: func() int { return busy }}
		begin := func(ctx context.Context) error {
			ctx = ForRequest(ctx)
			done, err := turns.admit(ctx)
			if err != nil {
				return err
			}
			defer done()
			began, err := turns.take(ctx, false)
			turns.give(began)
			return err
		}
		ctx, end := context.WithCancel(t.Context())
		for range mostUnfinishedPerTurn + 1 {
			require.NoError(t, begin(ctx), "with idle cores they wait for something else")
		}
		busy = 10
		require.ErrorIs(t, begin(ctx), ErrOverloaded)
		end()
		synctest.Wait()
		require.NoError(t, begin(t.Context()))
	})
}
