package pebbledb

import (
	"sync"
	"time"
)

// Loan is the disk space that some work holds for a while. It is given back a little after the work
// has ended, once the inputs or the abandoned outputs are deleted. So a loan remembers its recent peak.
type Loan struct {
	mu    sync.Mutex
	peak  uint64
	until time.Time
}

// Note says what is held now, and for how long that may stay on the disk.
func (l *Loan) Note(bytes uint64, lingers time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now := time.Now(); bytes >= l.peak || !now.Before(l.until) {
		l.peak, l.until = bytes, now.Add(lingers)
	}
}

// Bytes is what may still be on the disk.
func (l *Loan) Bytes() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Now().Before(l.until) {
		return l.peak
	}
	return 0
}
