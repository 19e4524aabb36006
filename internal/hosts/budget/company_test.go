package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAHostsOwnRequestsAreNoCompany(t *testing.T) {
	for name, l := range map[string]limiter{
		"a second": {limit: 50, window: time.Second}, "five minutes": {limit: 3000, window: 5 * time.Minute},
		"a token bucket": {limit: 500, window: 10 * time.Second, bucket: true}, "sliding": {limit: 200, window: 10 * time.Second, sliding: true},
	} {
		for seed := range uint64(6) {
			l := l
			w := newWorld(seed, 40*ms, map[Route]*limiter{Repo: &l, General: &l})
			if w.nodes, w.hiccups = 3, 500*ms; seed%2 == 0 {
				w.byAddress = map[uint64]*limiter{}
			}
			for _, upset := range []func(){func() {}, w.failOver, func() { w.thaws = w.now + 5*time.Second }, func() { w.stalled = true }, func() { w.stalled = false }} {
				upset()
				w.run(90 * time.Second)
				assert.False(t, w.host.HasCompany(), "%s, seed %d, at %v", name, seed, w.now)
			}
		}
	}
}

func TestCompanyIsSeenAndForgotten(t *testing.T) {
	l := &limiter{limit: 3000, window: 5 * time.Minute}
	w := newWorld(1, 40*ms, map[Route]*limiter{Repo: l})
	others := func() {
		for range 200 {
			l.serve(w.now)
		}
	}
	w.failOver()
	w.run(10 * time.Second)
	others()
	w.run(5 * time.Second)
	assert.True(t, w.host.HasCompany(), "a busy name")
	w.run(companyTime + 2*l.window)
	assert.False(t, w.host.HasCompany())

	w.stalled = true
	w.run(8 * time.Minute)
	others()
	w.stalled, w.jobs[Repo] = false, 1
	w.run(100 * ms)
	assert.True(t, w.host.HasCompany(), "a name that is asked about once in a window")
}
