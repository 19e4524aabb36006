package feed

import (
	"context"
	"slices"
	"sync"
)

// turnQueue is a weighted semaphore for the pages that a reader's shards have in hand. Every other turn goes to the shard
// that is furthest behind, so that a large grant is worked off early, and the rest go in order of arrival, so that none starves.
type turnQueue struct {
	mu        sync.Mutex
	free      int
	waiting   []*turnWaiter
	byArrival bool // is the next turn's rule
}

type turnWaiter struct {
	bytes    int
	position uint64
	given    chan struct{}
}

// acquire fails only once the reader is over, so it does not tidy up then.
func (q *turnQueue) acquire(ctx context.Context, bytes int, position uint64) error {
	w := &turnWaiter{bytes, position, make(chan struct{})}
	q.mu.Lock()
	q.waiting = append(q.waiting, w)
	q.giveLocked()
	q.mu.Unlock()
	select {
	case <-w.given:
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (q *turnQueue) release(bytes int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.free += bytes
	q.giveLocked()
}

func (q *turnQueue) giveLocked() {
	for len(q.waiting) > 0 {
		next := 0
		for i := 1; i < len(q.waiting) && !q.byArrival; i++ {
			if q.waiting[i].position < q.waiting[next].position {
				next = i
			}
		}
		w := q.waiting[next]
		if w.bytes > q.free {
			return
		}
		q.free, q.waiting, q.byArrival = q.free-w.bytes, slices.Delete(q.waiting, next, next+1), !q.byArrival
		close(w.given)
	}
}
