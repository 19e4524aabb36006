package shard

import (
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/staleness"
)

// Replaying reports whether a new leader is still reading old events in every stream. The repos that lack
// the later ones count as in step meanwhile, since nothing has yet shown otherwise.
func (l *Leader) Replaying() bool {
	for _, s := range l.streams {
		if !s.replaying(actor.At(l.env.Wall.Now())) {
			return false
		}
	}
	return len(l.streams) > 0
}

func (s *stream) replaying(now actor.Time) bool {
	sub, date := s.sub.Load(), s.date.Load()
	old := date != 0 && time.Duration(now-date)*time.Millisecond > staleness.Promised
	return old && !s.caughtUp.Load() && (sub == nil || (*sub).Behind())
}
