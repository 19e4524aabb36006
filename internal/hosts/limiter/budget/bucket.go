package budget

import "time"

const (
	firstBackoff = 100 * time.Millisecond
	maxBackoff   = 30 * time.Second

	// A probe for the end of a guessed window goes this much after it.
	probeJitter = 30 * time.Millisecond
	// After a first reply this slow, each guess is made twice.
	slowFirstReply = 120 * time.Millisecond
	// A window is put off by a 150th of its length, up to this much, for clock
	// drift and for delays that no reply shows.
	maxMargin = 250 * time.Millisecond
	// A short window that slides is overrun only when the requests happen to bunch, and not in each.
	overrunMemory   = 2 * time.Minute
	slidingOverruns = 3
)

// bucket is one of a host's rate limits. A request needs the consent of both
// the ledger and the pace.
type bucket struct {
	ledger ledger
	pace   pace

	heard       bool // a reply has come to one of this owner's requests
	paused      Time // until
	askedToWait Time // likewise, by Retry-After
	shut        *shutdown

	heir     heir
	shedding shedding
	quota    quota
	tally    tally
	// byAddress says that the host counts each node apart. No header then shows
	// what the cluster has spent, so the stated limit is kept by even and tally.
	byAddress bool
	even      even
	// sliding has the same effect, and follows from overruns that keep coming.
	sliding   bool
	overruns  int
	overrunAt Time

	served    Time // when the latest request to be served was granted
	refusedAt Time // when the latest unexplained refusal was heard
	refusals  int  // running, while the host is selective
	clients   map[uint64]*client
}

// shutdown lasts from a refusal that headers did not explain to the next success.
type shutdown struct {
	since   Time
	closed  Time  // when the host was last known to be shut
	probe   Time  // when the latest pause ended
	guessed bool  // the probe is at the end of a usual window, not at a blind backoff
	pace    pace  // as it was, before any probe
	reset   int64 // of the window in which it began
	used    int   // of that window, by the headers

	refusals int
	node     uint64        // that was refused last
	told     time.Duration // the longest Retry-After
	served   int           // by General and Repo together, in a window's length before it
	tallied  int           // of those, by their replies, which a refusal can overtake
	alone    bool          // the other of those two was served meanwhile
}

func newBucket() bucket { return bucket{pace: newPace(firstRate)} }

// probing says that only one request at a time may go.
func (b *bucket) probing() bool { return !b.heard || b.shut != nil }

func (b *bucket) ready(now Time, outstanding, overdue int, urgent, alone bool) Time {
	if at := max(b.quota.ready(now, outstanding), b.heir.next); at > now {
		return max(at, b.paused)
	}
	at := max(b.paused, b.ledger.ready(now, outstanding, overdue, urgent))
	if b.sliding && alone && b.heard {
		// The ledger would wait for a renewal that never comes. The tally knows the count, unless others add to it.
		at, outstanding = b.paused, outstanding+overdue
	}
	if at > now {
		// A host may overstate its window, so it is asked now and then.
		if outstanding > 0 || now-b.pace.lastTake < MaxPause || b.paused > now {
			return at
		}
	}
	if l := &b.ledger; b.evenly() {
		if at := max(b.even.next, b.tally.room(now, l.limit-l.hidden-outstanding, l.window)); at > now {
			return min(at, max(now, b.pace.lastTake+MaxPause))
		}
	}
	return b.pace.ready(now)
}

func (b *bucket) evenly() bool { return (b.byAddress || b.sliding) && b.ledger.limit > 0 }

func (b *bucket) take(now Time) {
	b.ledger.take(now)
	b.heir.take(now, &b.ledger)
	b.pace.take(now)
	if b.evenly() {
		b.even.take(now, b.ledger.limit-b.ledger.hidden, b.ledger.window)
	}
}

func (b *bucket) giveBack() {
	b.pace.tokens++
	b.heir.giveBack()
	if b.evenly() {
		b.even.giveBack(b.ledger.limit-b.ledger.hidden, b.ledger.window)
	}
}

// rate is the allowance in requests a second, or zero if no limit is known.
func (b *bucket) rate() (r float64) {
	if r = b.quota.rate(); b.ledger.limit > 0 {
		r = b.ledger.rate()
	}
	if b.pace.known() && (r == 0 || b.pace.rate < r) {
		r = b.pace.rate
	}
	return r
}

// answered takes in a reply. Its request may have been held up on the way by as much as late.
// It returns the shutdown that the reply has ended, if any.
func (b *bucket) answered(now Time, r Report, granted Time, late time.Duration) (ended *shutdown) {
	replied := now - r.Age
	counted := replied - r.Took + late + min(r.Window/150, maxMargin)
	explained := r.Limit > 0 && r.Remaining == 0
	switch {
	case r.Limit > 0:
		b.ledger.observe(now, r.Headers, granted, counted, replied)
		if b.pace.ceiling == 0 && b.ledger.limit > 0 {
			b.pace.rate = min(max(b.pace.rate, b.ledger.rate()), b.ledger.topRate())
		}
	case r.StandIn:
		b.ledger.uncounted(standInCost, granted)
	case r.Outcome == Succeeded:
		b.ledger.bareSuccess(granted)
	case r.Outcome != Refused:
		b.ledger.notStated(granted)
	}
	if r.RetryAfter > 0 && (r.Outcome == Refused || r.Outcome == Unavailable) {
		b.askedToWait = max(b.askedToWait, replied+r.RetryAfter)
		b.paused = max(b.paused, replied+r.RetryAfter)
	}
	switch {
	case r.Outcome == Refused && explained:
		b.noteOverrun(now)
		b.paused = max(b.paused, replied+firstBackoff)
	case r.Outcome == Refused:
		if b.refused(now, granted); b.shut != nil {
			b.shut.closed, b.shut.told = max(b.shut.closed, replied+r.RetryAfter), max(b.shut.told, r.RetryAfter)
			b.shut.refusals, b.shut.node = b.shut.refusals+1, r.Node
		}
	case r.Outcome != Unavailable:
		return b.succeeded(now, r, granted)
	}
	return nil
}

// noteOverrun takes a refusal that the ledger should have foreseen. If that keeps happening, the host's window
// does not renew all at once, as a sliding one does not, and only even spacing suits it.
func (b *bucket) noteOverrun(now Time) {
	switch since := now - b.overrunAt; {
	case b.sliding, since < b.ledger.window/2:
		return
	case since > max(3*b.ledger.window, overrunMemory):
		b.overruns = 0
	}
	b.overrunAt, b.overruns = now, b.overruns+1
	b.sliding = b.overruns >= slidingOverruns
}

func (b *bucket) refused(now, granted Time) {
	s := b.shut
	b.refusedAt = now
	if l := &b.ledger; s == nil && l.hidden+l.step > 0 && granted < l.start+firstBackoff {
		// It met the window before this one, and says nothing against this one.
		l.retreat()
		return
	}
	if s == nil {
		s = &shutdown{since: now, pace: b.pace, reset: b.ledger.reset}
		if b.ledger.seen {
			s.used = b.ledger.limit - b.ledger.remaining
		}
		b.shut = s
	} else if granted < s.probe {
		return // It left before we knew.
	}
	s.closed, s.probe = now, b.nextProbe(now)
	b.paused = max(b.paused, s.probe)
}

// usualWindows are the lengths that people choose.
var usualWindows = []time.Duration{1, 2, 5, 10, 15, 30, 60, 120, 180, 300}

// nextProbe guesses when a host that is shut will open. Each wrong guess is
// another refusal, and each late one is allowance lost.
func (b *bucket) nextProbe(now Time) Time {
	s, l := b.shut, &b.ledger
	shut := now - s.since
	if l.seen && l.end > now {
		// At the end of its window, unless another limiter stands in front.
		if l.hidden+l.step > 0 && s.used >= (l.limit-l.hidden-l.step)*9/10 {
			return min(l.end, now+MaxPause)
		}
		return min(l.end, now+min(time.Second+3*shut, MaxPause))
	}
	s.guessed = false
	if s.pace.measuring {
		// A usual window after the cycle's first request, unless that is far off.
		latest := now + min(max(3*shut, 3*firstBackoff), 2*maxBackoff)
		for _, w := range usualWindows {
			w *= time.Second
			at := s.pace.cycleStart + w + min(w/100, maxMargin) + probeJitter
			if late := s.pace.firstReply - s.pace.cycleStart; at <= now && late > slowFirstReply {
				at += late // That request may have been held up on the way.
			}
			if at > now {
				s.guessed = at <= latest
				return min(at, latest)
			}
		}
	}
	return now + min(max(shut, firstBackoff, s.pace.round/32, seconds(1/s.pace.rate)), maxBackoff)
}

func (b *bucket) succeeded(now Time, r Report, granted Time) (ended *shutdown) {
	s := b.shut
	switch {
	case s == nil:
	case granted < s.since:
		s.tallied++
		s.served = max(s.served, s.tallied)
		if r.Limit > 0 && r.Reset == s.reset {
			s.used = max(s.used, r.Limit-r.Remaining)
		}
	default:
		ended, b.shut = s, nil
	}
	if b.ledger.limit > 0 {
		b.tally.add(now-r.Age-r.Took, b.ledger.window)
	}
	trip := r.Took
	if r.Limit > 0 {
		trip = 0 // The ledger will stop us in time.
	}
	b.pace.succeeded(now, trip)
	return ended
}
