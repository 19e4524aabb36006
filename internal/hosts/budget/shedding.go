package budget

import (
	"math/bits"
	"time"
)

// Some limiters refuse with 503, as nginx's does unless it is told otherwise. A host that is down fails everything, and
// a flaky one a part. One that states no limit, fails most requests, and serves others in between
// is taken to be shedding load, and its failures count as refusals. If going slower turns out not to help, that is taken back.

const (
	// Of the last 32 replies so many have failed, in at least so many runs.
	shedFailures, shedRuns = 24, 3
	// At a limit, a request that follows a pause is served. So many failures running show an outage.
	outageFailures = 12
	// A host that was wrongly taken to shed is not taken so again for this long.
	sheddingDoubt = time.Hour
)

type shedding struct {
	failed uint32 // a bit for each reply, the latest lowest
	on     bool
	pace   pace // as it was before
	since  Time
	served int // since then
	// refused counts the failures that have come after a success, and so have each cost a pause.
	refused  int
	notUntil Time
}

// sheds takes in a reply, and reports whether it is a refusal in the form of a failure.
// A retry is no evidence of shedding, since its account may be one that always fails.
func (b *bucket) sheds(now Time, outcome Outcome, retry bool) bool {
	s := &b.shedding
	if outcome != Unavailable && outcome != Succeeded || b.ledger.limit > 0 || retry && !s.on {
		return false
	}
	if s.failed <<= 1; outcome == Unavailable {
		s.failed |= 1
	}
	switch {
	case !s.on:
		runs := bits.OnesCount32(s.failed &^ (s.failed >> 1))
		if s.failed&1 == 1 && now >= s.notUntil && bits.OnesCount32(s.failed) >= shedFailures && runs >= shedRuns {
			*s = shedding{on: true, pace: b.pace, since: now}
		}
	case outcome == Succeeded:
		if s.served++; s.served == 4*fewServed {
			s.served, s.refused = 0, 0
		}
	case now-s.since < permitLife: // It may have left at the old pace.
		s.failed = 0
	case bits.TrailingZeros32(^s.failed) >= outageFailures:
		s.on, b.shut = false, nil
	case s.failed&2 == 0:
		if s.refused++; s.refused >= 8 && s.refused > s.served/10 {
			b.pace, b.shut = s.pace, nil
			*s = shedding{notUntil: now + sheddingDoubt}
		}
	}
	return s.on && outcome == Unavailable
}
