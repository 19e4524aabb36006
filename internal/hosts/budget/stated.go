package budget

import "time"

const (
	// A window is put off by a 150th of its length, up to this much, for clock
	// drift and for delays that no reply shows.
	maxMargin = 250 * time.Millisecond
	// A short window that slides is overrun only when the requests happen to bunch, and not in each.
	overrunMemory   = 2 * time.Minute
	slidingOverruns = 3
)

// stated is a limit that a host states in its headers.
type stated struct {
	ledger
	heard    bool // a reply has come to one of this owner's requests
	paused   Time // until
	lastTake Time

	// byAddress says that the host counts each node apart. No header then shows
	// what the cluster has spent, so the limit is kept by even and tally.
	byAddress bool
	even      even
	tally     tally
	// Overruns that keep coming have the same effect: the window does not renew all at once.
	overruns  int
	overrunAt Time
}

func (l *stated) sliding() bool { return l.overruns >= slidingOverruns }

func (l *stated) evenly() bool { return (l.byAddress || l.sliding()) && l.limit > 0 }

// ready is when a request may go. alone says that nobody else spends the limit.
func (l *stated) ready(now Time, outstanding, overdue int, urgent, alone bool) Time {
	at := l.ledger.ready(now, outstanding, overdue, urgent)
	if l.sliding() && alone && l.heard {
		// The ledger would wait for a renewal that never comes, and the tally knows the count.
		at, outstanding = now, outstanding+overdue
	}
	if l.evenly() {
		at = max(at, l.even.next, l.tally.room(now, l.limit-outstanding, l.window))
	}
	return at
}

func (l *stated) take(now Time) {
	l.lastTake = now
	if l.ledger.take(now); l.evenly() {
		l.even.take(now, l.limit, l.window)
	}
}

func (l *stated) giveBack() {
	if l.evenly() {
		l.even.giveBack(l.limit, l.window)
	}
}

// answered takes in a reply. Its request may have been held up on the way by as much as late.
func (l *stated) answered(now Time, r Report, granted Time, late time.Duration) {
	replied := now - r.Age
	switch {
	case r.Limit > 0:
		l.observe(now, r.Headers, granted, replied-r.Took+late+min(r.Window/150, maxMargin), replied)
	case r.StandIn:
		l.uncounted(standInCost, granted)
	case r.Outcome == Succeeded:
		l.bareSuccess(granted)
	case r.Outcome != Refused:
		l.uncounted(1, granted)
	}
	if r.Outcome >= Succeeded && l.limit > 0 {
		l.tally.add(replied-r.Took, l.window)
	}
}

// overrun takes a refusal that the ledger should have foreseen.
func (l *stated) overrun(now, told Time) {
	l.paused = max(l.paused, told, now+2*firstBackoff)
	switch since := now - l.overrunAt; {
	case l.sliding(), since < l.window/2:
		return
	case since > max(3*l.window, overrunMemory):
		l.overruns = 0
	}
	l.overrunAt, l.overruns = now, l.overruns+1
}
