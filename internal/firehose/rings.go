package firehose

import "sync"

// Rings keeps a node's memory for frames from growing with the number of its
// sources. A ring may take what the others leave, and always an even share.
type Rings struct {
	mu    sync.Mutex
	bytes map[*Source]int
}

// share notes how much a source holds, and returns its part of limit.
func (r *Rings) share(s *Source, holds, limit int) int {
	if r == nil {
		return limit
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.bytes == nil {
		r.bytes = map[*Source]int{}
	}
	r.bytes[s] = holds
	left := limit
	for _, bytes := range r.bytes {
		left -= bytes
	}
	// All may grow at once, so each gets only its part of what is left.
	if left > 0 {
		left /= len(r.bytes)
	}
	return max(holds+left, limit/len(r.bytes))
}

func (r *Rings) forget(s *Source) {
	if r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.bytes, s)
	}
}
