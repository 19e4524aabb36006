package shard

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/hosts/sweep"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// A review that missed a load which was still in the log would clear the debt for it.
func TestAScanIsPacedAndSeesWhatIsStillInTheLog(t *testing.T) {
	const repos, statesPerSecond = 4 * 256, 100_000
	withNamedHost(t, repos, func(t *testing.T, l *Leader, _ func() *sync.Map) {
		_, err := l.call(verifytest.DID(repos), func(r *repo) { r.Vouched(l.world()) })
		require.NoError(t, err)
		seen, began := map[string]bool{}, time.Time{}
		done, err := l.visits.Scan("", func(did string, _ *actor.State) {
			if seen[did] = true; began.IsZero() {
				began = time.Now()
				s, err := l.view.State(verifytest.DID(repos))
				require.NoError(t, err)
				require.NotZero(t, s.ID)
			}
		}, func() (bool, error) { return true, nil })
		require.NoError(t, err)
		require.True(t, done)
		require.Len(t, seen, repos+1)
		require.GreaterOrEqual(t, time.Since(began), repos*time.Second/statesPerSecond)
	})
}

func TestANewLeaderSearchesNoSoonerThanTheLastHadPlanned(t *testing.T) {
	withNamedHost(t, 1, func(t *testing.T, l *Leader, _ func() *sync.Map) {
		l.log.Locked(func(h *store.Header) { h.LastRepo = 360_000 })
		time.Sleep(time.Minute) // Its own search has begun a rest of two hours.
		l.log.Locked(func(h *store.Header) { h.SearchAt = h.SearchAt.Add(-time.Hour) })
		require.NoError(t, l.ListingEnded(t.Context(), namedHost, sweep.End{}))
		go func() { _ = l.search.Run() }() // As a new leader does, an hour on.
		time.Sleep(58 * time.Minute)
		require.False(t, probed(t, l))
		time.Sleep(2 * time.Minute)
		require.True(t, probed(t, l))
	})
}
