package memory

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStrangersWhoStayLeaveRoomForAKnownClientsLargeAnswer(t *testing.T) {
	p := NewPool(64 << 20)
	for _, rank := range []Rank{Stranger, Modest} {
		require.NoError(t, p.OpenFor(rank).MayStay())
		for c := p.OpenFor(rank); c.MayStay() == nil; c = p.OpenFor(rank) {
			require.NoError(t, c.Take(t.Context(), 64<<10))
		}
	}
	require.NoError(t, p.Open().Take(t.Context(), 3<<20))
}
