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
