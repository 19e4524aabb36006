package budget

import (
	"cmp"
	"time"
)

const (
	// The fastest of fewer replies than this may have been held up too.
	enoughTimed = 8
	// Only so many replies in a round trip raise the fastest, or thousands that
	// met one stall would pass for a longer path.
	maxCreeps = 128
)

// timing is how fast one kind of request can be.
type timing struct {
	fastest   time.Duration
	successes int  // one after another: those that overlap may all have met one stall
	last      Time // when the latest of them came

	overlapping int // successes since then
}

// lateness takes in a reply, and bounds how long its request was held up on the way.
func (t *timing) lateness(now Time, r Report) time.Duration {
	if r.Outcome == Succeeded {
		if replied := now - r.Age; replied-r.Took >= t.last {
			t.successes, t.last, t.overlapping = t.successes+1, replied, 0
		}
		// The floor creeps up so that it follows a path that has got longer.
		if t.overlapping++; t.overlapping <= maxCreeps {
			t.fastest += t.fastest / 4096
		}
		t.fastest = min(r.Took, cmp.Or(t.fastest, r.Took))
	}
	if t.successes < enoughTimed {
		return r.Took
	}
	return max(0, r.Took-t.fastest)
}
