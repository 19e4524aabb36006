package shard

import (
	"sync"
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
