package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/larkfeed/atmirror/internal/testenv"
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

func TestRequestsOfAFrozenNodeAreNotRefused(t *testing.T) {
	testenv.ExpectFailure(t, func(t *testing.T) {
		l := &limiter{limit: 10, window: time.Second}
		w := newWorld(1, 40*ms, map[Route]*limiter{Repo: l})
		w.run(10 * time.Second)
		w.host.Take(w.now, Repo) // Its holder freezes.
		w.run(time.Minute)
		for l.used < l.limit || w.now >= l.end {
			w.run(ms)
		}
		outcome, _ := l.serve(w.now)
		assert.Equal(t, Succeeded, outcome)
	})
}
