package permit

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/hosts/limiter/budget"
	"github.com/larkfeed/atmirror/internal/hosts/priority"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// slowHost builds exports with some workers, in order of arrival, and also for a client that has left.
type slowHost struct {
	workers int
	build   time.Duration
	spread  float64       // of the logarithm of each export's time
	proxy   time.Duration // after which it answers 504, if set
	exports int

	mu             sync.Mutex
	rng            *rand.Rand
	free           []time.Time // when each worker is
	work           time.Duration
	built, got     int
	open, mostOpen int
}

// arrive queues an export, and returns how long it will take. It reports false once all are had or on their way.
func (h *slowHost) arrive() (time.Duration, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.got+h.open >= h.exports {
		return 0, false
	}
	first := 0
	for i, at := range h.free {
		if at.Before(h.free[first]) {
			first = i
		}
	}
	work := time.Duration(float64(h.build) * math.Exp(h.spread*h.rng.NormFloat64()))
	wait := max(0, time.Until(h.free[first])) + work
	h.free[first], h.work = time.Now().Add(wait), h.work+work
	h.built, h.open, h.mostOpen = h.built+1, h.open+1, max(h.mostOpen, h.open+1)
	return wait, true
}

func (h *slowHost) serve(ctx context.Context, p *Permit) {
	took, wanted := h.arrive()
	if !wanted {
		syncx.Sleep(ctx, LeaseTime)
		p.Return()
		return
	}
	outcome := budget.Succeeded
	if h.proxy > 0 && took > h.proxy {
		outcome, took = budget.Unavailable, h.proxy
	} else if patience := budget.Stretch(p.Terms.First, p.Terms.Timeouts); took > patience {
		outcome, took = budget.Failed, patience
	}
	syncx.Sleep(ctx, took)
	p.Report(outcome, budget.Headers{}, took)
	p.Finish(budget.Finish{Outcome: outcome, Took: took, Silence: took})
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.open--; outcome == budget.Succeeded {
		h.got++
	}
}

// load has all nodes fetch the host's exports, under a new owner at each interval. It returns how long that took.
func (h *slowHost) load(t *testing.T, failovers time.Duration) (took time.Duration) {
	withRig(t, 0, func(_ *testing.T, r *rig) {
		h.rng, h.free = rand.New(rand.NewPCG(1, 2)), make([]time.Time, h.workers)
		listing, err := r.brokers[0].Acquire(r.ctx, "h", budget.Listing, priority.Hot, true)
		assert.NoError(t, err)
		listing.Report(budget.Succeeded, budget.Headers{}, time.Millisecond)
		listing.Finish(budget.Finish{})
		for node := range 64 * len(r.brokers) {
			r.wg.Go(func() {
				for r.ctx.Err() == nil {
					if p, err := r.brokers[node%len(r.brokers)].Acquire(r.ctx, "h", budget.Repo, priority.Backfill, true); err == nil {
						r.wg.Go(func() { h.serve(r.ctx, p) })
					}
				}
			})
		}
		for done := false; !done && took < 3*time.Hour; {
			time.Sleep(time.Second)
			if took += time.Second; failovers > 0 && took%failovers == 0 {
				r.elect(0, 1, 2)
			}
			h.mu.Lock()
			done = h.got == h.exports
			h.mu.Unlock()
		}
	})
	return took
}

func TestASlowHostIsKeptBusyAndRepeatsLittle(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		host      *slowHost
		failovers time.Duration
		mostOpen  int
	}{
		"one worker":                  {&slowHost{workers: 1, build: 1500 * time.Millisecond, exports: 100}, 0, 5},
		"one worker, and new owners":  {&slowHost{workers: 1, build: 10 * s, exports: 50}, 37 * s, 6},
		"one very slow worker":        {&slowHost{workers: 1, build: 100 * s, exports: 20}, 0, 5},
		"one worker, exports differ":  {&slowHost{workers: 1, build: 2 * s, spread: 1.5, exports: 200}, 0, 24},
		"one worker, behind a proxy":  {&slowHost{workers: 1, build: 25 * s, proxy: 60 * s, exports: 100}, 0, 5},
		"eight workers":               {&slowHost{workers: 8, build: 5 * s, exports: 500}, 0, 24},
		"eight workers, all differ":   {&slowHost{workers: 8, build: 3 * s, spread: 1, exports: 1000}, 0, 64},
		"quick, but with few workers": {&slowHost{workers: 4, build: 40 * time.Millisecond, exports: 6000}, 0, 96},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := c.host
			took := h.load(t, c.failovers)
			least := h.work / time.Duration(h.workers)
			t.Logf("%v against %v; %d built for %d; %d open", took, least, h.built, h.exports, h.mostOpen)
			assert.Equal(t, h.exports, h.got)
			assert.LessOrEqual(t, h.built, h.exports*105/100)
			assert.LessOrEqual(t, h.mostOpen, c.mostOpen)
			assert.Less(t, took, least*12/10)
		})
	}
}

func TestAHostThatIsSlowOrDistantButNotBusyGetsManyAtOnce(t *testing.T) {
	for _, c := range []struct {
		host   *slowHost
		within time.Duration
	}{
		{&slowHost{workers: 1000, build: 45 * time.Second, exports: 1000}, 11 * 45 * time.Second},
		{&slowHost{workers: 1000, build: 3 * time.Second, spread: 1, exports: 3000}, 3 * time.Minute},
		{&slowHost{workers: 1000, build: 200 * time.Millisecond, exports: 20_000}, 25 * time.Second},
	} {
		took := c.host.load(t, 0)
		t.Logf("%v; %d built for %d; %d open", took, c.host.built, c.host.exports, c.host.mostOpen)
		assert.LessOrEqual(t, took, c.within)
		assert.LessOrEqual(t, c.host.built, c.host.exports*101/100)
	}
}

func TestLongDownloadsKeepNoAwaitedRequestWaiting(t *testing.T) {
	for _, class := range []priority.Class{priority.Repair, priority.Hot} {
		withRig(t, 0, func(t *testing.T, r *rig) {
			acquire := func(within time.Duration) *Permit {
				ctx, cancel := context.WithTimeout(r.ctx, within)
				defer cancel()
				p, err := r.brokers[0].Acquire(ctx, "h", budget.Repo, class, false)
				if assert.NoError(t, err); p != nil {
					p.Report(budget.Succeeded, budget.Headers{}, time.Millisecond)
				}
				return p
			}
			for _, took := range append(slices.Repeat([]time.Duration{time.Millisecond}, 10), 12*time.Second) {
				acquire(5 * time.Second).Finish(budget.Finish{Outcome: budget.Succeeded, Took: took, Silence: took})
			}
			began := time.Now()
			for i := range 5 {
				acquire(time.Duration(1+5*i) * time.Second) // Its body never ends.
			}
			assert.Greater(t, time.Since(began), 45*time.Second, "each one beyond the window waits longer")
		})
	}
}

// waits-6.
func TestARepairPassesTwentyLongDownloadsWithinTenMinutes(t *testing.T) {
	withRig(t, 0, func(t *testing.T, r *rig) {
		began := time.Now()
		for range 21 {
			p, err := r.brokers[0].Acquire(r.ctx, "h", budget.Repo, priority.Repair, false)
			require.NoError(t, err)
			p.Report(budget.Succeeded, budget.Headers{}, time.Millisecond) // Its body never ends.
		}
		testenv.ExpectFailure(t, func(t assert.TestingT) { assert.Less(t, time.Since(began), 10*time.Minute) })
	})
}

func TestAccountsWhoseExportsFailKeepNoOtherRepairWaiting(t *testing.T) {
	for name, outcome := range map[string]budget.Outcome{"502": budget.Unavailable, "hang": budget.Failed} {
		withRig(t, 0, func(t *testing.T, r *rig) {
			var requests atomic.Int64
			// Like a repo, it asks again after a wait that doubles.
			repair := func(subject uint32, outcome budget.Outcome) {
				for wait := time.Second; r.ctx.Err() == nil; wait = min(2*wait, 4*time.Minute) {
					if p, err := r.brokers[0].Acquire(r.ctx, "h", budget.Repo, priority.Repair, false); err == nil {
						took := time.Millisecond
						if requests.Add(1); outcome == budget.Failed {
							took = p.Terms.First
						}
						syncx.Sleep(r.ctx, took)
						p.Subject = subject
						p.Report(outcome, budget.Headers{}, took)
						if p.Finish(budget.Finish{Outcome: outcome, Took: took, Silence: took}); outcome == budget.Succeeded {
							return
						}
					}
					syncx.Sleep(r.ctx, wait+wait*time.Duration(subject%100)/60) // Their tries spread out.
				}
			}
			r.wg.Go(func() {
				for ; r.ctx.Err() == nil; syncx.Sleep(r.ctx, time.Minute) {
					if p, err := r.brokers[0].Acquire(r.ctx, "h", budget.Listing, priority.Hot, false); err == nil {
						p.Report(budget.Succeeded, budget.Headers{}, time.Millisecond)
						p.Finish(budget.Finish{})
					}
				}
			})
			repair(100, budget.Succeeded)
			start := time.Now()
			for subject := range uint32(30) {
				r.wg.Go(func() { repair(1+subject, outcome) })
			}
			for range 5 {
				time.Sleep(3 * time.Minute)
				began := time.Now()
				repair(100, budget.Succeeded)
				assert.Less(t, time.Since(began), 3*time.Minute, name)
				t.Log(name, time.Since(began))
			}
			assert.Less(t, float64(requests.Load()), time.Since(start).Seconds()/2, name)
		})
	}
}

func TestRepairsDoNotWaitForAWindowThatFirstLoadsHaveFilled(t *testing.T) {
	withRig(t, 0, func(t *testing.T, r *rig) {
		acquire := func(class priority.Class) (*Permit, error) {
			ctx, cancel := context.WithTimeout(r.ctx, 20*time.Second)
			defer cancel()
			return r.brokers[0].Acquire(ctx, "h", budget.Repo, class, false)
		}
		bodies := 0
		for p, err := acquire(priority.Backfill); err == nil && bodies < 100; p, err = acquire(priority.Backfill) {
			p.Report(budget.Succeeded, budget.Headers{}, time.Millisecond) // Its body never ends.
			bodies++
		}
		assert.Equal(t, 4, bodies)
		_, err := acquire(priority.Repair)
		assert.NoError(t, err)
	})
}
