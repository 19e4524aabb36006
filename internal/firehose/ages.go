package firehose

import (
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/clock"
	"github.com/larkfeed/atmirror/internal/verify"
)

// frameAges tells whether a connection is falling further behind the present. It
// goes by the hosts' clocks, so only the median counts, and only its change.
type frameAges struct {
	times [15]int64 // of the last frames, in Unix milliseconds
	seen  int
	least int64 // of their age; 0 until it is first asked for
}

func (g *frameAges) see(h *verify.Header) {
	g.times[g.seen%len(g.times)] = h.Time().UnixMilli()
	g.seen++
}

// lost returns how much older the frames are than at their youngest.
func (g *frameAges) lost(now time.Time) time.Duration {
	times := g.times
	recent := times[:max(1, min(g.seen, len(times)))]
	slices.Sort(recent)
	age := clock.Steady(now).UnixMilli() - recent[len(recent)/2]
	if g.least == 0 || age < g.least {
		g.least = age
	}
	return time.Duration(age-g.least) * time.Millisecond
}

// A connection is slow once it has lost slowAfter, and some in each of its last slowRounds.
const (
	slowAfter  = 750 * time.Millisecond
	slowRounds = 3
)

// slowWatch watches for a connection that carries less than the stream's rate.
type slowWatch struct {
	frameAges
	roundAt   time.Time
	roundSeen int
	before    time.Duration // lost by then
	rounds    int           // in a row in which it fell behind
}

// slow ends a round if one is due. A stream that pauses or is quiet says nothing about the connection.
func (s *slowWatch) slow(now time.Time, round time.Duration) bool {
	if now.Sub(s.roundAt) >= round {
		if s.rounds++; s.seen-s.roundSeen < len(s.times) {
			s.rounds = 0
		} else if lost := s.lost(now); lost > s.before {
			s.before = lost
		} else {
			s.before, s.rounds = lost, 0
		}
		s.roundAt, s.roundSeen = now, s.seen
	}
	return s.rounds >= slowRounds && s.before > slowAfter
}
