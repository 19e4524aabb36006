package sweep

import (
	"math/bits"
	"sync"
	"time"
)

// doubtRate is how many questions a node hurries in a second, over all its hosts.
const doubtRate = 200

// room shares those out. Small hosts go first, so that as many hosts as can be get round in time.
type room struct {
	mu sync.Mutex
	// taken is until when hosts of each size, in powers of two, and the smaller ones have used it up.
	taken [64]time.Time
}

// take reports whether a host of so many repos has room for so many questions, and takes it.
func (r *room) take(now time.Time, repos, questions int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	sizes := r.taken[bits.Len64(uint64(repos)):]
	if now.Before(sizes[0]) {
		return false
	}
	for i, until := range sizes {
		// A second's worth may be made up, since hosts come only once a tick.
		sizes[i] = now.Add(max(until.Sub(now), -time.Second) + roomFor(questions))
	}
	return true
}

func (r *room) giveBack(repos, questions int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	sizes := r.taken[bits.Len64(uint64(repos)):]
	for i, until := range sizes {
		sizes[i] = until.Add(-roomFor(questions))
	}
}

func roomFor(questions int64) time.Duration {
	return time.Duration(questions) * time.Second / doubtRate
}
