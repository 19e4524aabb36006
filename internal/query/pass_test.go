package query

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// In each step every pass goes on to its next cold shard, and warms it.
func TestPassesShareTheWorkOfColdShards(t *testing.T) {
	const passes, shards = 6, 64
	for first := range uint64(100) {
		var orders [passes][]int
		for i := range orders {
			orders[i] = visitingOrder(first+uint64(i), shards)
		}
		warm, steps := map[int]bool{}, 0
		for ; len(warm) < shards; steps++ {
			var warming [passes]int
			for i, order := range orders {
				warming[i] = order[slices.IndexFunc(order, func(s int) bool { return !warm[s] })]
			}
			for _, s := range warming {
				warm[s] = true
			}
		}
		require.LessOrEqual(t, steps, shards/4)
	}
}

func TestALongWalkLetsAShortReadGoFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &Service{turns: &turns{size: 1, coresInUse: func() int { return 2 }}}
		p := &pass{q: q, ctx: t.Context()}
		require.True(t, p.awaitTurn(false, nil))
		var waited time.Duration
		go func() {
			asked := time.Now()
			began, _ := q.turns.take(t.Context(), false)
			waited = time.Since(asked)
			q.turns.give(began)
		}()
		for range 3 * turnLasts / time.Millisecond {
			time.Sleep(time.Millisecond)
			inTheWay, err := p.giveWay(1)
			require.NoError(t, err)
			require.False(t, inTheWay)
		}
		require.Equal(t, turnLasts, waited)
		go func() {
			began, _ := q.turns.take(t.Context(), false)
			q.turns.give(began)
		}()
		synctest.Wait()
		inTheWay, _ := p.giveWay(1 << 50)
		require.True(t, inTheWay)
		p.endTurn()
		time.Sleep(time.Second)
		synctest.Wait()
		require.Zero(t, q.turns.held)
	})
}
