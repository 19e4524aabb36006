package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestAHostsOwnRequestsDoNotMakeItsCountShared(t *testing.T) {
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
				assert.False(t, w.host.CountIsShared(), "%s, seed %d, at %v", name, seed, w.now)
			}
		}
	}
}

func TestASharedCountIsSeenAndForgotten(t *testing.T) {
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
	assert.True(t, w.host.CountIsShared(), "a busy name")
	w.run(recentTime + 2*l.window)
	assert.False(t, w.host.CountIsShared())

	w.stalled = true
	w.run(8 * time.Minute)
	others()
	w.stalled, w.jobs[Repo] = false, 1
	w.run(100 * ms)
	assert.True(t, w.host.CountIsShared(), "a name that is asked about once in a window")
}

// crowd runs fifty names with one count and no common budget for a minute.
func crowd(names []*world) (ok, refused int) {
	for range 600 {
		until := names[0].now.Truncate(100*ms) + 100*ms
		for _, w := range names {
			w.run(until - w.now)
			ok, refused = ok+w.ok, refused+w.refused
		}
	}
	return ok, refused
}

func fiftyNames() (names []*world) {
	l := &limiter{limit: 10, window: time.Second, aligned: true}
	for seed := range uint64(50) {
		w := newWorld(seed, 5*ms, map[Route]*limiter{Repo: l})
		w.host = New(Ticket(seed<<32), false)
		names = append(names, w)
	}
	return names
}

func TestNamesThatAreCrowdedOutGiveWay(t *testing.T) {
	names := fiftyNames()
	crowd(names)
	ok, refused := crowd(names)
	assert.Less(t, refused, 100)
	assert.Greater(t, ok, 300, "the count allows 600")
}

func TestFiftyAddressesOfOneServerShareItsLimit(t *testing.T) {
	names := fiftyNames()
	crowd(names)
	crowd(names)
	var served, refused int
	for range 10 {
		ok, not := crowd(names)
		served, refused = served+ok, refused+not
	}
	assert.Less(t, refused, served/200)
	assert.Greater(t, served, 4000, "the count allows 6,000")
}

// Before their first replies they look like fifty servers.
func TestFiftyAddressesOfOneServerAreNotRefusedAtFirst(t *testing.T) {
	_, refused := crowd(fiftyNames())
	testenv.ExpectFailure(t, func(t assert.TestingT) {
		assert.LessOrEqual(t, refused, 5)
	})
}

func TestHalfOfACountIsUsedBesideAProgramThatSpendsTheOther(t *testing.T) {
	l := &limiter{limit: 100, window: 10 * time.Second}
	w := newWorld(1, 40*ms, map[Route]*limiter{Repo: l})
	var served, refused int
	for at := w.now; at < 20*time.Minute; at += 200 * ms {
		w.run(at - w.now)
		l.serve(w.now)
		served, refused = served+w.ok, refused+w.refused
	}
	assert.Less(t, refused, served/200)
	assert.Greater(t, served, 5400, "6,000 are left")
}
