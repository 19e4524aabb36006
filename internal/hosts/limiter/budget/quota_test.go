package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestASlowLimiterThatRefusesWith503IsKeptToInItsFirstHour(t *testing.T) {
	for _, l := range []limiter{
		{limit: 30, window: time.Minute},
		{limit: 30, window: time.Minute, aligned: true},
		{limit: 300, window: time.Minute},
		{limit: 150, window: 5 * time.Minute},
		{limit: 20, window: 10 * time.Second},
		{limit: 60, window: time.Minute, sliding: true},
	} {
		l.bare, l.refusal = true, Unavailable
		w := newWorld(1, 40*ms, map[Route]*limiter{Repo: &l})
		w.run(time.Minute)
		w.check(t, time.Hour, float64(l.limit)/l.window.Seconds())
	}
}

func TestALimitThatWasCountedIsFollowedWhenItChanges(t *testing.T) {
	for _, limit := range []int{20, 100} {
		l := &limiter{limit: 30, window: time.Minute, bare: true, refusal: Unavailable}
		w := newWorld(1, 40*ms, map[Route]*limiter{Repo: l})
		w.run(4 * time.Minute)
		l.limit = limit
		w.run(6 * time.Minute)
		w.check(t, time.Hour, float64(limit)/60)
	}
}

// Its runs of successes are often equal by chance.
func TestAHostThatWentUpAndDownAtFixedIntervalsGetsItsPaceBack(t *testing.T) {
	for seed := range uint64(100) {
		w := newWorld(seed, 40*ms, map[Route]*limiter{Repo: {}})
		w.jobs[Repo] = 1 + int(seed%4)
		up, down := 500*ms+w.upTo(15*time.Second), 2*time.Second+w.upTo(time.Minute)
		for range 2 + w.rng.IntN(8) {
			w.run(up)
			w.flaky = 1
			w.run(down)
			w.flaky = 0
		}
		w.run(5 * time.Minute)
		w.run(time.Minute)
		assert.Greater(t, w.ok, 60*10, "seed %d", seed)
	}
}
