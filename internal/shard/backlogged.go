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
