package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestALimiterThatRefusesWith503IsKeptTo(t *testing.T) {
	for seed := range uint64(8) {
		w := newWorld(seed, 40*ms, map[Route]*limiter{Repo: {limit: 20, window: time.Second, bucket: seed%2 == 0, bare: true, refusal: Unavailable}})
		w.spoilt = map[uint32]Outcome{}
		w.run(10 * time.Second)
		assert.Less(t, w.refused, 150, "seed %d", seed)
		w.run(2 * time.Minute)
		w.check(t, 10*time.Minute, 20)

		w.dead = true
		w.run(5 * time.Minute)
		assert.True(t, w.host.Down())
	}
}

func TestAHostThatFailsAtRandomKeepsItsPace(t *testing.T) {
	for seed := range uint64(4) {
		w := newWorld(seed, 40*ms, map[Route]*limiter{Repo: {}})
		w.flaky, w.jobs[Repo] = 0.3, 4
		w.run(10 * time.Minute)
		assert.Greater(t, w.sent, 600*35, "four jobs could send 60 a second")
	}
}

func keepToSlidingWindow(t *testing.T, window time.Duration) {
	for seed := range uint64(4) {
		w := newWorld(seed, 40*ms, map[Route]*limiter{Repo: {limit: 20 * int(window.Seconds()), window: window, sliding: true}})
		w.run(10 * window)
		w.failOver()
		w.run(10 * time.Minute)
		assert.Less(t, w.refused, w.sent/200)
		assert.Greater(t, w.ok, 600*20*9/10)
	}
}

func TestASlidingWindowIsKeptTo(t *testing.T) {
	keepToSlidingWindow(t, 10*time.Second)
	keepToSlidingWindow(t, time.Minute)
}

func TestAShortSlidingWindowIsKeptTo(t *testing.T) {
	keepToSlidingWindow(t, 3*time.Second)
}

func TestAHostThatFailedMostRequestsForAWhileGetsItsPaceBack(t *testing.T) {
	for seed := range uint64(30) {
		l := &limiter{}
		if seed%3 == 2 {
			l = &limiter{limit: 20, window: time.Second, bucket: true, bare: true, refusal: Unavailable}
		}
		w := newWorld(seed, 40*ms, map[Route]*limiter{Repo: l})
		if l.limit == 0 {
			w.jobs[Repo] = 4
		}
		for range 2 {
			w.run(time.Minute)
			w.flaky = 0.85
			w.run(5*time.Second + w.upTo(40*time.Second))
			w.flaky = []float64{0, 0, 0, 0.01, 0.05}[seed%5]
			if l.limit > 0 {
				w.flaky = 0
			}
			if w.run(time.Minute); seed%2 == 1 {
				w.failOver()
			}
			w.run(4 * time.Minute)
			w.run(time.Minute)
			assert.Greater(t, w.ok, 60*15, "seed %d", seed)
		}
	}
}

func TestAHostThatKeptRelapsingGetsItsPaceBack(t *testing.T) {
	for seed := uint64(72); seed < 112; seed++ {
		w := newWorld(seed, 40*ms, map[Route]*limiter{Repo: {}})
		w.jobs[Repo] = 2
		for range 20 {
			w.flaky = 0
			w.run(5*time.Second + w.upTo(time.Minute))
			w.flaky = 0.85
			w.run(5*time.Second + w.upTo(time.Minute))
		}
		w.flaky = 0
		w.run(5 * time.Minute)
		w.run(time.Minute)
		assert.Greater(t, w.ok, 60*15, "seed %d", seed)
	}
}

func TestTrialsOfALimiterThatRefusesWith503BecomeRare(t *testing.T) {
	for _, l := range []limiter{
		{limit: 2, window: time.Second, bucket: true},
		{limit: 5, window: time.Second},
		{limit: 100, window: 10 * time.Second},
	} {
		l.bare, l.refusal = true, Unavailable
		w := newWorld(1, 40*ms, map[Route]*limiter{Repo: &l})
		w.run(10 * time.Minute)
		w.check(t, time.Hour, float64(l.limit)/l.window.Seconds())
	}
}

// The trials that let an unwell host recover cost a true limiter some refusals.
func TestASlowTokenBucketThatRefusesWith503IsKeptToInItsFirstHour(t *testing.T) {
	for seed := range uint64(3) {
		l := &limiter{limit: 1, window: time.Second, bucket: true, bare: true, refusal: Unavailable}
		w := newWorld(seed, 40*ms, map[Route]*limiter{Repo: l})
		w.run(time.Minute)
		w.check(t, time.Hour, 1)
	}
}

func TestALargeWindowOfMinutesThatRefusesWith503IsLearntOnce(t *testing.T) {
	w := newWorld(2, 40*ms, map[Route]*limiter{Repo: {limit: 3000, window: 5 * time.Minute, bare: true, refusal: Unavailable}})
	w.run(5 * time.Minute)
	w.check(t, time.Hour, 10)
}

// Such pages show no count, so the windows that the mirror assumes drift from the host's.
func TestAHostBehindAMaintenancePageKeepsItsLimit(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(seed, 40*ms, map[Route]*limiter{Repo: {limit: 50, window: 5 * time.Second, aligned: true}})
		w.urgent = true
		w.run(20 * time.Second)
		w.standIn = true
		for round := range 10 {
			w.stalled = true
			w.run(w.upTo(6 * time.Second))
			w.stalled = false
			w.run(10 * time.Second)
			if w.refused > 0 {
				t.Fatalf("seed %d, round %d: %d refused", seed, round, w.refused)
			}
		}
	}
}

func TestAMaintenancePageDoesNotPartAHostsRoutes(t *testing.T) {
	shared := &limiter{limit: 900, window: 5 * time.Minute}
	w := newWorld(1, 40*ms, map[Route]*limiter{Repo: shared, General: shared})
	w.run(20 * time.Second)
	w.standIn = true
	if w.run(10 * time.Minute); w.refused > 0 {
		t.Fatalf("%d of %d refused", w.refused, w.sent)
	}
}
