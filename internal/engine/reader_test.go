package engine

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergeFirstAgreesWithSorting(t *testing.T) {
	for seed := range uint64(500) {
		rng := rand.New(rand.NewPCG(seed, 0))
		runs := make([][]int, rng.IntN(9))
		for i := range runs {
			for range rng.IntN(8) {
				runs[i] = append(runs[i], rng.IntN(30))
			}
			slices.Sort(runs[i])
		}
		want, limit := slices.Sorted(slices.Values(slices.Concat(runs...))), 1+rng.IntN(40)
		require.Equal(t, want[:min(len(want), limit)], mergeFirst(runs, limit, cmp.Compare[int]), "seed %d", seed)
	}
}
