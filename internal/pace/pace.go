// Package pace shares a node's CPU and log among the stream, repairs, backfill and reads.
package pace

import (
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// Live lag above brakeLag narrows the window by a fifth, at most once in
	// brakeEvery. It widens again, to double in brakeEases.
	brakeLag     = 45 * time.Millisecond
	brakeEvery   = 100 * time.Millisecond
	brakeEases   = 2 * time.Second
	maxNarrowing = 8
	// pauseLag is the live lag above which backfill stops.
	pauseLag = 100 * time.Millisecond
	// overloadLag is the live lag that stopping backfill has evidently not cured. It counts for overloadFor.
	overloadLag = 250 * time.Millisecond
	overloadFor = 500 * time.Millisecond
	// behindPause stops backfill after a frame from the stream's backlog.
	behindPause = 500 * time.Millisecond
	// A downloaded repo whose commits are waiting yields for hurryAfter at most,
	// unless it is over HurryBytes, and would be late anyway.
	hurryAfter = time.Second
	HurryBytes = 64 << 20
)

// Pacer admits a node's bulk work so that the stream does not feel it.
//
// Go has no priorities, and Pebble makes batches visible in order, so live work
// is protected by never letting much bulk work stand in front of it: a few
// cores are kept free, and only a few tens of milliseconds of bulk writes may be
// on their way through the log. That window narrows as live lag rises, and
// backfill stops while lag is high, the stream is behind or any replica's store
// is strained. Repairs have cores of their own and are never stopped. Nor for
// long is a download that commits are waiting for.
type Pacer struct {
	repairCores, backfillCores *semaphore.Weighted
	hurriedCores, queryCores   *semaphore.Weighted
	pageCores                  *semaphore.Weighted
	hurried                    atomic.Int32 // loads whose patience has ended
	window                     *semaphore.Weighted
	checks                     chan func() // see CheckAhead
	turns                      *turns
	windowSize                 int64

	mu          sync.Mutex
	lowLag      recentLow
	transit     transit
	narrowing   float64 // as of brakedAt
	brakedAt    time.Time
	pausedUntil time.Time
	pausedFor   string
	overloadAt  time.Time
	reason      string // why backfill last had to wait
	reasonAt    time.Time
}

// New returns a pacer sized for this process.
func New() *Pacer {
	cores := int64(runtime.GOMAXPROCS(0))
	p := &Pacer{
		repairCores:   semaphore.NewWeighted(max(2, cores/2)),
		backfillCores: semaphore.NewWeighted(max(2, cores*3/4)),
		hurriedCores:  semaphore.NewWeighted(max(2, cores/2)),
		queryCores:    semaphore.NewWeighted(max(1, cores/8)),
		pageCores:     semaphore.NewWeighted(max(2, cores/4)),
		checks:        make(chan func(), 4096),
		turns:         newTurns(int(cores)),
		windowSize:    max(4, cores) * int64(8*time.Millisecond),
	}
	p.window = semaphore.NewWeighted(p.windowSize)
	return p
}

// cost estimates how long a replica takes to log and apply some writes, and so
// how much of the window they take.
func (p *Pacer) cost(rows, bytes int) int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(int64(float64(rows*1500+bytes*4)*p.narrowingLocked(time.Now())), p.windowSize)
}

// narrowingLocked returns how many times narrower the window is than at rest.
func (p *Pacer) narrowingLocked(now time.Time) float64 {
	return max(1, p.narrowing*math.Exp2(-float64(now.Sub(p.brakedAt))/float64(brakeEases)))
}

func (p *Pacer) brakeLocked(now time.Time) {
	if now.Sub(p.brakedAt) > brakeEvery {
		p.narrowing, p.brakedAt = min(1.25*p.narrowingLocked(now), maxNarrowing), now
	}
}

func (p *Pacer) pauseLocked(until time.Time, why string) {
	if until.After(p.pausedUntil) {
		p.pausedUntil, p.pausedFor = until, why
	}
}

// Observe takes the lag of the newest commit in an entry.
func (p *Pacer) Observe(lag time.Duration, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	// A slow disk or a distant replica raises even the lowest lag, and holding
	// backfill back would not bring that down.
	floor := 2 * p.lowLag.add(lag, now, 10*time.Second)
	if lag > max(brakeLag, floor) {
		p.brakeLocked(now)
	}
	if over := lag - max(pauseLag, floor); over > 0 {
		p.pauseLocked(now.Add(min(over, pauseLag)), "live lag is high")
	}
	if lag > max(overloadLag, floor) {
		p.overloadAt = now
	}
}

// Overloaded reports whether the stream is late even with backfill stopped.
func (p *Pacer) Overloaded() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.overloadAt) < overloadFor
}

// Query admits a read of an app's state. They cost whatever their callers choose,
// so an overloaded node gives them only an eighth of its cores.
func (p *Pacer) Query(ctx context.Context) (release func(), err error) {
	return p.ration(ctx, p.queryCores)
}

// Page admits a read of one page of a change log. Live changes reach consumers this way too, and a
// page's work is bounded, so pages never queue behind queries. An overloaded node gives them a quarter of its cores.
func (p *Pacer) Page(ctx context.Context) (release func(), err error) {
	return p.ration(ctx, p.pageCores)
}

func (p *Pacer) ration(ctx context.Context, cores *semaphore.Weighted) (release func(), err error) {
	if !p.Overloaded() {
		return func() {}, nil
	}
	return hold(ctx, cores, 1)
}

// Behind says that a shard is working through old frames, which the lag since their arrival does not show.
func (p *Pacer) Behind(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pauseLocked(now.Add(behindPause), "the stream is being caught up with")
}

// Paused says why backfill has had to wait in the last second, or returns "".
func (p *Pacer) Paused() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.reasonAt) > time.Second {
		return ""
	}
	return p.reason
}

// Wait blocks backfill while live lag is high, or while held returns a reason.
func (p *Pacer) Wait(ctx context.Context, class actor.Class, held func() string) error {
	return p.waitWhile(ctx, func() bool { return class != actor.Repair }, held)
}

// carryOn is Wait for work that has begun. A hurried load may be that work, or need what it holds.
func (p *Pacer) carryOn(ctx context.Context, class actor.Class, held func() string) error {
	return p.waitWhile(ctx, func() bool { return class != actor.Repair && p.hurried.Load() == 0 }, held)
}

func (p *Pacer) waitWhile(ctx context.Context, yielding func() bool, held func() string) error {
	for yielding() {
		reason, nap := held(), 20*time.Millisecond
		p.mu.Lock()
		now := time.Now()
		if reason == "" && p.pausedUntil.After(now) {
			reason, nap = p.pausedFor, p.pausedUntil.Sub(now)
		}
		if reason != "" {
			p.reason, p.reasonAt = reason, now
		}
		p.mu.Unlock()
		if reason == "" || !syncx.Sleep(ctx, nap) {
			break
		}
	}
	return ctx.Err()
}

// Core waits for a share of the CPU. The function that gives it back may be
// called more than once.
func (p *Pacer) Core(ctx context.Context, class actor.Class) (release func(), err error) {
	if class == actor.Repair {
		return hold(ctx, p.repairCores, 1)
	}
	return hold(ctx, p.backfillCores, 1)
}

// Begin waits until a change may start, and for a core. Once patience ends it goes ahead of the rest.
func (p *Pacer) Begin(ctx, patience context.Context, class actor.Class, held func() string) (release func(), err error) {
	if err = p.Wait(patience, class, held); err == nil {
		release, err = p.Core(patience, class)
	}
	if err != nil {
		return hold(ctx, p.hurriedCores, 1)
	}
	return release, nil
}

// Patience returns a context for Begin, which ends once hurryAfter has passed
// and awaited has been raised. Call done when the load is over.
func (p *Pacer) Patience(ctx context.Context, awaited syncx.Signal) (patience context.Context, done func()) {
	ctx, end := context.WithCancel(ctx)
	patience, hurry := context.WithCancel(ctx)
	timer := time.AfterFunc(hurryAfter, func() {
		if awaited.Wait(ctx) {
			p.hurried.Add(1)
			context.AfterFunc(ctx, func() { p.hurried.Add(-1) })
		}
		hurry()
	})
	return patience, func() { timer.Stop(); end() }
}

// Breathe is for the nth turn of a loop over records. About once a millisecond
// it lets live work have the core, which Go would take away only after ten.
func Breathe(ctx context.Context, n int) error {
	if n%512 != 0 {
		return nil
	}
	runtime.Gosched()
	return ctx.Err()
}

func hold(ctx context.Context, s *semaphore.Weighted, n int64) (release func(), err error) {
	if err := s.Acquire(ctx, n); err != nil {
		return nil, err
	}
	return sync.OnceFunc(func() { s.Release(n) }), nil
}

// Admit waits until so many rows and bytes may be proposed. The caller gives the
// room back once they have been applied, or will never be.
func (p *Pacer) Admit(ctx context.Context, class actor.Class, held func() string, rows, bytes int) (release func(), err error) {
	if err := p.carryOn(ctx, class, held); err != nil {
		return nil, err
	}
	return hold(ctx, p.window, p.cost(rows, bytes))
}

// Yield blocks background work while live lag is high, or while held gives a reason.
func (p *Pacer) Yield(ctx context.Context, held func() string) error {
	return p.Wait(ctx, actor.Backfill, held)
}
