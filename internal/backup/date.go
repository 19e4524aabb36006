package backup

import (
	"time"

	"github.com/larkfeed/atmirror/internal/clock"
)

// date is what the schedule goes by: the machine's, unless the servers agree that it is ahead. Theirs has only whole seconds.
// They cannot put it forward, since that would let them expire every backup.
func (s *Source) date() time.Time {
	if s.wall.Skew() > clock.Tolerance {
		return s.wall.Agreed()
	}
	return time.Now()
}

// awaitsDate reports whether the node has just started, and has yet to hear from those servers.
func (s *Source) awaitsDate() bool { return s.wall.Canvassing.Load() && s.wall.Heard().IsZero() }

// expiredBefore trusts a clock that no server has borne out only up to when the backup after the previous one was due.
func (s *Source) expiredBefore(previous time.Time) time.Time {
	now := s.date()
	if due := previous.Add(s.schedule.Every); s.wall.Heard().IsZero() && due.Before(now) {
		now = due
	}
	return now.Add(-s.schedule.Keep)
}
