package hoststream

import "time"

// A relay that throttles a host brings its commits later and later, and no flow stops. A host whose clock is slow
// looks the same. Only its own stream can tell them apart: it is then ahead of the relays, or it is not.

// A host is late once lateReports in a row, over lateFor, have had its commits lateBy older than usual.
const lateReports, lateFor, lateBy = 8, 2 * time.Second, 3 * time.Second

// A host that seldom commits cannot wait for so many. It is late after two reports that are seldom apart.
const seldom = 30 * time.Second

// lateness is how old a host's commits are when the relays bring them.
type lateness struct {
	usual, latest time.Duration
	reports       int
	first, last   time.Time // of those
}

// note takes the age of a report's newest commit. If other hosts' are old too, the delay may be the mirror's own.
func (l *lateness) note(age time.Duration, othersAreTimely bool, now time.Time) {
	switch {
	case age < l.usual+lateBy:
		*l = lateness{usual: min(l.usual, max(age, 0))}
	case othersAreTimely:
		if l.reports++; l.reports == 1 {
			l.first = now
		}
		l.latest, l.last = age, now
	}
}

func (l *lateness) isLate() bool {
	lasted := l.last.Sub(l.first)
	return l.reports >= lateReports && lasted >= lateFor || l.reports >= 2 && lasted >= seldom
}

// compared takes the end of the host's own stream.
func (l *lateness) compared(wasAhead bool) {
	if !l.isLate() {
		return // It was opened for something else.
	} else if !wasAhead {
		l.usual = l.latest
	}
	l.reports = 0
}
