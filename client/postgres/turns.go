package postgres

import (
	"slices"
	"sync"
	"time"
)

const turnsFor = time.Minute

// isConflict reports a deadlock, a serialization failure or a lock timeout.
func isConflict(err error) bool {
	return slices.Contains([]string{"40P01", "40001", "55P03"}, sqlState(err))
}

// turns has the workers write one at a time for a while after a conflict. One
// worker's failure rolls all of them back, so side by side they would meet again.
type turns struct {
	mu    sync.RWMutex
	until time.Time
}

func newTurns(conflicted bool) *turns {
	if !conflicted {
		return &turns{}
	}
	return &turns{until: time.Now().Add(turnsFor)}
}

// take waits until a transaction may begin.
func (t *turns) take() (end func()) {
	if time.Now().Before(t.until) {
		t.mu.Lock()
		return t.mu.Unlock
	}
	t.mu.RLock()
	return t.mu.RUnlock
}
