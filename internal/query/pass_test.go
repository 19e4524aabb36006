package query

import (
	"slices"
	"testing"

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
