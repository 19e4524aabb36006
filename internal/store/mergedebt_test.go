package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMergesArePutOffOnABoundedDebt(t *testing.T) {
	var d mergeDebt
	putOffIn := func(length time.Duration, scarce bool, p planner) (total time.Duration) {
		for range length / planEvery {
			if d.step(scarce, []*candidate{{}, {planner: p}}) {
				total += planEvery
			}
		}
		return total
	}
	with := func(layers int) planner { return planner{layers: make([]Layer, layers)} }
	require.Zero(t, putOffIn(time.Hour, false, with(1)))
	require.Zero(t, putOffIn(time.Hour, true, planner{pressed: true}))
	require.Equal(t, mostOwedTime, putOffIn(time.Hour, true, with(strainedLayers)), "nothing is earned until merges have caught up")
	require.InDelta(t, time.Hour/(earnSlower+1), putOffIn(time.Hour, true, with(1)), float64(time.Minute))

	putOffIn(time.Hour, false, with(1))
	require.Equal(t, time.Second, putOffIn(time.Second, true, with(mostOwedLayers-1)))
	require.Zero(t, putOffIn(time.Second, true, with(mostOwedLayers)))
	require.Zero(t, putOffIn(time.Minute, true, with(1)))
}
