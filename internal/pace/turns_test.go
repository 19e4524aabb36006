package pace

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateFramesAreCheckedOldestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, now := newTurns(1), time.Now()
		var order []time.Duration
		var all sync.WaitGroup
		finish := make(chan struct{})
		all.Go(func() { turns.take(now.Add(-lateFrame), func() { <-finish }) })
		for _, age := range []time.Duration{2, 0, 3, 1} {
			synctest.Wait()
			all.Go(func() { turns.take(now.Add(-age), func() { order = append(order, age) }) })
		}
		synctest.Wait()
		require.Empty(t, order)
		close(finish)
		all.Wait()
		require.Equal(t, []time.Duration{3, 2, 1, 0}, order)

		// With nobody late, there is no limit.
		turns.take(now, func() { turns.take(now, func() { order = nil }) })
		require.Empty(t, order)
	})
}

func TestABacklogMakesWayForReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &Pacer{turns: newTurns(8)}
		var checking atomic.Int32
		var all sync.WaitGroup
		finish := make(chan struct{})
		for range 100 {
			all.Go(func() {
				p.turns.take(time.Now().Add(-lateFrame), func() {
					checking.Add(1)
					<-finish
					checking.Add(-1)
				})
			})
		}
		settlesAt := func(want int) {
			t.Helper()
			for range 10 {
				finish <- struct{}{}
				synctest.Wait()
			}
			require.EqualValues(t, want, checking.Load())
		}
		settlesAt(5)
		p.FavourReaders(1000)
		settlesAt(3)
		time.Sleep(1000 * readerShare)
		settlesAt(5)

		for range 1000 {
			p.FavourReaders(1000)
		}
		time.Sleep(readersLinger - time.Millisecond)
		settlesAt(3)
		time.Sleep(time.Millisecond)
		settlesAt(5)
		close(finish)
		all.Wait()
	})
}
