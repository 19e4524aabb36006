package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// Thousands of requests leave as a window opens, and all meet the same stall.
func TestP6ABurstThatIsHeldUpDoesNotPassForALongerPath(t *testing.T) {
	l := &limiter{limit: 20_000, window: 10 * time.Second}
	w := newWorld(1, 200*ms, map[Route]*limiter{Repo: l})
	w.jobs[Repo] = 3072
	w.run(25 * time.Second)
	w.run(l.end - w.now - 20*ms)
	w.thaws = l.end + 300*ms
	w.check(t, 20*time.Second, 2000)
	assert.Zero(t, w.refused)
}

func TestAPathThatHasGotLongerIsNotTakenForLatenessForGood(t *testing.T) {
	w := newWorld(1, 40*ms, map[Route]*limiter{Repo: {limit: 200, window: time.Second}})
	w.run(10 * time.Second)
	w.latency = 200 * ms
	w.run(3 * time.Minute)
	w.check(t, time.Minute, 200)
}
