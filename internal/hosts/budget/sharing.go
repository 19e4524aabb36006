package budget

import (
	"cmp"
	"math/rand/v2"
	"time"
)

const (
	// A count is no longer taken for shared once replies have shown no sign of that for this long.
	sharingTime = 10 * time.Minute
	// The pause of a name that is crowded out grows to this, and halves after so many successes.
	maxCrowdedPause = time.Minute
	roomySuccesses  = 200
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

	pause    time.Duration // after the latest refusal
	pausedAt Time
	served   int // since the pause last changed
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
	if window > 0 && now-c.lastTake > window+strayLife {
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
	case t.at-c.seen > sharingTime:
		c.seen = 0
	}
}

// giveWay takes in a reply. Those whom no common budget joins all meet each new window, and most are refused.
// So each stays away for longer and longer, and for a time of its own, until there is room for those that come.
func (c *sharing) giveWay(now Time, b *bucket, r Report, granted Time) {
	switch {
	case c.seen == 0:
		c.pause = 0
	case r.Outcome == Succeeded:
		if c.served++; c.served >= roomySuccesses {
			c.pause, c.served = c.pause/2, 0
		}
	case r.Outcome == Refused && r.Limit > 0 && r.Remaining == 0 && granted > c.pausedAt:
		c.pause, c.pausedAt, c.served = min(max(4*c.pause, time.Second), maxCrowdedPause), now, 0
		spread := rand.New(rand.NewPCG(uint64(r.Ticket), 0)).Int64N(int64(c.pause / 2))
		b.paused = max(b.paused, now+c.pause-time.Duration(spread))
	}
}
