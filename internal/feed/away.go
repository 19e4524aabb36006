package feed

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// A shard feed that the tail cannot serve goes away to a replica, with a goroutine and a call of its own.
// A reader has one for each shard, and readers come in thousands. So each is charged before it starts.

const (
	// awayBytes is about what such a goroutine and its call take.
	awayBytes = 16 << 10
	// newsCalls are under way at most for the live readers without a consumer, and as many for those that replay.
	// Each shard has its own part, and at least leastNewsCalls.
	newsCalls, leastNewsCalls = 128, 2
	// openings is how many consumers are opened at once. One that takes longer than openingLasts makes way.
	openings     = 16
	openingLasts = 200 * time.Millisecond
)

func (r *Reader[T]) sendAway(l *shardFeed) {
	l.away, r.leaving = true, append(r.leaving, l)
	r.startLeavers()
}

// startLeavers starts all while memory is ample, and otherwise one at a time.
func (r *Reader[T]) startLeavers() {
	for len(r.leaving) > 0 {
		if r.reading == 0 {
			r.sub.charge(awayBytes)
		} else if !r.sub.reserveIfAmple(awayBytes) {
			return
		}
		r.startLeaver()
	}
}

// passStalled starts one more if those that are away have brought nothing since the last call. Their shards may be down.
func (r *Reader[T]) passStalled() {
	if r.stalled && len(r.leaving) > 0 {
		if err := r.sub.reserve(r.sub.ctx, awayBytes); err != nil {
			r.sub.stop(err)
			return
		}
		r.startLeaver()
	}
	r.stalled = true
}

// startLeaver gives back the memory that its caller has taken.
func (r *Reader[T]) startLeaver() {
	l := r.leaving[0]
	r.leaving, r.reading, r.stalled = r.leaving[1:], r.reading+1, false
	r.sub.done.Go(func() {
		defer r.sub.charge(-awayBytes)
		if err := r.readPages(l); err != nil {
			r.sub.stop(fmt.Errorf("shard %d: %w", l.shard, err))
		}
	})
}

// awaitOpening keeps a crowd of consumers from all calling every shard at once. It returns early if ctx ends.
func (s *Service) awaitOpening(ctx context.Context) (done func()) {
	if s.openings.Acquire(ctx, 1) != nil {
		return func() {}
	}
	release := sync.OnceFunc(func() { s.openings.Release(1) })
	timer := time.AfterFunc(openingLasts, release)
	return func() {
		timer.Stop()
		release()
	}
}
