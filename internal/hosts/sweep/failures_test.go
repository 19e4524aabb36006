package sweep

import (
	"errors"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func parked(string) (string, error) { return "", errors.New("host's reply is not JSON") }

func (r *rig) requestsIn(d time.Duration) (n int) {
	r.with(func() { r.requests = 0 })
	time.Sleep(d)
	r.with(func() { n = r.requests })
	return n
}

func TestADomainThatNeverAnsweredIsAskedEverMoreRarely(t *testing.T) {
	withRig(t, 1, 10, 50, func(t *testing.T, r *rig) {
		r.with(func() { r.twist = parked })
		time.Sleep(time.Hour)
		assert.LessOrEqual(t, r.requestsIn(time.Hour), 4)
		r.failOver(t)
		assert.LessOrEqual(t, r.requestsIn(2*time.Hour), 5, "a new owner knows of it")

		r.with(func() { r.twist, r.committed = nil, true })
		r.until(t, 5*time.Second, func() bool { return r.passes > 0 })
	})
}

func TestAHostThatWasListedIsFoundAgainWithinFiveMinutes(t *testing.T) {
	withRig(t, 1, 10, 50, func(t *testing.T, r *rig) {
		r.until(t, time.Minute, func() bool { return r.passes > 0 })
		r.with(func() { r.twist = parked })
		time.Sleep(time.Hour)
		assert.LessOrEqual(t, r.requestsIn(time.Hour), 16)
		r.with(func() { r.twist, r.passes = nil, 0 })
		r.until(t, 5*time.Minute, func() bool { return r.passes > 0 })
	})
}

// goroutinesInBubbles stops the world to count. runtime.NumGoroutine also counts one that has just ended, and finalizers.
func goroutinesInBubbles() int {
	stacks := make([]byte, 16<<20)
	return strings.Count(string(stacks[:runtime.Stack(stacks, true)]), "synctest bubble")
}

func TestDeadHostsAreOnlyTimers(t *testing.T) {
	withRig(t, 1, 1, 1e6, func(t *testing.T, r *rig) {
		r.with(func() { r.twist, r.latency = parked, 0 })
		synctest.Wait() // The rig starts goroutines of its own.
		idle, hosts := goroutinesInBubbles(), make([]*Host, 1000)
		require.Positive(t, idle)
		for i := range hosts {
			hosts[i] = r.host.node.Host(r.host.owner, strconv.Itoa(i), Saved{Shards: []int{0}})
		}
		time.Sleep(10 * time.Minute)
		for _, h := range hosts {
			h.Unsaved(time.Now())
			h.Force(false)
		}
		assert.Less(t, r.requestsIn(time.Hour), 10*len(hosts))
		for _, h := range hosts {
			_, changed := h.Unsaved(time.Now())
			require.False(t, changed)
		}
		synctest.Wait()
		require.LessOrEqual(t, goroutinesInBubbles(), idle)
		r.with(func() { assert.Zero(t, r.calls) })
	})
}
