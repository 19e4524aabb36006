package sched

import (
	"container/list"
	"context"
	"time"
)

const (
	// A strain is a gauge of some replica's, and nothing tells of its end. So one timer looks for all who wait, once in lookEvery.
	lookEvery = 10 * time.Millisecond
	// A look ends once it has found so many still held. The next goes on from there.
	lookAt = 256
)

// Strain says why a store can take nothing but live commits and repairs now, or returns "".
// Other goroutines call it while its work waits. It must be quick, and must not call this package.
type Strain func() string

// Yield is Step for work that is about to bring writes. Unless it is a repair, it also waits for a strain to end.
func Yield(ctx context.Context, strain Strain) error {
	t := taskOf(ctx)
	if t == nil || t.classNow() <= Repair {
		return Step(ctx)
	}
	return t.step(ctx, func() bool { return t.heeds(strain) })
}

// AwaitRoom is Yield, but takes no step unless there is a strain. Thousands may wait for its end, and must not all wake at once.
func AwaitRoom(ctx context.Context, strain Strain) error {
	if t := taskOf(ctx); t == nil || t.classNow() <= Repair || !t.heeds(strain) {
		return ctx.Err()
	}
	defer Done(ctx)
	return Yield(ctx, strain)
}

// heeds reports whether there is a strain, and notes it for the status.
func (s *Scheduler) heeds(strain Strain) bool {
	why := strain()
	if why != "" {
		s.notePause(why)
	}
	return why != ""
}

// siding has the waiters that a core would not help. They sleep on, and go back to their queue once it would.
type siding struct {
	waiters  list.List // of *waiter
	lookedAt time.Time
}

func (s *siding) add(w *waiter) { w.aside = s.waiters.PushBack(w) }

func (s *siding) remove(w *waiter) {
	s.waiters.Remove(w.aside)
	w.aside = nil
}

func (s *siding) look(now time.Time, release func(*waiter)) {
	if now.Sub(s.lookedAt) < lookEvery {
		return
	}
	s.lookedAt = now
	for held := 0; held < min(lookAt, s.waiters.Len()); {
		if w := s.waiters.Front().Value.(*waiter); w.isHeld() {
			s.waiters.MoveToBack(w.aside)
			held++
		} else {
			s.remove(w)
			release(w)
		}
	}
}
