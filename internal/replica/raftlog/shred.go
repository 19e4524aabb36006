package raftlog

import "time"

// shredding is a request that the files written so far be deleted, and not reused.
type shredding struct {
	last     uint32 // the newest of them
	deadline time.Time
	done     chan struct{} // nil once it is closed
}

// Shred has every file that the log has now deleted by later calls of Trim, and closes the channel then. Replicas
// that are behind can have their entries until the deadline, and need a snapshot after it. A call replaces the one before.
func (l *Log) Shred(deadline time.Time) <-chan struct{} {
	done := make(chan struct{})
	l.mu.Lock()
	l.toShred = &shredding{deadline: deadline, done: done}
	l.mu.Unlock()
	l.wake.Raise()
	return done
}

func (l *Log) beginShredding(s shredding) {
	s.last = l.active.number
	l.shred = s
	l.dropSpares()
	must(l.rotate())
	l.sync()
}

func (s *shredding) overdue(of *segment) bool {
	return of.number <= s.last && !time.Now().Before(s.deadline)
}

func (l *Log) endShredding() {
	if l.shred.done != nil && (len(l.sealed) == 0 || l.sealed[0].number > l.shred.last) {
		done := l.shred.done
		l.remover.then(func() {
			must(l.dir.Sync())
			close(done)
		})
		l.shred.done = nil
	}
}
