package scrub

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRootsAreCheckedDailyUnlessThatTakesLong(t *testing.T) {
	const day = 24 * time.Hour
	for took, want := range map[time.Duration]time.Duration{0: day, 3 * time.Hour: day, 6 * time.Hour: 2 * day, 3 * day: 7 * day} {
		require.Equal(t, want, rootsEvery(day, took), took)
	}
}
