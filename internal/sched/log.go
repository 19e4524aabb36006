package sched

import (
	"context"
	"time"
)

const (
	// coreWindow is how much may be in the log and not yet applied, for each core, in the time that applying it takes.
	coreWindow = 8 * time.Millisecond
	// The window is so many times smaller while commits come, and again while a full memtable waits for the flush of another.
	liveDivisor, backlogDivisor = 3, 4
)

// window is the size of the log's budget. That bounds what stands in front of a live commit in the log, on the links between nodes, and
// at each replica's store. Flushes, compactions and merges follow from those writes, so it also holds loads to what the disk can take.
func (s *Scheduler) window() int64 {
	size := int64(max(4, s.cores.probe.cores())) * int64(coreWindow)
	if s.link.flowing(time.Now()) {
		size /= liveDivisor
	}
	if s.flushesLag.Load() {
		size /= backlogDivisor
	}
	return size
}

// FlushesLag says whether a full memtable waits for the flush of another.
func (s *Scheduler) FlushesLag(lag bool) {
	if s != nil {
		s.flushesLag.Store(lag)
	}
}

// Propose waits until so many rows and bytes may go into the log. The caller gives the
// room back once they have been applied, or will never be.
func Propose(ctx context.Context, strain Strain, rows, bytes int) (release func(), err error) {
	t := taskOf(ctx)
	if err := AwaitRoom(ctx, strain); err != nil || t == nil {
		return func() {}, err
	}
	err = t.await(ctx, func(ctx context.Context, c Class) (err error) {
		if c < t.class {
			c = Rebuild // Most loads are hurried when the disk is slow. They pass the others, and real repairs pass them.
		}
		// This is about how many nanoseconds a replica takes to log and apply them.
		release, err = t.log.draw(ctx, c, int64(rows*1500+bytes*4))
		return err
	})
	return release, err
}
