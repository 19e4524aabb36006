package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADeadDomainIsRarelyAskedForAnExportUntilItsListingAnswers(t *testing.T) {
	h, now, asked := New(0, false), time.Second, 0
	h.OthersDown = 20_000
	for ; now < 24*time.Hour; now += h.DownFor(now, Repo) {
		if h.Ready(now, Repo, false) <= now {
			h.Observe(now, Report{Ticket: h.Take(now, Repo), Route: Repo, Outcome: Failed})
			asked++
		}
		require.Less(t, h.DownFor(now, Repo), 6*time.Minute, "its repos must not sleep through its return")
		require.True(t, now > 6*time.Minute || asked <= 3)
	}
	require.Less(t, asked, 32)
	h.Observe(now, Report{Ticket: h.Take(now, Listing), Route: Listing, Outcome: Succeeded})
	require.Zero(t, h.DownFor(now, Repo))
}
