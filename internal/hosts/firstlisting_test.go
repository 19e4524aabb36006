package hosts

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/hosts/sweep"
)

func TestALeaderThatIsStartingTellsOfUnfinishedListings(t *testing.T) {
	stored, now := map[string]sweep.Saved{}, time.Now()
	s := &Service{cfg: Config{Seed: "https://seed.example", LocalRows: func(_ int, fn func(string, []byte)) error {
		for key, saved := range stored {
			fn(key, encodeRow(saved))
		}
		return nil
	}}}
	_, err := s.reportOn(t.Context(), 0, Query{OnlyListing: true})
	require.ErrorIs(t, err, rpc.ErrRetry, "it has no rows")

	stored = map[string]sweep.Saved{
		sweepRow + "https://new.example": {}, sweepRow + "https://partial.example": {Began: now, Partial: true}, seedRow + "https://seed.example": {},
		sweepRow + "https://done.example": {Began: now}, sweepRow + "https://dead.example": {Failing: now}, seedRow + "https://former.example": {},
	}
	sum, err := s.reportOn(t.Context(), 0, Query{OnlyListing: true})
	require.NoError(t, err)
	require.Equal(t, 3, sum.Listing)
	_, err = s.reportOn(t.Context(), 0, Query{})
	require.ErrorIs(t, err, rpc.ErrRetry, "the status needs more")
}
