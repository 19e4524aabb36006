package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// Downloads keep a far host busy, while its listing asks for one page at a time.
func TestP6TwoEqualCountsAreToldApartWhileOneIsBusy(t *testing.T) {
	for seed := range uint64(4) {
		one := limiter{limit: 5000, window: 10 * time.Second}
		w := newWorld(seed, 200*ms, map[Route]*limiter{Repo: new(one)})
		w.nodes = 3
		w.run(700 * ms)
		w.limiters[General], w.jobs[General] = new(one), 1
		w.run(5 * time.Second)
		assert.Equal(t, Repo, w.host.Bucket(Repo), "seed %d", seed)
		w.check(t, 40*time.Second, 500)
		assert.Zero(t, w.refused, "seed %d", seed)
	}
}

func TestOneCountIsNotTakenForTwoWhileItIsBusy(t *testing.T) {
	shared := &limiter{limit: 5000, window: 10 * time.Second}
	w := newWorld(1, 200*ms, map[Route]*limiter{Repo: shared, General: shared})
	w.nodes, w.jobs[General], w.hiccups = 3, 1, 300*ms
	w.check(t, time.Minute, 500)
	assert.Equal(t, General, w.host.Bucket(Repo))
	assert.Zero(t, w.refused)
}

func TestASlowReplyDoesNotEraseALaterRequestThatStatedNoCount(t *testing.T) {
	h, now := New(0, false), time.Hour
	stated := func(remaining int) Headers {
		return Headers{Limit: 10, Remaining: remaining, Window: time.Minute, Reset: 1, ResetIn: time.Minute}
	}
	h.Observe(now, Report{Ticket: h.Take(now, General), Outcome: Succeeded, Headers: stated(9)})
	slow := h.Take(now+ms, Repo)
	h.Observe(now+3*ms, Report{Ticket: h.Take(now+2*ms, General), Outcome: Answered})
	h.Observe(now+time.Second, Report{Ticket: slow, Route: Repo, Outcome: Succeeded, Headers: stated(8)})
	assert.Equal(t, 7, h.buckets[General].ledger.remaining)
}
