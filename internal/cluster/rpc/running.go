package rpc

import "sync"

// A node runs at most so many handlers of one method, and the callers of any more try again. Each shard has
// a share of its own, so one that is stuck holds up no other.
const (
	MaxRunning    = 8192
	leastPerShard = 64
)

const tooManyRunning = "too many such calls are running"

// running counts a method's handlers on this node.
type running struct {
	mu     sync.Mutex
	bySlot map[int]int
}

// enter reports whether a slot has room for another. If it has, the caller must leave.
func (r *running) enter(slot, shards int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.bySlot[slot] >= max(leastPerShard, MaxRunning/max(shards, 1)) {
		return false
	} else if r.bySlot == nil {
		r.bySlot = map[int]int{}
	}
	r.bySlot[slot]++
	return true
}

func (r *running) leave(slot int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.bySlot[slot]--
}
