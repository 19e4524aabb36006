package shard

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// lagTarget is the live lag above which backfill pauses.
const lagTarget = 100 * time.Millisecond

// Pacer admits a node's bulk work so that the stream does not feel it.
//
// Go has no priorities, and Pebble makes batches visible in order, so live work
// is protected by never letting much bulk work stand in front of it: a few
// cores are kept free, and only a few tens of milliseconds of bulk writes may be
// on their way through the log. On top of that, backfill stops while live lag is
// high or any replica's store is strained. Repairs have cores of their own and
// are never stopped.
type Pacer struct {
	repairCores, backfillCores *semaphore.Weighted
	stages                     *semaphore.Weighted // published stages slow readers down
	window                     *semaphore.Weighted
	checks                     chan func() // see checkAhead
	windowSize                 int64

	mu          sync.Mutex
	pausedUntil time.Time
	// The lowest lag in this period and the last. A slow disk or a distant
	// replica raises it, and pausing backfill would not bring it down.
	floor       [2]time.Duration
	periodStart time.Time
	reason      string
	reasonAt    time.Time
}

// NewPacer returns a pacer sized for this process.
func NewPacer() *Pacer {
	cores := int64(runtime.GOMAXPROCS(0))
	p := &Pacer{
		repairCores:   semaphore.NewWeighted(max(2, cores/2)),
		backfillCores: semaphore.NewWeighted(max(2, cores*3/4)),
		stages:        semaphore.NewWeighted(max(8, 2*cores)),
		checks:        make(chan func(), 4096),
		windowSize:    max(4, cores) * int64(8*time.Millisecond),
	}
	p.window = semaphore.NewWeighted(p.windowSize)
	return p
}

// cost estimates how long a replica takes to log and apply some writes.
func (p *Pacer) cost(rows, bytes int) int64 {
	return min(int64(rows)*1500+int64(bytes)*4, p.windowSize/2)
}

// observe takes the lag of the newest commit in an entry.
func (p *Pacer) observe(lag time.Duration, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.periodStart) > 10*time.Second {
		p.floor, p.periodStart = [2]time.Duration{lag, p.floor[0]}, now
	}
	p.floor[0] = min(p.floor[0], lag)
	if over := lag - max(lagTarget, 2*min(p.floor[0], p.floor[1])); over > 0 {
		if until := now.Add(min(over, lagTarget)); until.After(p.pausedUntil) {
			p.pausedUntil = until
		}
	}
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

// wait blocks backfill while live lag is high, or while held returns a reason.
func (p *Pacer) wait(ctx context.Context, class actor.Class, held func() string) error {
	for class != actor.Repair {
		reason, nap := held(), 20*time.Millisecond
		p.mu.Lock()
		now := time.Now()
		if reason == "" && p.pausedUntil.After(now) {
			reason, nap = "live lag is high", p.pausedUntil.Sub(now)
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

// core waits for a share of the CPU. The function that gives it back may be
// called more than once.
func (p *Pacer) core(ctx context.Context, class actor.Class) (release func(), err error) {
	if class == actor.Repair {
		return hold(ctx, p.repairCores, 1)
	}
	return hold(ctx, p.backfillCores, 1)
}

// breathe is for the nth turn of a loop over records. About once a millisecond
// it lets live work have the core, which Go would take away only after ten.
func breathe(ctx context.Context, n int) error {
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

// strain says why this shard's replicas cannot take backfill now.
func (l *Leader) strain() string {
	if l.lead.Strained() {
		return "a replica's store is busy or nearly full"
	}
	return ""
}

// admit waits until w may be proposed. The caller gives the room back once w
// has been applied, or will never be.
func (l *Leader) admit(ctx context.Context, class actor.Class, w *store.Writes) (release func(), err error) {
	p := l.env.Pacer
	if err := p.wait(ctx, class, l.strain); err != nil {
		return nil, err
	}
	return hold(ctx, p.window, p.cost(w.Rows(), w.Len()))
}
