package sweep

import "time"

const (
	// MaxCost is the longest listing that leaves time to repair what it finds
	// within ten minutes.
	MaxCost = 580 * time.Second
	// Even if nothing is announced, a listing ends this soon after the start of
	// the one before. The rest of the ten minutes is for repairs and failovers.
	cycle = 480 * time.Second
	// A gentle listing of a quiet host speeds up if it might end later than this.
	gentleCycle = 360 * time.Second

	calmAfter  = 1500 * time.Millisecond // without an event from any host
	busyPeriod = time.Minute

	// A listing that takes longer than this starts afresh when its host goes
	// quiet, but only so often before one is allowed to end.
	restartCost = 5 * time.Second
	maxRestarts = 3
)

// facts is all that the schedule depends on.
type facts struct {
	now     time.Time
	covered time.Time // when the latest complete listing began
	event   time.Time // the host's latest commit, or else when this owner began
	stream  time.Time // any host's latest commit, or else when the node began
	changed time.Time // when a listing last differed from the one before
	quiet   time.Time // when it was last seen not to be busy
	forced  time.Time // when loss was last suspected

	cost     time.Duration // of a listing at full speed
	spacing  time.Duration // the least between listings that nothing forces
	calm     bool          // the whole stream is quiet
	newShard bool          // one has named the host since a listing last ended

	Outlook
}

// busy says that the host's allowance has better uses, or that a listing would
// be out of date at once. The longer a listing, the surer we want to be that
// the host is quiet, so long as there is time to wait.
func (f facts) busy() bool {
	quietAfter := calmAfter + max(0, min(f.cost, MaxCost-f.cost)/10)
	return f.Loading || f.now.Sub(f.event) < quietAfter
}

// forcedSince counts a tie too: a coarse clock cannot tell which came first.
func (f facts) forcedSince(t time.Time) bool { return !f.forced.IsZero() && !f.forced.Before(t) }

// due is when a listing should begin, as things stand now.
func (f facts) due() time.Time {
	var period time.Duration
	switch {
	case f.forcedSince(f.covered):
		return f.now
	case f.busy():
		period = busyPeriod
	// A lost commit leaves no trace of its host, so when the whole stream stops
	// any host may have lost one.
	case f.newShard, f.event.After(f.covered), f.calm && f.stream.After(f.covered):
		period = max(2*time.Second, time.Duration(f.Hosts)*2*time.Millisecond)
	default:
		idle := min(f.now.Sub(f.event), f.now.Sub(f.changed))
		period = max(idle/2, 3*time.Second, 4*f.cost, time.Duration(f.Hosts)*15*time.Millisecond)
	}
	return f.covered.Add(min(max(period, f.spacing), cycle-f.cost))
}

// full says whether a listing may use all the allowance that others leave.
func (f facts) full() bool {
	pressed := f.now.Sub(f.covered) > gentleCycle-2*f.cost
	return f.forcedSince(f.covered) || !f.busy() && (f.calm || pressed)
}

// stale says whether a listing that began at start is better begun again, as
// only a whole one can show that an account has vanished. An earlier owner's, whose start
// is zero, is finished if there is time for another after it.
func (f facts) stale(start time.Time) bool {
	if start.IsZero() && 2*f.cost < cycle {
		return false
	}
	return f.cost > restartCost && (f.forcedSince(start) || f.spacing == 0 && !f.busy() && f.event.After(start)) && f.full()
}
