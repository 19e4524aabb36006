package retention

import (
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
)

// logAge tells how old the change log's entries surely are. Their positions are dates, but by the clock of whoever
// led then, and this node's clock may be wrong too. So no entry expires on one reading of the date.
type logAge struct {
	seen []logSighting // oldest first
}

// logSighting is the log's head at one moment.
type logSighting struct {
	at   time.Time // for its monotonic reading
	date time.Time // as [clock.Wall.Witnessed] gave it
	head uint64
}

// note returns the latest sighting that is at least ago old, or the zero one.
func (a *logAge) note(now logSighting, ago time.Duration) logSighting {
	a.seen = append(a.seen, now)
	for len(a.seen) > 1 && now.at.Sub(a.seen[1].at) >= ago {
		a.seen = a.seen[1:]
	}
	if now.at.Sub(a.seen[0].at) < ago {
		return logSighting{}
	}
	return a.seen[0]
}

// retention lets an entry expire only if it was in the log at an earlier sighting, and is too old by the dates of both.
func (a *logAge) retention(limits Limits, now logSighting) changelog.Retention {
	then := a.note(now, min(limits.Least, limits.Age))
	expiredBy := func(s logSighting) uint64 { return changelog.PositionAt(s.date.Add(now.at.Sub(s.at)).Add(-limits.Age)) }
	keep := changelog.Retention{Age: limits.Age, Least: limits.Least, Young: min(then.head, expiredBy(then), expiredBy(now)) + 1}
	if limits.Least <= limits.Age {
		keep.Settled = then.head
	}
	return keep
}
