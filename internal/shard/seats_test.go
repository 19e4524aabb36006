package shard

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestABacklogGivesWayOnlyWhileReadersAsk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &Pacer{seats: newSeats(8)}
		seated := func() (n int) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			for ; n < 100; n++ {
				leave, err := p.seats.take(ctx)
				if err != nil {
					break
				}
				defer leave()
			}
			return n
		}
		require.Equal(t, 100, seated())
		p.FavourReaders()
		require.Equal(t, 5, seated())
		require.Equal(t, 5, seated())
		time.Sleep(readersLinger)
		require.Equal(t, 100, seated())
	})
}
