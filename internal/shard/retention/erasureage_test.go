package retention

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
)

func TestNoWrongClockAgesAnErasure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const off = 25 * time.Hour
		var ages erasureAges
		now, ahead := changelog.PositionAt(time.Now()), changelog.PositionAt(time.Now().Add(off))
		require.Zero(t, ages.of("a", now, time.Time{}), "nobody has given the date")
		require.Zero(t, ages.of("a", now, time.Now()))
		require.Zero(t, ages.of("b", ahead, time.Now()))
		time.Sleep(time.Hour)
		require.Equal(t, time.Hour, ages.of("a", now, time.Now().Add(off)))
		require.Equal(t, time.Hour, ages.of("a", now, time.Now().Add(-off)))
		require.Equal(t, time.Hour, ages.of("b", ahead, time.Now()))
		require.Equal(t, time.Hour, new(erasureAges).of("a", now, time.Now()), "a new leader goes by the date")
	})
}
