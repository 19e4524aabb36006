// Package pace shares a node's CPU, disk and links among the stream, repairs, backfill and reads.
//
// Go has no priorities, a link has none, and a log is in order. So live work is protected by never
// letting much other work stand in front of it. One signal, the [Lateness] of live commits, steers one
// share of the node, to which all bulk work is held in steps of about a millisecond.
//
//	Repairs            have cores of their own, and are never slowed
//	Reads              are rationed only in an overload
//	Loads that began   keep to the share (share.go), and end even in an overload
//	New loads, upkeep  begin only while the share has room and the stream is on time
package pace

import (
	"cmp"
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
	// pauseLateness stops new bulk work.
	pauseLateness = 100 * time.Millisecond
	// The relay itself may be what is late, so for that cause a pause has a break once in breakEvery.
	breakEvery = 5 * time.Second
	breakFor   = 200 * time.Millisecond
	// overloadLateness on the node is more than bulk work can have caused.
	overloadLateness = 250 * time.Millisecond
	// A downloaded repo whose commits are waiting yields to a strained store for hurryAfter at most.
	hurryAfter = time.Second
	// HurryBytes is the largest export that is hurried so. A larger one would be late anyway.
	HurryBytes = 64 << 20
)

// Pacer admits one node's work.
type Pacer struct {
	cores                      float64
	repairCores, backfillCores *semaphore.Weighted
	hurriedCores, queryCores   *semaphore.Weighted
	hurried                    atomic.Int32 // loads whose patience has ended
	overdue                    atomic.Int32 // loads that have waited longWait for a core
	window                     *semaphore.Weighted
	windowSize                 int64
	cpu, link                  *bucket
	starts                     *semaphore.Weighted
	flowingAt                  atomic.Pointer[time.Time]

	mu           sync.Mutex
	lag          gauge
	ages, delays map[string]*gauge // by source
	judgedAt     time.Time
	behindAt     time.Time
	awaitedAt    time.Time
	overloadedAt time.Time
	share, used  float64 // in cores
	reason       string  // why bulk work last had to wait
	reasonAt     time.Time
}

// New returns a pacer sized for this process.
func New() *Pacer {
	cores := int64(runtime.GOMAXPROCS(0))
	p := &Pacer{
		cores:         float64(cores),
		repairCores:   semaphore.NewWeighted(max(2, cores/2)),
		backfillCores: semaphore.NewWeighted(max(2, cores*3/4)),
		hurriedCores:  semaphore.NewWeighted(max(2, cores/2)),
		queryCores:    semaphore.NewWeighted(max(1, cores/8)),
		windowSize:    max(4, cores) * int64(8*time.Millisecond),
		cpu:           newBucket(),
		link:          newBucket(),
		starts:        semaphore.NewWeighted(1),
		lag:           gauge{quantile: 0.9, least: 1, memory: lagMemory},
		ages:          map[string]*gauge{},
		delays:        map[string]*gauge{},
		share:         float64(cores) / 4,
	}
	p.window = semaphore.NewWeighted(p.windowSize)
	return p
}

// State is what the status shows of a pacer.
type State struct {
	// LateSeconds is how much later than usual commits are applied, from their arrival on.
	LateSeconds float64 `json:"late_s"`
	// Share is how many cores' worth of bulk work is allowed, and Used how many there has just been.
	// Both are 0 while no commits come, since nothing is held back then.
	Share      float64 `json:"share_cores"`
	Used       float64 `json:"used_cores"`
	Overloaded bool    `json:"overloaded,omitempty"`
}

// State is as of now.
func (p *Pacer) State() State {
	s := State{LateSeconds: p.Lateness().OnTheNode.Round(time.Millisecond).Seconds(), Overloaded: p.Overloaded()}
	if p.flowing() {
		p.mu.Lock()
		defer p.mu.Unlock()
		s.Share, s.Used = math.Round(100*p.share)/100, math.Round(100*p.used)/100
	}
	return s
}

// Overloaded reports whether the stream has just been later than stopping backfill would cure.
func (p *Pacer) Overloaded() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.overloadedAt) < latenessLasts
}

// Query admits a read of an app's state. They cost whatever their callers choose,
// so an overloaded node gives them only an eighth of its cores.
func (p *Pacer) Query(ctx context.Context) (release func(), err error) {
	return p.ration(ctx, p.queryCores)
}

func (p *Pacer) ration(ctx context.Context, cores *semaphore.Weighted) (release func(), err error) {
	if !p.Overloaded() {
		return func() {}, nil
	}
	return hold(ctx, cores, 1)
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

// pause says why no bulk work may begin, or returns "".
func (p *Pacer) pause() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	switch l := p.latenessLocked(now); {
	case now.Sub(p.behindAt) < latenessLasts:
		return "the stream is being caught up with"
	case l.OnTheNode > pauseLateness:
		return "live lag is high"
	case l.total() > pauseLateness && now.Sub(now.Truncate(breakEvery)) >= breakFor:
		return "the stream is arriving late"
	}
	return ""
}

// Wait blocks new bulk work while the stream is late, or while held returns a reason.
func (p *Pacer) Wait(ctx context.Context, class actor.Class, held func() string) error {
	if class == actor.Repair {
		return ctx.Err()
	}
	return p.waitWhile(ctx, func() string { return cmp.Or(held(), p.pause()) })
}

// carryOn is Wait for work that has begun, which only the share slows for the stream's sake.
// A hurried load may be that work, or need what it holds.
func (p *Pacer) carryOn(ctx context.Context, class actor.Class, held func() string) error {
	return p.waitWhile(ctx, func() string {
		if class == actor.Repair || p.hurried.Load() > 0 {
			return ""
		}
		return held()
	})
}

func (p *Pacer) waitWhile(ctx context.Context, why func() string) error {
	for reason := why(); reason != ""; reason = why() {
		p.mu.Lock()
		p.reason, p.reasonAt = reason, time.Now()
		p.mu.Unlock()
		if !syncx.Sleep(ctx, 20*time.Millisecond) {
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
	if class != actor.Repair {
		err = p.waitWhile(patience, held)
	}
	leave := p.joinQueue()
	defer leave()
	if err == nil {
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
	// This is about how long a replica takes to log and apply them.
	return hold(ctx, p.window, min(int64(rows*1500+bytes*4), p.windowSize))
}

// Yield blocks background work while live lag is high, or while held gives a reason.
func (p *Pacer) Yield(ctx context.Context, held func() string) error {
	return p.Wait(ctx, actor.Backfill, held)
}
