package hosts

import (
	"io"
	"net/http"
	"sync/atomic"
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

func TestAListOfHostsThatHasOnlyFailedIsUnfinished(t *testing.T) {
	t.Parallel()
	var up atomic.Bool
	relay := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if !up.Load() && r.URL.Path == "/xrpc/com.atproto.sync.listHosts" {
			w.WriteHeader(http.StatusInternalServerError)
		}
		_, _ = io.WriteString(w, `{"hosts":[],"repos":[]}`) // The client may have gone.
	})
	s := startCluster(t, 1, Config{AllowNet: loopback, Relays: []string{relay}, Discover: true}).nodes[0]
	require.Eventually(t, func() bool { return s.Relay(relay).HostsTried }, patience, 10*time.Millisecond)
	listing, err := s.Listing(t.Context())
	require.NoError(t, err)
	require.True(t, listing)
	up.Store(true)
	require.Eventually(t, func() bool { listing, err := s.Listing(t.Context()); return err == nil && !listing }, patience, 10*time.Millisecond)
}
