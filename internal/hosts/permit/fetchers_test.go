package permit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/hosts/budget"
	"github.com/larkfeed/atmirror/internal/hosts/priority"
)

func TestManyNodesShareTheDownloadsOfAHostWithNoRealLimit(t *testing.T) {
	withRig(t, 100_000_000, func(t *testing.T, r *rig) {
		r.demand(0, "h", priority.Backfill)
		r.measure(2 * time.Second)
		r.leader.mu.Lock()
		defer r.leader.mu.Unlock()
		a, nodes := r.leader.accounts["h"], 0
		clear(a.fetchers)
		for node := range uint64(10 * mostAmple) {
			nodes = a.fetching(0, &demand{route: budget.Repo, peer: &peer{node: node}})
		}
		require.Equal(t, 10, nodes)
	})
}

// It would otherwise be listed at full speed throughout its load.
func TestAHostWithNoRealLimitCountsAsLoading(t *testing.T) {
	withRig(t, 100_000_000, func(t *testing.T, r *rig) {
		for node := range r.brokers {
			r.demand(node, "h", priority.Backfill)
		}
		r.measure(5 * time.Second)
		for range 20 {
			time.Sleep(7 * time.Millisecond)
			require.True(t, r.leader.Standings()["h"].Loading)
		}
	})
}
