package pace

import (
	"context"
	"io"
	"math"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// targetLateness is what the share is steered by. Above it, the share falls by the ratio to the power of steepness.
	targetLateness = 25 * time.Millisecond
	steepness      = 0.3
	// On time, the share grows by up to growth in a period, but not past headroom times its use.
	// So hosts whose allowances have come back do not get the whole node at once.
	growth   = 0.12
	headroom = 2
	// leastCores, or a sixteenth of all if that is more, lets the work in hand end within seconds.
	leastCores = 0.5
	// While repos that are committing wait to be loaded, their commits are later than any that a load delays.
	// So a slow disk or a busy core then leaves this part of the cores. It lasts awaitedFor from the start of each such load.
	awaitedPart = 0.25
	awaitedFor  = 2 * time.Second
	// coreBytes is what each core of the share may download in a second, and about what it can load.
	coreBytes = 56 << 20
	// A step of a loop over records is about a millisecond's work, and a repo of no size is startTime's.
	stepRecords = 512
	stepTime    = time.Millisecond
	startTime   = 300 * time.Microsecond
	// No download begins while so many wait to be read, or one has waited so long to be loaded.
	crowded  = 4
	longWait = 250 * time.Millisecond
	// While queueing goroutines or more are ready to run, a step takes up to napTries naps.
	queueing = 2
	napTries = 2
	nap      = 500 * time.Microsecond
	// savedUp is how much unused share a bucket keeps.
	savedUp = 5 * time.Millisecond
	// quietAfter is the time without commits after which there is nothing to yield to.
	quietAfter = time.Second
)

// adjustLocked steers the share, once in a period.
func (p *Pacer) adjustLocked(l Lateness, elapsed time.Duration, now time.Time) {
	used := float64(max(p.cpu.spent.Swap(0), p.link.spent.Swap(0))) / float64(elapsed)
	p.used += (used - p.used) * min(1, float64(elapsed)/float64(4*period))
	share, late := p.share, float64(l.total())/float64(targetLateness)
	if late > 1 {
		share = min(share, p.used*1.1) * max(0.5, math.Pow(late, -steepness))
	} else {
		share = min(share*(1+growth*(1-late)), max(leastCores, p.used)*headroom)
	}
	if now.Sub(p.awaitedAt) < awaitedFor && l.OnTheWay <= ageNoise && l.OnTheNode <= pauseLateness {
		share = max(share, awaitedPart*p.cores)
	}
	p.share = min(max(share, leastCores, p.cores/16), 2*p.cores)
	p.cpu.setRate(p.share, now)
	p.link.setRate(p.share, now)
	p.flowingAt.Store(&now)
}

// flowing reports whether there are live commits to yield to.
func (p *Pacer) flowing() bool {
	at := p.flowingAt.Load()
	return at != nil && time.Since(*at) < quietAfter
}

// bucket lets work pass at the rate of the share, in order of arrival. It counts in time of one core.
type bucket struct {
	front   chan struct{} // held by the first in line, so that only one waits at an outdated rate
	limiter *rate.Limiter
	spent   atomic.Int64
	waiting atomic.Int32
}

func newBucket() *bucket {
	return &bucket{front: make(chan struct{}, 1), limiter: rate.NewLimiter(rate.Inf, 0)}
}

func (b *bucket) setRate(cores float64, now time.Time) {
	b.limiter.SetLimitAt(now, rate.Limit(cores*float64(time.Second)))
	b.limiter.SetBurstAt(now, int(max(1, cores)*float64(savedUp)))
}

// spend waits for the bucket to hold cost, of at most savedUp, and then runs last.
func (p *Pacer) spend(ctx context.Context, b *bucket, cost time.Duration, last func()) error {
	defer b.spent.Add(int64(cost))
	if !p.flowing() {
		return ctx.Err()
	}
	b.waiting.Add(1)
	defer b.waiting.Add(-1)
	select {
	case b.front <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-b.front }()
	now := time.Now()
	if delay := b.limiter.ReserveN(now, int(cost)).DelayFrom(now); delay > 0 {
		syncx.Sleep(ctx, delay)
	}
	last()
	return ctx.Err()
}

// Start is Wait for a download. They begin one by one, and only while the earlier ones are not queueing,
// since each that begins brings a socket's worth of bytes, and its repo's commits wait from then on.
func (p *Pacer) Start(ctx context.Context, class actor.Class, held func() string) error {
	if class == actor.Repair {
		return ctx.Err()
	} else if err := p.waitWhile(ctx, held); err != nil {
		return err
	}
	if err := p.starts.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.starts.Release(1)
	for (p.link.waiting.Load() >= crowded || p.overdue.Load() > 0 && p.flowing()) && syncx.Sleep(ctx, stepTime) {
	}
	if err := p.waitWhile(ctx, p.pause); err != nil { // Thousands may be waiting, so only the first polls.
		return err
	}
	if class == actor.Hot || class == actor.Busy {
		p.mu.Lock()
		p.awaitedAt = time.Now()
		p.mu.Unlock()
	}
	return p.spend(ctx, p.cpu, startTime, func() {})
}

// joinQueue counts a load as overdue from longWait on, until leave is called.
func (p *Pacer) joinQueue() (leave func()) {
	timer := time.AfterFunc(longWait, func() { p.overdue.Add(1) })
	return func() {
		if !timer.Stop() {
			p.overdue.Add(-1)
		}
	}
}

// Step waits until bulk work may use a core for another millisecond.
func (p *Pacer) Step(ctx context.Context) error { return p.spend(ctx, p.cpu, stepTime, letOthersRun) }

// letOthersRun waits briefly while goroutines are queueing for a core.
func letOthersRun() {
	waiting := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	for range napTries {
		if metrics.Read(waiting); waiting[0].Value.Uint64() < queueing {
			return
		}
		time.Sleep(nap)
	}
}

type pacerKey struct{}

// For returns a context for work of a class. Unless that is a repair, Breathe holds it to the share.
func (p *Pacer) For(ctx context.Context, class actor.Class) context.Context {
	if class == actor.Repair {
		return ctx
	}
	return context.WithValue(ctx, pacerKey{}, p)
}

// Breathe is for the nth turn of a loop over records. About once a millisecond
// it lets live work have the core, which Go would take away only after ten.
func Breathe(ctx context.Context, n int) error {
	if n%stepRecords != 0 {
		return nil
	}
	runtime.Gosched()
	if p, paced := ctx.Value(pacerKey{}).(*Pacer); paced {
		return p.Step(ctx)
	}
	return ctx.Err()
}

// Download holds the reading of an export to the share, unless it is for a repair. TCP then holds back the host.
func (p *Pacer) Download(ctx context.Context, class actor.Class, body io.Reader) io.Reader {
	if class == actor.Repair {
		return body
	}
	return &download{ctx: ctx, pacer: p, body: body}
}

type download struct {
	ctx   context.Context
	pacer *Pacer
	body  io.Reader
	owed  time.Duration
}

// Read pays for what was read before, a step at a time.
func (d *download) Read(b []byte) (int, error) {
	for ; d.owed >= stepTime; d.owed -= stepTime {
		if err := d.pacer.spend(d.ctx, d.pacer.link, stepTime, func() {}); err != nil {
			return 0, err
		}
	}
	n, err := d.body.Read(b)
	if d.owed += time.Duration(float64(n) * float64(time.Second) / coreBytes); err != nil {
		d.pacer.link.spent.Add(int64(d.owed))
		d.owed = 0
	}
	return n, err
}
