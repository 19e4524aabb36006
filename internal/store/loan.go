package store

import (
	"sync"
	"time"
)

// loan is the disk space that some work holds for a while. It is given back a little after the work
// has ended, once the inputs or the abandoned outputs are deleted. So a loan remembers its recent peak.
type loan struct {
	mu    sync.Mutex
	peak  uint64
	until time.Time
}

// note says what is held now, and for how long that may stay on the disk.
func (l *loan) note(bytes uint64, lingers time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now := time.Now(); bytes >= l.peak || !now.Before(l.until) {
		l.peak, l.until = bytes, now.Add(lingers)
	}
}

func (l *loan) bytes() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Now().Before(l.until) {
		return l.peak
	}
	return 0
}
