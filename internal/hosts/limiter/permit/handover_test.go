package permit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/hosts/limiter/budget"
	"github.com/larkfeed/atmirror/internal/hosts/priority"
)

func TestAPauseOutlastsADeskThatCouldNotSaveIt(t *testing.T) {
	withRig(t, 100, func(t *testing.T, r *rig) {
		p, err := r.brokers[1].Acquire(r.ctx, "host", budget.Repo, priority.Repair, true)
		require.NoError(t, err)
		p.Report(budget.Refused, budget.Headers{RetryAfter: time.Minute}, time.Millisecond)
		time.Sleep(time.Second)
		r.mu.Lock()
		deputy := r.leader
		r.leader = nil // So nothing is saved.
		r.mu.Unlock()
		r.elect(0, 1, 2)
		r.wg.Go(func() { r.brokers[0].HandOver(r.ctx, deputy) })
		r.demand(2, "host", priority.Repair)
		served, _ := r.measure(58 * time.Second)
		require.Zero(t, served)
		served, _ = r.measure(5 * time.Second)
		require.Positive(t, served)
	})
}
