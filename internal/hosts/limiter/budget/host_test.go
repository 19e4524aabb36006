package budget

import (
	"cmp"
	"container/heap"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// limiter is a server's rate limit: a fixed window, or a token bucket.
type limiter struct {
	limit     int
	window    time.Duration
	aligned   bool    // windows start on the clock, not at a first request
	bucket    bool    // a token bucket that holds limit
	sliding   bool    // a window that ends now
	advertise float64 // the limit claimed, as a multiple
	bare      bool    // no RateLimit headers
	refusal   Outcome // if not Refused
	retry     bool    // Retry-After even when bare

	end    Time
	used   int
	tokens float64
	filled Time
	log    []Time
}

var hostEpoch = time.Unix(1_800_000_000, 370_000_000)

func (l *limiter) serve(now Time) (Outcome, Headers) {
	if l.limit == 0 {
		return Succeeded, Headers{}
	}
	if l.sliding {
		l.log = slices.DeleteFunc(l.log, func(at Time) bool { return now-at >= l.window })
		if l.used = len(l.log); l.used < l.limit {
			l.log = append(l.log, now)
		}
		l.end = l.log[0] + l.window
	} else if l.bucket {
		rate := float64(l.limit) / l.window.Seconds()
		l.tokens = max(0, l.tokens-rate*(now-l.filled).Seconds())
		l.filled, l.used, l.end = now, int(l.tokens+0.999), now+seconds(l.tokens/rate)
	} else if now >= l.end {
		l.end, l.used = now+l.window, 0
		if l.aligned {
			l.end = l.end.Truncate(l.window)
		}
	}
	outcome := cmp.Or(l.refusal, Refused)
	if l.used < l.limit {
		outcome = Succeeded
		l.used++
		l.tokens++
	}
	h := http.Header{"Date": {hostEpoch.Add(now).UTC().Format(http.TimeFormat)}}
	claimed := int(float64(l.limit) * max(l.advertise, 1))
	if !l.bare && (outcome == Succeeded || claimed == l.limit) {
		h.Set("RateLimit-Limit", strconv.Itoa(claimed))
		h.Set("RateLimit-Remaining", strconv.Itoa(claimed-l.used))
		h.Set("RateLimit-Reset", strconv.FormatInt(hostEpoch.Add(l.end).Unix(), 10))
		h.Set("RateLimit-Policy", strconv.Itoa(claimed)+";w="+strconv.Itoa(int(l.window.Seconds())))
	}
	if outcome == Refused && (len(h) > 1 || l.retry) {
		h.Set("Retry-After", strconv.Itoa(int((l.end-now).Seconds())+1))
	}
	return outcome, ParseHeaders(h, time.Unix(0, 0))
}

type event struct {
	at Time
	do func()
}

type events []event

func (e events) Len() int           { return len(e) }
func (e events) Less(i, j int) bool { return e[i].at < e[j].at }
func (e events) Swap(i, j int)      { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)        { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

// world drives a budget with endless demand, on a made-up clock, through a
// network that delays, reorders and batches as the real one does.
type world struct {
	rng      *rand.Rand
	now      Time
	queue    events
	host     *Host
	limiters map[Route]*limiter // the routes in demand
	latency  time.Duration
	urgent   bool
	dead     bool
	slowNo   time.Duration // extra time that a refusal takes
	thaws    Time          // the host takes in no request before
	stalled  bool          // the mirror is too busy to ask
	// hiccups, if set, holds up everything on the way to the host for this long, about once a second.
	hiccups, hiccupEnd time.Duration
	// jobs, where set, is the most requests that are under way on a route.
	jobs [NumRoutes]int

	front      *limiter            // a count over every route
	retryAfter time.Duration       // the next request is refused, with only this header
	spoilt     map[uint32]Outcome  // if set, requests have subjects and are retried, and these always fare so
	nodes      uint64              // requests come from this many, numbered from 1
	standIn    bool                // requests are counted, but a web page answers them
	flaky      float64             // the share of requests that fail at random
	banned     uint64              // this node is always refused
	byAddress  map[uint64]*limiter // if set, each node has a copy of the one limiter

	subject  uint32
	retries  []uint32
	arrivals []Time

	sent, ok, refused int
}

// answer is what the host makes of a request.
func (w *world) answer(r Report) (Outcome, Headers) {
	l := w.limiters[r.Route]
	if w.byAddress != nil {
		if w.byAddress[r.Node] == nil {
			w.byAddress[r.Node] = new(*l)
		}
		l, w.arrivals = w.byAddress[r.Node], append(w.arrivals, w.now)
	}
	if pause := w.retryAfter; pause > 0 {
		w.retryAfter = 0
		return Refused, Headers{RetryAfter: pause}
	}
	if w.flaky > 0 && w.rng.Float64() < w.flaky {
		return Unavailable, Headers{}
	}
	if outcome, ok := w.spoilt[r.Subject]; ok {
		return outcome, Headers{}
	}
	if w.front != nil {
		if outcome, _ := w.front.serve(w.now); outcome == Refused {
			return Refused, Headers{}
		}
	}
	if w.banned > 0 && r.Node == w.banned {
		return Refused, Headers{}
	}
	outcome, headers := l.serve(w.now)
	if w.standIn && outcome == Succeeded {
		headers = Headers{StandIn: true}
	}
	return outcome, headers
}

// ask picks the node and the subject of the next request.
func (w *world) ask(route Route) (node uint64, subject uint32) {
	for w.nodes > 0 && (node == 0 || w.host.Barred(route, node) > w.now) {
		node = 1 + w.rng.Uint64N(w.nodes)
	}
	if len(w.retries) > 0 {
		subject, w.retries = w.retries[0], w.retries[1:]
	} else if w.spoilt != nil {
		w.subject++
		subject = w.subject
	}
	return node, subject
}

func newWorld(seed uint64, latency time.Duration, limiters map[Route]*limiter) *world {
	return &world{rng: rand.New(rand.NewPCG(seed, 1)), now: time.Second, host: New(0, false), limiters: limiters, latency: latency}
}

func (w *world) after(d time.Duration, do func()) { heap.Push(&w.queue, event{w.now + d, do}) }

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.rng.Int64N(int64(d))) }

func (w *world) run(d time.Duration) {
	w.sent, w.ok, w.refused = 0, 0, 0
	for end := w.now + d; w.now < end; {
		tick := w.now + 5*time.Millisecond + w.upTo(15*time.Millisecond)
		for len(w.queue) > 0 && w.queue[0].at <= tick {
			e := heap.Pop(&w.queue).(event)
			w.now = e.at
			e.do()
		}
		w.now = tick
		for granted := !w.stalled; granted; {
			granted = false
			first := w.rng.IntN(NumRoutes)
			for i := range NumRoutes {
				if r := Route((first + i) % NumRoutes); w.wants(r) && w.host.Ready(w.now, r, w.urgent) <= w.now {
					w.send(r, w.host.Take(w.now, r))
					granted = true
				}
			}
		}
	}
}

func (w *world) wants(r Route) bool {
	return w.limiters[r] != nil && (w.jobs[r] == 0 || w.host.routes[r].outstanding < w.jobs[r])
}

func (w *world) send(route Route, ticket Ticket) {
	w.sent++
	sent := w.now
	node, subject := w.ask(route)
	if w.hiccups > 0 && sent > w.hiccupEnd+w.upTo(4*time.Second) {
		w.hiccupEnd = sent + w.upTo(w.hiccups)
	}
	w.after(max(max(0, w.hiccupEnd-sent)+time.Millisecond+w.upTo(8*time.Millisecond), w.thaws-w.now), func() {
		r := Report{Ticket: ticket, Route: route, Node: node, Subject: subject, Outcome: Failed}
		if !w.dead {
			r.Outcome, r.Headers = w.answer(r)
		}
		if subject != 0 && r.Outcome != Succeeded {
			w.after(time.Second+w.upTo(time.Second+w.now/4), func() { w.retries = append(w.retries, subject) })
		}
		switch r.Outcome {
		case Succeeded:
			w.ok++
		case Refused, w.limiters[route].refusal:
			w.refused++
		}
		back := w.latency + w.upTo(w.latency/4+1)
		if r.Outcome == Refused {
			back = min(back, 40*ms) + w.slowNo // A refusal takes no work.
		}
		r.Took, r.Age = w.now+back-sent, w.upTo(20*time.Millisecond)
		w.after(back+r.Age, func() { w.host.Observe(w.now, r) })
	})
}

// check runs for d, and wants 95% of rate used and under 0.5% refused.
func (w *world) check(t *testing.T, d time.Duration, rate float64) {
	t.Helper()
	w.run(d)
	used, refused := float64(w.ok)/d.Seconds()/rate, float64(w.refused)/float64(w.sent)
	t.Logf("used %.1f%%, refused %.2f%% (%d)", 100*used, 100*refused, w.refused)
	assert.GreaterOrEqual(t, used, 0.95)
	assert.Less(t, refused, 0.005)
}

const (
	ms          = time.Millisecond
	pageLatency = 550 * ms
)

func TestUsesTheAllowanceWithFewRefusals(t *testing.T) {
	for _, c := range []struct {
		name    string
		limiter limiter
		latency time.Duration
		run     time.Duration
		exact   bool // no refusal at all is allowed
	}{
		{"50 a second", limiter{limit: 50, window: time.Second}, 40 * ms, time.Minute, true},
		{"50 a second, aligned", limiter{limit: 50, window: time.Second, aligned: true}, 40 * ms, time.Minute, true},
		{"50 a second, slow pages", limiter{limit: 50, window: time.Second}, 550 * ms, 2 * time.Minute, true},
		{"2 a second", limiter{limit: 2, window: time.Second}, 40 * ms, time.Minute, true},
		{"ten seconds", limiter{limit: 500, window: 10 * time.Second, aligned: true}, 40 * ms, time.Minute, true},
		{"reference PDS", limiter{limit: 6000, window: 5 * time.Minute}, 100 * ms, 15 * time.Minute, true},
		{"token bucket", limiter{limit: 500, window: 10 * time.Second, bucket: true}, 40 * ms, 3 * time.Minute, false},
		{"overstated, short", limiter{limit: 50, window: time.Second, advertise: 2}, 40 * ms, 2 * time.Minute, false},
		{"overstated, long", limiter{limit: 3000, window: 5 * time.Minute, advertise: 2}, 40 * ms, 20 * time.Minute, false},
		{"bare, short", limiter{limit: 50, window: time.Second, bare: true}, 40 * ms, 5 * time.Minute, false},
		{"bare, short, Retry-After", limiter{limit: 50, window: time.Second, bare: true, retry: true}, 40 * ms, 20 * time.Minute, false},
		{"bare, ten seconds", limiter{limit: 500, window: 10 * time.Second, bare: true}, 40 * ms, 3 * time.Minute, false},
		{"bare, seven seconds", limiter{limit: 350, window: 7 * time.Second, bare: true}, 40 * ms, 15 * time.Minute, false},
		{"bare, long", limiter{limit: 3000, window: 5 * time.Minute, bare: true}, 40 * ms, 2 * time.Hour, false},
		{"bare token bucket", limiter{limit: 100, window: 2 * time.Second, bare: true, bucket: true}, 40 * ms, 5 * time.Minute, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			for seed := range uint64(3) {
				l := c.limiter
				w := newWorld(seed, c.latency, map[Route]*limiter{Repo: &l})
				w.check(t, c.run, float64(l.limit)/l.window.Seconds())
				if c.exact {
					assert.Zero(t, w.refused)
				}
			}
		})
	}
}

func TestFollowsALimitThatChanges(t *testing.T) {
	for name, base := range map[string]limiter{"stated": {}, "overstated": {advertise: 2}, "bare": {bare: true}} {
		t.Run(name, func(t *testing.T) {
			l := base
			l.window = time.Second
			w := newWorld(1, 40*ms, map[Route]*limiter{Repo: &l})
			for _, l.limit = range []int{50, 20, 100} {
				if l.bare {
					w.run(150 * time.Second) // Only trial can find a bare limit that has risen.
				}
				w.check(t, 3*time.Minute, float64(l.limit))
			}
		})
	}
}

func TestAFallingLimitLeavesNoLastingCaution(t *testing.T) {
	l := &limiter{limit: 5000, window: 10 * time.Second}
	w := newWorld(1, 550*ms, map[Route]*limiter{General: l})
	w.run(12 * time.Second)
	l.limit = 20
	w.run(20 * time.Second)
	require.Greater(t, w.refused, 20)
	w.run(560 * time.Second)
	assert.Greater(t, w.ok, 1120*98/100)
	assert.Zero(t, w.refused)
}

func TestSlowPagesAreNotTakenForLateOnes(t *testing.T) {
	w := newWorld(1, 2*ms, map[Route]*limiter{General: {limit: 20, window: 10 * time.Second}})
	w.run(20 * time.Second)
	w.latency, w.limiters = pageLatency, map[Route]*limiter{Listing: w.limiters[General]}
	w.run(560 * time.Second)
	assert.Greater(t, w.ok, 1120*98/100)
	assert.Zero(t, w.refused)
}

func TestARefusalHeardLateDoesNotShutTheNextWindow(t *testing.T) {
	w := newWorld(1, 40*ms, map[Route]*limiter{Repo: {limit: 500, window: 10 * time.Second, advertise: 2}})
	w.run(15 * time.Second)
	w.slowNo = 600 * ms
	w.check(t, 5*time.Minute, 50)
	assert.Zero(t, w.host.Save(w.now).Buckets[General].Ceiling, "the limit was taken for one that only pacing suits")
}

func TestAHostThatStallsAsAWindowOpensIsNotAskedEarlyForTheNext(t *testing.T) {
	for _, stall := range []time.Duration{100 * ms, 300 * ms, 900 * ms} {
		l := &limiter{limit: 60, window: 4 * time.Second}
		w := newWorld(1, 2*ms, map[Route]*limiter{Repo: l})
		w.run(10 * time.Second)
		w.run(l.end - w.now - 20*ms)
		w.thaws = l.end + stall
		w.run(20 * time.Second)
		assert.Zero(t, w.refused, stall)
	}
}

// Nobody vouches for these requests, as when their node has died.
func TestRequestsThatAreNotHeardOfCountUntilTheHostAnswers(t *testing.T) {
	for stall := time.Second; stall < 25*time.Second; stall += 1300 * ms {
		w := newWorld(1, 40*ms, map[Route]*limiter{Repo: {limit: 50, window: time.Second}})
		w.run(10 * time.Second)
		w.thaws = w.now + stall
		w.run(stall + 2*time.Second)
		require.Zero(t, w.refused, stall)
		w.check(t, 20*time.Second, 50)
	}
}

func TestLostPermitsDoNotHoldAHostThatAnswers(t *testing.T) {
	for lost, limit := range map[int]time.Duration{49: 5 * time.Second, 50: LeastPatience + 5*time.Second} {
		w := newWorld(1, 40*ms, map[Route]*limiter{Repo: {limit: 50, window: time.Second}})
		w.run(10 * time.Second)
		w.stalled = true
		w.run(2 * time.Second)
		for range lost {
			w.host.Take(w.now, Repo)
		}
		w.run(permitLife)
		w.stalled = false
		w.run(limit)
		w.check(t, 20*time.Second, 50)
	}
}

func TestTellsSharedLimitsFromSeparateOnes(t *testing.T) {
	one := func() *limiter { return &limiter{limit: 50, window: time.Second, aligned: true} }
	shared := one()
	w := newWorld(1, 40*ms, map[Route]*limiter{Repo: shared, General: shared})
	w.check(t, time.Minute, 50)
	assert.Zero(t, w.refused)
	assert.Equal(t, General, w.host.Bucket(Repo))

	w.limiters[Repo] = &limiter{limit: 100, window: time.Second}
	w.check(t, time.Minute, 150)
	w.limiters[Repo] = shared
	w.check(t, 2*time.Minute, 50)

	w = newWorld(1, 40*ms, map[Route]*limiter{Repo: one(), General: one()})
	w.check(t, time.Minute, 100)
	w = newWorld(1, 40*ms, map[Route]*limiter{Repo: {limit: 6000, window: 5 * time.Minute}, General: {limit: 3000, window: 5 * time.Minute}})
	w.check(t, 10*time.Minute, 30)
	assert.Zero(t, w.refused)
}

func TestARaggedStartDoesNotSpoilTheEstimate(t *testing.T) {
	for seed := range uint64(12) {
		w := newWorld(seed, 50*ms, map[Route]*limiter{Repo: {limit: 500, window: 10 * time.Second, bare: true}})
		for w.now < 15*time.Second {
			w.run(w.upTo(time.Second))
			w.stalled = true
			w.run(w.upTo(4 * time.Second))
			w.stalled = false
		}
		w.check(t, 5*time.Minute, 50)
	}
}

func TestNoLimitReachesThousandsWithinSeconds(t *testing.T) {
	w := newWorld(1, 20*ms, map[Route]*limiter{Repo: {}})
	w.run(4 * time.Second)
	w.run(time.Second)
	assert.Greater(t, w.ok, 3000)
}

func TestRepairsFindRoomInAWindowThatBackfillWants(t *testing.T) {
	w := newWorld(1, 40*ms, map[Route]*limiter{Repo: {limit: 6000, window: 5 * time.Minute}})
	w.run(100 * time.Second)
	w.urgent = true
	w.run(20 * time.Second)
	assert.Greater(t, w.ok, 1000, "while the host may be overstating its limit")
	assert.Zero(t, w.refused)

	w.urgent = false
	w.run(280 * time.Second)
	w.urgent = true
	w.run(5 * time.Second)
	assert.Greater(t, w.ok, 1000, "once it has honoured a window")
	assert.Zero(t, w.refused)
}

func TestNewOwnersStayUnderTheLimit(t *testing.T) {
	for _, window := range []time.Duration{time.Second, 10 * time.Second, 5 * time.Minute} {
		w := newWorld(2, 40*ms, map[Route]*limiter{Repo: {limit: 10 * int(window.Seconds()), window: window}})
		served := 0
		for i := range 100 {
			w.urgent = i%2 == 0
			w.run(2*time.Second + w.upTo(20*time.Second))
			require.Zero(t, w.refused, "window %v, owner %d", window, i)
			served += w.ok
			next := New(Ticket(i+1)<<32, false)
			next.Restore(w.now, w.host.Save(w.now))
			w.host = next
		}
		assert.Greater(t, float64(served), 0.8*10*w.now.Seconds())
	}
}

func TestARepairAtASlowHostWaitsAboutASecondForANewOwner(t *testing.T) {
	w := newWorld(3, 40*ms, map[Route]*limiter{Repo: {limit: 30, window: 10 * time.Second}})
	for i := range 100 {
		w.urgent = i%2 == 0
		w.run(2*time.Second + w.upTo(20*time.Second))
		require.Zero(t, w.refused, "owner %d", i)
		next := New(Ticket(i+1)<<32, false)
		next.Restore(w.now, w.host.Save(w.now))
		require.Less(t, next.Ready(w.now, Repo, true)-w.now, 1200*ms, "owner %d", i)
		w.host = next
	}
}

// A window begins when its first request arrives, which may be long after it was sent.
func TestARequestThatArrivesLatePutsOffTheNextWindow(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(seed, ms, map[Route]*limiter{Repo: {limit: 60, window: 4 * time.Second}})
		w.hiccups = 300 * ms
		w.run(2 * time.Minute)
		require.Zero(t, w.refused, "seed %d", seed)
		require.Greater(t, w.ok, 15*120*9/10, "seed %d", seed)
	}
}

func TestRepliesFromOneStallAreNoMeasureOfTheFastest(t *testing.T) {
	w := newWorld(1, ms, map[Route]*limiter{Repo: {limit: 60, window: 4 * time.Second}})
	for _, asks := range []time.Duration{50 * ms, 900 * ms} { // One request, and then a window's first burst.
		w.thaws, w.stalled = w.now+1500*ms, false
		w.run(asks)
		w.stalled = true
		w.run(time.Second + 600*ms - asks)
		if asks < 100*ms {
			w.run(5 * time.Second)
		}
	}
	w.stalled = false
	w.run(20 * time.Second)
	require.Zero(t, w.refused)
}

// A node that was paused or cut off reports on permits of a window, and an owner, long gone.
func TestAStaleReportProvesNothing(t *testing.T) {
	const start = time.Hour
	window := func(reset int64, remaining int) Headers {
		return Headers{Limit: 60, Remaining: remaining, Window: 10 * time.Second, Reset: reset, ResetIn: 10 * time.Second}
	}
	h := New(1000, false)
	h.Restore(start, Saved{Buckets: [numBuckets]SavedBucket{{Limit: 60, Window: 10 * time.Second}}})
	now := h.Ready(start, Repo, false)
	h.Observe(now, Report{Ticket: 7, Route: General, Outcome: Succeeded, Took: ms, Age: 12 * time.Second, Headers: window(100, 59)})
	require.Equal(t, now, h.Ready(now, Repo, false))
	probe := h.Take(now, Repo)
	now += time.Second
	require.Greater(t, h.Ready(now, Repo, true), now, "a second request goes before the first has shown what is left")

	h.Observe(now, Report{Ticket: probe, Route: Repo, Outcome: Succeeded, Took: ms, Headers: window(111, 0)})
	require.Equal(t, General, h.Bucket(Repo), "two windows in turn are taken for two limits")
	h.Observe(now+ms, Report{Ticket: 8, Route: Repo, Outcome: Succeeded, Took: ms, Headers: window(100, 58)})
	require.Greater(t, h.Ready(now+ms, Repo, true), now+time.Second, "the spent window is forgotten")
}

func TestAPauseOutlivesItsOwner(t *testing.T) {
	h := New(0, false)
	h.Observe(time.Second, Report{Route: Repo, Outcome: Refused, Headers: Headers{RetryAfter: 100 * time.Second}})
	next := New(0, false)
	next.Restore(time.Hour, h.Save(11*time.Second))
	assert.InDelta(t, 93, (next.Ready(time.Hour, Repo, true) - time.Hour).Seconds(), 3)
}

func TestADeadHostIsProbedRarelyButFoundAgain(t *testing.T) {
	w := newWorld(1, 40*ms, map[Route]*limiter{Repo: {limit: 50, window: time.Second}})
	w.run(10 * time.Second)
	w.dead = true
	w.run(time.Minute)
	w.run(10 * time.Minute)
	assert.True(t, w.host.Down())
	assert.InDelta(t, 10, w.sent, 1)
	w.dead = false
	w.run(maxDownPause)
	w.check(t, time.Minute, 50)
}

func TestNoRepliesCanStallAHostForGood(t *testing.T) {
	for seed := range uint64(300) {
		w := newWorld(seed, 40*ms, map[Route]*limiter{})
		pick := func(values ...string) []string { return []string{values[w.rng.IntN(len(values))]} }
		for range 200 {
			route := Route(w.rng.IntN(NumRoutes))
			start := w.now
			for w.host.Ready(w.now, route, false) > w.now {
				w.now += 100*ms + (w.now-start)/16
				require.Less(t, w.now-start, 3*MaxPause, "seed %d", seed)
			}
			r := Report{Ticket: w.host.Take(w.now, route), Route: route, Outcome: Outcome(w.rng.IntN(int(Answered) + 1)), Took: w.upTo(time.Second)}
			if w.rng.IntN(3) > 0 {
				r.Headers = ParseHeaders(http.Header{
					"Ratelimit-Limit": pick("1", "100", "100", "1000000000"), "Ratelimit-Remaining": pick("0", "1", "50", "-1"),
					"Ratelimit-Reset": pick("", "0", "5", "1000000000", "99999999999"), "Ratelimit-Policy": pick("", "1;w=1", "1;w=60", "1;w=99999999"),
					"Retry-After": pick("", "", "1", "99999999"),
				}, hostEpoch.Add(w.now))
			}
			w.now += r.Took
			w.host.Observe(w.now, r)
			require.False(t, math.IsNaN(w.host.Rate(route)) || math.IsInf(w.host.Rate(route), 0), "seed %d", seed)
			if w.rng.IntN(50) == 0 {
				next := New(0, false)
				next.Restore(w.now, w.host.Save(w.now))
				w.host = next
			}
		}
	}
}

func TestParseHeaders(t *testing.T) {
	const date = "Tue, 05 Jan 2027 10:53:21 GMT"
	for _, c := range []struct {
		header map[string]string
		want   Headers
	}{
		{map[string]string{"RateLimit-Limit": "6000", "RateLimit-Remaining": "0", "RateLimit-Reset": "1799146677", "RateLimit-Policy": "6000;w=300", "Retry-After": "277"},
			Headers{Limit: 6000, Window: 300 * time.Second, Reset: 1799146677, ResetIn: 277 * time.Second, RetryAfter: 277 * time.Second}},
		{map[string]string{"X-RateLimit-Limit": "10, 10;w=60", "X-RateLimit-Remaining": "99", "X-RateLimit-Reset": "30"},
			Headers{Limit: 10, Remaining: 10, Reset: 1799146431, ResetIn: 31 * time.Second}},
		{map[string]string{"RateLimit-Limit": "200", "RateLimit-Remaining": "5", "RateLimit-Reset": "1799146410500"},
			Headers{Limit: 200, Remaining: 5, Reset: 1799146410, ResetIn: 10 * time.Second}},
		{map[string]string{"RateLimit-Limit": "200", "RateLimit-Remaining": "5", "RateLimit-Policy": "150;w=1, 200;w=10, 9000;w=3600"},
			Headers{Limit: 200, Remaining: 5, Window: 10 * time.Second}},
		{map[string]string{"Retry-After": "Tue, 05 Jan 2027 10:53:31 GMT"}, Headers{RetryAfter: 10 * time.Second}},
		{map[string]string{"Retry-After": "99999999999"}, Headers{RetryAfter: MaxPause}},
		{map[string]string{"Retry-After": "-5", "RateLimit-Limit": "0", "RateLimit-Remaining": "0"}, Headers{}},
		{map[string]string{"RateLimit-Limit": "10", "RateLimit-Remaining": "5"}, Headers{}},
		{map[string]string{"RateLimit-Limit": "many", "Retry-After": "soon"}, Headers{}},
	} {
		h := http.Header{"Date": {date}}
		for k, v := range c.header {
			h.Set(k, v)
		}
		assert.Equal(t, c.want, ParseHeaders(h, time.Unix(5, 0)), "%v", c.header)
	}
}
