package budget

import "time"

// Company is taken to have left once replies have shown none for this long.
const companyTime = 10 * time.Minute

// company is the proof that a host's count holds requests which this budget did not allow.
// Only the host's own replies can give it.
type company struct {
	taken    int // permits, on all routes, that were not given back
	lastTake Time
	// calm is taken as of the last time that the count can have held none of them.
	calm  int
	first [NumRoutes]tick // of the latest window

	seen Time // the latest proof, or zero
}

// tick is a reading of a host's count. Of the permits taken, at least settled were in it or will never be.
type tick struct {
	sighting
	settled int
}

// HasCompany reports whether others spend the host's allowance too.
func (h *Host) HasCompany() bool { return h.company.seen > 0 }

func (h *Host) takeInCompany(now Time) (settled int) {
	c := &h.company
	settled = c.taken
	var window time.Duration
	for r := range h.routes {
		rt := &h.routes[r]
		settled -= rt.outstanding + rt.strays.count + rt.unanswered
		window = max(window, h.buckets[r].ledger.window)
	}
	if window > 0 && now-c.lastTake > window+strayLife {
		c.calm = settled
	}
	c.taken, c.lastTake = c.taken+1, now
	return settled
}

func (c *company) observe(route Route, t tick) {
	if t.Limit == 0 {
		return
	}
	first := &c.first[route]
	if !t.alike(first.sighting) || t.Reset != first.Reset {
		*first = t
	}
	switch {
	case t.Limit-t.Remaining > c.taken-c.calm, t.node == first.node && first.Remaining-t.Remaining > c.taken-first.settled:
		c.seen = t.at
	case t.at-c.seen > companyTime:
		c.seen = 0
	}
}
