package budget

import (
	"cmp"
	"math/rand/v2"
	"time"
)

const (
	// A first refusal makes a name leave so many requests of such a count alone, or this part of it if that is more.
	leastMargin, leastMarginPart = 2, 50
)

// sharing is the proof that a host's count holds requests which this budget did not allow.
// Only the host's own replies can give it.
type sharing struct {
	taken    int // permits, on all routes, that were not given back
	lastTake Time
	// calm is taken as of the last time that the count can have held none of them.
	calm  int
	first [numBuckets]tick // of the latest window
	// readings counts the replies that stated a count, and latestReset is the latest window that one has named.
	readings    [numBuckets]int
	latestReset [numBuckets]int64

	seen Time // the latest proof, or zero

	margin   int           // in requests; it grows with each refusal
	pause    time.Duration // after the latest reply that found too little left
	pausedAt Time
}

// tick is a reading of a host's count. Of the permits taken, at least settled were in it or will never be.
type tick struct {
	sighting
	settled  int
	readings int // of its route, when its permit was granted
}

// CountIsShared reports whether others spend the host's allowance too.
func (h *Host) CountIsShared() bool { return h.sharing.seen > 0 }

func (h *Host) countPermit(now Time) (settled int) {
	c := &h.sharing
	settled = c.taken
	var window time.Duration
	for r := range Route(NumRoutes) {
		rt := &h.routes[r]
		settled -= rt.outstanding + rt.strays.count + rt.unanswered
		window = max(window, h.buckets[r.counted()].ledger.window)
	}
	if window > 0 && now-c.lastTake > window+LeastPatience {
		c.calm = settled
	}
	c.taken, c.lastTake = c.taken+1, now
	return settled
}

func (c *sharing) observe(route Route, t tick) {
	if t.Limit == 0 {
		return
	}
	first := &c.first[route]
	if !t.alike(first.sighting) || t.Reset != first.Reset {
		*first = t
		first.settled++ // Its own request is in it.
	}
	if latest := (ledger{reset: c.latestReset[route], window: cmp.Or(t.Window, maxWindow)}); t.Reset > latest.reset && !latest.names(t.Reset) {
		first.settled += c.readings[route] - t.readings // They were under way beside it, but in an earlier window.
	}
	c.readings[route], c.latestReset[route] = c.readings[route]+1, max(c.latestReset[route], t.Reset)
	switch {
	case t.Limit-t.Remaining > c.taken-c.calm, t.node == first.node && first.Remaining-t.Remaining > c.taken-first.settled:
		c.seen = t.at
	case t.at-c.seen > recentTime:
		c.seen = 0
	}
}

// reserved is how much of a count is left alone for each request under way, and for the next. Others may send
// beside each, and some have not seen the count lately.
func (c *sharing) reserved(limit int) int { return min(c.margin, limit/2) }

// giveWay takes in a reply. One that finds the count within the margin shows that too many are sending at once, before any is refused.
// So each of them stays away for longer and longer, and for a time of its own, until there is room for those that come.
func (c *sharing) giveWay(now Time, b *bucket, r Report, granted Time) {
	spent := r.Outcome == Refused && r.Limit > 0 && r.Remaining == 0
	switch {
	case c.seen == 0:
		c.margin, c.pause = 0, 0
	case r.Limit == 0:
	case !spent && r.Remaining >= c.reserved(r.Limit):
		c.pause /= 2
	case granted > c.pausedAt:
		if spent {
			c.margin = min(max(4*c.margin, leastMargin, r.Limit/leastMarginPart), r.Limit)
		}
		c.pause, c.pausedAt = min(max(4*c.pause, firstDownPause), maxDownPause), now
		spread := rand.New(rand.NewPCG(uint64(r.Ticket), 0)).Int64N(int64(c.pause / 2))
		b.paused = max(b.paused, now+c.pause-time.Duration(spread))
	}
}
