package permit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/hosts/priority"
)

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
