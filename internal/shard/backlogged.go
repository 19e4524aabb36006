package shard

import "time"

// Backlogged reports whether the shard is working through old frames of every source.
// Those of a replay have only just arrived, so OwnDelay does not show them.
func (l *Leader) Backlogged() bool {
	for _, s := range l.streams {
		if sub := s.sub.Load(); sub == nil || s.movedAt.Load().Add(time.Second) < l.clock.now() || !(*sub).Behind() {
			return false
		}
	}
	return len(l.streams) > 0
}

// Progress changes whenever the shard takes up a frame, or has done with one.
func (l *Leader) Progress() (mark int64) {
	for _, s := range l.streams {
		s.mu.Lock()
		for _, b := range s.batches {
			mark += int64(b.through)<<16 + int64(b.left)
		}
		s.mu.Unlock()
	}
	return mark
}
