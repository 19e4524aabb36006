package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (w *world) failOver() {
	next := New(w.host.ticket+1<<32, false)
	next.Restore(w.now, w.host.Save(w.now))
	w.host = next
}

func bluesky(seed uint64, window time.Duration) *world {
	perTen := int(window.Seconds()) * 10
	w := newWorld(seed, 100*ms, map[Route]*limiter{General: {limit: perTen, window: window}, Repo: {limit: 2 * perTen, window: window}})
	w.front = &limiter{limit: perTen, window: window, bare: true}
	return w
}

func TestAHiddenCountOverAllMethodsIsFoundAndShared(t *testing.T) {
	for seed := range uint64(6) {
		window := []time.Duration{5 * time.Minute, 10 * time.Second}[seed%2]
		w := bluesky(seed, window)
		general, repo := w.limiters[General], w.limiters[Repo]
		if seed >= 2 { // The three windows are out of step.
			delete(w.limiters, Repo)
			w.run(window / 3)
			w.stalled = true
			w.run(window * time.Duration(seed) / 3)
			w.limiters[Repo], w.stalled = repo, false
		}
		w.run(3 * window)
		w.check(t, 12*max(window, time.Minute), 10)
		assert.InDelta(t, 10, w.host.Rate(General), 0.5)
		assert.Equal(t, General, w.host.Queue(Repo))

		w.stalled = true
		w.run(time.Second)
		w.failOver()
		w.stalled = false
		w.limiters = map[Route]*limiter{General: general}
		w.check(t, 4*max(window, time.Minute), 10)
	}
}

func TestAHiddenCountThatIsLiftedIsForgotten(t *testing.T) {
	w := bluesky(1, 10*time.Second)
	w.run(time.Minute)
	w.front = nil
	w.run(5 * time.Minute)
	w.check(t, time.Minute, 30)
}

func TestOneOverstatedLimitDoesNotSlowTheOtherRoute(t *testing.T) {
	for _, window := range []time.Duration{time.Second, time.Minute} {
		n := 50 * int(window.Seconds())
		w := newWorld(1, 40*ms, map[Route]*limiter{General: {limit: n, window: window}, Repo: {limit: n, window: window, advertise: 2}})
		w.run(3 * window)
		w.check(t, 10*time.Minute, 100)
	}
}

func TestOneRetryAfterLeavesNoLastingCaution(t *testing.T) {
	for name, l := range map[string]limiter{
		"stated": {limit: 500, window: 10 * time.Second},
		"bare":   {limit: 50, window: time.Second, bare: true},
	} {
		for _, after := range []time.Duration{300 * ms, 5 * time.Second, 100 * time.Second} {
			l := l
			w := newWorld(1, 40*ms, map[Route]*limiter{Repo: &l})
			w.run(after)
			w.retryAfter = 30 * time.Second
			w.run(time.Second)
			w.run(28 * time.Second)
			require.Zero(t, w.sent, "the host's pause is kept")
			w.run(5 * time.Second)
			w.run(time.Minute)
			assert.Greater(t, w.ok, 60*50*85/100, "%s, after %v", name, after)
		}
	}
	w := newWorld(1, 40*ms, map[Route]*limiter{Repo: {}})
	w.run(300 * ms)
	w.retryAfter = 30 * time.Second
	w.run(34 * time.Second)
	w.run(time.Second)
	assert.Greater(t, w.ok, 500)
}

func TestAStrayRefusalDoesNotMakeALimitOfTheNextRetryAfter(t *testing.T) {
	w := newWorld(1, 40*ms, map[Route]*limiter{Repo: {limit: 20, window: time.Second, bare: true}})
	w.run(200 * ms)
	w.retryAfter = ms
	w.run(time.Second)
	w.retryAfter = 30 * time.Second
	w.run(31 * time.Second)
	w.run(2 * time.Minute)
	assert.Greater(t, w.ok, 120*20*85/100)
}

func TestALongRetryAfterThatKeepsComingIsLearnt(t *testing.T) {
	w := newWorld(1, 40*ms, map[Route]*limiter{Repo: {limit: 300, window: 30 * time.Second, bare: true, retry: true}})
	w.run(5 * time.Minute)
	assert.InDelta(t, 10, w.host.Rate(Repo), 2)
}

func TestAccountsThatAreAlwaysRefusedOrFailDoNotSlowTheirHost(t *testing.T) {
	for name, l := range map[string]limiter{
		"stated": {limit: 500, window: 10 * time.Second},
		"long":   {limit: 15000, window: 5 * time.Minute},
		"bare":   {limit: 500, window: 10 * time.Second, bare: true},
	} {
		for _, outcome := range []Outcome{Refused, Unavailable} {
			for seed := range uint64(4) {
				l := l
				w := newWorld(seed, 40*ms, map[Route]*limiter{Repo: &l})
				w.spoilt = map[uint32]Outcome{}
				for len(w.spoilt) < 20 {
					w.spoilt[1+w.rng.Uint32N(60<<(2*seed))] = outcome
				}
				w.run(5 * time.Minute)
				assert.Greater(t, w.ok, 300*50*9/10, "%s, outcome %d, seed %d", name, outcome, seed)
				assert.False(t, w.host.Down())
			}
		}
	}
}

func TestP6CountsByAddressAddUpToOneLimit(t *testing.T) {
	for _, window := range []time.Duration{time.Second, 3 * time.Second, 10 * time.Second, 5 * time.Minute} {
		for seed := range uint64(3) {
			l := &limiter{limit: 50 * int(window.Seconds()), window: window}
			w := newWorld(seed, 40*ms, map[Route]*limiter{General: l, Repo: l})
			w.nodes, w.byAddress = 3, map[uint64]*limiter{}
			w.check(t, max(2*window, time.Minute), 50)
			w.failOver()
			w.run(2 * window)
			assert.Zero(t, w.refused)
			for i, j := 0, 0; i < len(w.arrivals); i++ {
				for w.arrivals[j] <= w.arrivals[i]-window {
					j++
				}
				require.LessOrEqual(t, i-j+1, l.limit+1, "window %v, at %v", window, w.arrivals[i])
			}
		}
	}
}

func TestOneCountForAllNodesIsNotTakenForSeveral(t *testing.T) {
	for _, window := range []time.Duration{time.Second, 10 * time.Second} {
		w := newWorld(1, 40*ms, map[Route]*limiter{Repo: {limit: 50 * int(window.Seconds()), window: window}})
		w.nodes, w.hiccups = 3, 300*ms
		w.run(5 * time.Minute)
		assert.False(t, w.host.buckets[General].byAddress)
	}
}

func TestAnAddressThatIsRefusedAloneWaitsAlone(t *testing.T) {
	for seed := range uint64(60) {
		w := newWorld(seed, 40*ms, map[Route]*limiter{Repo: {limit: 500, window: 10 * time.Second}})
		w.nodes = 3
		w.run(20 * time.Second)
		w.banned = 2
		w.run(time.Minute)
		w.check(t, 5*time.Minute, 50)
	}
}

func TestAHostThatStaysDeadIsProbedEveryFiveMinutes(t *testing.T) {
	w := newWorld(1, 40*ms, map[Route]*limiter{Repo: {}})
	w.dead = true
	w.run(40 * time.Minute)
	w.run(time.Hour)
	assert.InDelta(t, 12, w.sent, 1)
}

func TestAFirstRequestThatArrivesLateDoesNotLengthenTheGuessedWindow(t *testing.T) {
	for _, late := range []time.Duration{200 * ms, 600 * ms} {
		w := newWorld(1, 50*ms, map[Route]*limiter{Repo: {limit: 500, window: 10 * time.Second, bare: true}})
		w.thaws = w.now + late
		w.check(t, 3*time.Minute, 50)
	}
}

func TestAHostIsNotDownBecauseOnlyItsFailingAccountsAreLeft(t *testing.T) {
	h, now := New(0, false), time.Second
	ask := func(subject uint32, outcome Outcome) {
		now += time.Second
		h.Observe(now, Report{Ticket: h.Take(now, Repo), Route: Repo, Subject: subject, Outcome: outcome})
	}
	for subject := range uint32(20) {
		ask(1+subject, Unavailable)
		ask(100+subject, Succeeded)
	}
	for subject := range uint32(20) {
		ask(1+subject, Unavailable)
	}
	require.False(t, h.Down())
	for subject := range uint32(downAfter) {
		ask(100+subject, Unavailable)
	}
	require.True(t, h.Down())
}

func TestAHiddenCountIsFoundThoughTheOtherRouteIsFirstToFindItOpenAgain(t *testing.T) {
	w := bluesky(1, 10*time.Second)
	const resting = -1
	for _, step := range []struct {
		listings, exports int
		lasts             time.Duration
	}{{4, resting, 1500 * ms}, {1, 0, 500 * ms}, {resting, 0, 8300 * ms}, {1, 0, 300 * ms}, {resting, 0, 10 * time.Second}} {
		w.jobs[General], w.jobs[Repo] = step.listings, step.exports
		w.run(step.lasts)
	}
	w.run(time.Minute)
	assert.Greater(t, w.ok, 540, "the host allows 600")
}

func TestAHiddenCountIsFoundWhateverItsPhaseThoughTheOtherRouteIsIdle(t *testing.T) {
	for offset := 100 * ms; offset < 10*time.Second; offset += 300 * ms {
		w := bluesky(1, 10*time.Second)
		w.jobs[General], w.jobs[Repo] = 1, -1
		w.run(time.Second)
		w.jobs[General], w.stalled = -1, true
		w.run(offset) // The stated window of exports begins so much after the hidden one.
		w.jobs[Repo], w.stalled = 0, false
		w.run(30 * time.Second)
		w.run(time.Minute)
		assert.Greater(t, w.ok, 510, "the host allows 600; offset %v", offset)
	}
}

func TestALowLimitThatWasLearntInAnAccidentIsSoonUnlearnt(t *testing.T) {
	w := newWorld(1, 100*ms, map[Route]*limiter{Repo: {limit: 200, window: 10 * time.Second}})
	w.run(22 * time.Second)
	w.front = &limiter{limit: 30, window: 10 * time.Second, bare: true}
	w.run(19 * time.Second)
	w.front = nil
	w.run(100 * time.Second)
	w.check(t, time.Minute, 20)
}

func TestAHiddenCountIncludesTheRepliesThatItsRefusalOvertook(t *testing.T) {
	for offset := 100 * ms; offset < 10*time.Second; offset += 700 * ms {
		w := bluesky(1, 10*time.Second)
		w.latency, w.jobs[General], w.jobs[Repo] = 900*ms, 1, -1
		w.run(offset)
		w.jobs[Repo] = 0
		w.run(70 * time.Second) // A first count may be too high, and the next refusal mends that.
		w.run(time.Minute)
		assert.Greater(t, w.ok, 540, "the host allows 600; offset %v", offset)
	}
}

func TestFewRequestsAreUnderWayWhenAnOverstatedLimitIsFirstMet(t *testing.T) {
	for seed := range uint64(3) {
		w := newWorld(seed, 100*ms, map[Route]*limiter{Repo: {limit: 200, window: 10 * time.Second, advertise: 2}})
		w.slowNo = 250 * ms // A busy node reports late.
		w.run(150 * time.Second)
		assert.Less(t, float64(w.refused)/float64(w.sent), 0.007, "seed %d: %d refused", seed, w.refused)
		assert.Greater(t, w.ok, 2900, "the host allows 3,000; seed %d", seed)
	}
}

func TestWhatAListingTookOfAHiddenCountIsNotLostToExportsAfterIt(t *testing.T) {
	for stall := time.Duration(0); stall < 5*time.Second; stall += 500 * ms {
		w := newWorld(1, 100*ms, map[Route]*limiter{General: {limit: 200, window: 10 * time.Second}, Repo: {limit: 400, window: 10 * time.Second}})
		w.front = &limiter{limit: 200, window: 10 * time.Second, bare: true}
		w.jobs[General], w.jobs[Repo] = 1, -1
		w.run(200 * ms)
		w.jobs[General], w.jobs[Repo] = 4, 0
		w.run(2 * time.Second)
		w.jobs[General], w.stalled = -1, true
		w.run(stall) // The count is reached so much later in its window.
		w.stalled = false
		w.run(15 * time.Second)
		w.run(40 * time.Second)
		assert.Greater(t, w.ok, 740, "the host allows 800; stall %v", stall)
	}
}
