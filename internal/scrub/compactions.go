package scrub

import (
	"sync"
	"time"
)

// A compaction also reads what no replica's scan does, such as deleted rows. No rebuild follows from damage there.

const (
	// stuckAfter gives a rebuild or a repair time to remove the damage.
	stuckAfter = time.Minute
	// failuresEnd is a pause that ends a run of failures. Pebble tries a failed compaction again at once.
	failuresEnd = 30 * time.Second
)

// failures is the latest run of compactions that have met damage.
type failures struct {
	mu          sync.Mutex
	first, last time.Time
	err         error
}

// AddCompaction takes the error of a compaction that has met a damaged file.
func (r *Reports) AddCompaction(err error) {
	f, now := &r.compactions, time.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	if now.Sub(f.last) > failuresEnd {
		f.first = now
	}
	f.last, f.err = now, err
}

// lasting returns the last error of a run that has lasted and goes on, or nil.
func (f *failures) lasting() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.last) > failuresEnd || f.last.Sub(f.first) < stuckAfter {
		return nil
	}
	return f.err
}
