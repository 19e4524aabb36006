package sched

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// coreWindow is how much may be in the log and not yet applied, for each core, in the time that applying it takes.
	coreWindow = 8 * time.Millisecond
	// While commits come, a load's writes count so many times over: the more, the slower the log's syncs are.
	leastMarkup, mostMarkup = 3.0, 24.0
	// A sync is slow if it takes slowSync more than twice the quickest of the last syncMemory or so.
	slowSync   = 15 * time.Millisecond
	syncMemory = time.Minute
)

// logRoom bounds what stands in front of a live commit in the log, on the links between nodes, and at each replica's store.
// Flushes, compactions and merges follow from those writes, so it also holds loads to what the disk can take.
type logRoom struct {
	window *semaphore.Weighted
	size   int64

	mu        sync.Mutex
	markup    float64
	quickest  lowest
	slowest   time.Duration // since steeredAt
	steeredAt time.Time
}

func newLogRoom(cores int) *logRoom {
	size := int64(max(4, cores)) * int64(coreWindow)
	return &logRoom{window: semaphore.NewWeighted(size), size: size, markup: leastMarkup, quickest: lowest{memory: syncMemory}}
}

// Synced takes the time of one of the log's syncs.
func (s *Scheduler) Synced(took time.Duration) {
	if s == nil {
		return
	}
	l, now := s.log, time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.quickest.add(took, now)
	if l.slowest = max(l.slowest, took); now.Sub(l.steeredAt) < period {
		return
	} else if l.slowest > slowSync+2*l.quickest.value() {
		l.markup = min(l.markup*1.5, mostMarkup)
	} else {
		l.markup = max(l.markup*0.97, leastMarkup)
	}
	l.slowest, l.steeredAt = 0, now
}

func (l *logRoom) markupNow() float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.markup
}

// Propose waits until so many rows and bytes may go into the log. The caller gives the
// room back once they have been applied, or will never be.
func Propose(ctx context.Context, strain Strain, rows, bytes int) (release func(), err error) {
	t := taskOf(ctx)
	if err := AwaitRoom(ctx, strain); err != nil || t == nil {
		return func() {}, err
	}
	// This is about how many nanoseconds a replica takes to log and apply them.
	cost := float64(rows*1500 + bytes*4)
	if t.link.flowing(time.Now()) {
		if t.class > Repair { // Hurried or not, since most loads are hurried when the disk is slow.
			cost *= t.log.markupNow()
		} else {
			cost *= leastMarkup
		}
	}
	return hold(ctx, t.log.window, min(int64(cost), t.log.size))
}
