package sweep

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The host is the largest of the real network: 1.14M repos at 10 requests a second.
// Others on the node use up the rows that gentle listings share.
func TestUnderSteadyTrafficEveryPageIsReadWithinHalfAnHourAtATenthOfTheAllowance(t *testing.T) {
	const pages, perSecond = 1140, 10
	withRig(t, pages, 1, perSecond, func(t *testing.T, r *rig) {
		r.host.node.gentle.SetLimit(0)
		r.with(func() { r.busy = true })
		r.until(t, time.Hour, func() bool { return r.passes == 1 })
		// The first listing only finds the repos. A quick one, as after a gap, leaves the longest wait.
		r.host.Force(true)
		r.until(t, time.Hour, func() bool { return r.passes == 2 })
		r.with(func() { r.longest = 0 })
		for window := range 18 {
			r.with(func() { r.requests = 0 })
			time.Sleep(5 * time.Minute)
			r.with(func() { assert.LessOrEqual(t, r.requests, perSecond*300/10) })
			if status := r.host.Status(); window > 1 {
				assert.InEpsilon(t, steadyCycle, status.Takes, 0.1, "the status gives the time that a listing really takes")
				assert.Less(t, status.Cost, 3*time.Minute)
			}
		}
		r.with(func() {
			t.Log("longest unread:", r.longest)
			assert.GreaterOrEqual(t, r.passes, 6)
			assert.Less(t, r.longest, 30*time.Minute)
		})
	})
}

func TestAHostOfChosenReposIsListedOnlyIfThatIsCheaperThanPolls(t *testing.T) {
	withRig(t, 100, 1, 10, func(t *testing.T, r *rig) {
		r.chosen = true
		r.failOver(t)
		inAnHour := func(n int64) (requests int) {
			r.with(func() { r.known, r.requests, r.longest = n, 0, 0 })
			for range 3600 / 5 {
				time.Sleep(5 * time.Second)
				r.with(func() { r.committed = true }) // Each is followed by a quiet stream.
			}
			r.with(func() { requests = r.requests })
			return requests
		}
		require.Zero(t, inAnHour(fewChosen))
		require.Equal(t, 40, inAnHour(40), "finding out costs one round of polls")
		require.Zero(t, inAnHour(40))
		require.True(t, r.host.Status().Polled)
		require.NoError(t, r.host.Status().Err)

		for _, n := range []int64{120, 1000} {
			require.Less(t, int64(inAnHour(n)), n*int64(time.Hour/pollEvery))
			require.False(t, r.host.Status().Polled)
		}
		r.with(func() { require.Less(t, r.longest, cycle) })
	})
}

func TestNoPageWaitsHalfAnHourAfterTheFirstListing(t *testing.T) {
	withRig(t, 1140, 1, 10, func(t *testing.T, r *rig) {
		r.host.node.gentle.SetLimit(0)
		r.with(func() { r.busy = true })
		r.until(t, 2*time.Hour, func() bool { return r.passes == 4 })
		r.with(func() {
			t.Log("longest unread:", r.longest)
			assert.Less(t, r.longest, 30*time.Minute)
		})
	})
}
