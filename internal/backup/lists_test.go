package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/orders"
)

func TestOnlyAFreshListThatNamesEveryTrackVouchesForThem(t *testing.T) {
	now := time.Now()
	require.True(t, (&Kept{At: now}).HasAllTracks())
	for _, short := range []Kept{{}, {At: now.Add(-2 * time.Hour)}, {At: now, unplaced: true}, {At: now, Orders: []orders.Order{orders.TracksUnlisted}}} {
		require.False(t, short.HasAllTracks(), short)
	}
}
