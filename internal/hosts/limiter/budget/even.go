package budget

import "time"

const (
	// An even pace leaves this part of its limit unused, and may catch up on a
	// hundredth of a window.
	evenMargin  = 0.025
	evenCatchUp = 100

	tallySlots = 64
)

// even spaces requests so that no span of a window's length holds more than a
// limit. It suits a count whose windows we cannot see.
type even struct{ next Time }

func evenRate(limit int, window time.Duration) float64 {
	return float64(limit) * (1 - evenMargin) / window.Seconds()
}

func evenGap(limit int, window time.Duration) time.Duration {
	return min(seconds(1/evenRate(limit, window)), MaxPause)
}

func (e *even) take(now Time, limit int, window time.Duration) {
	e.next = max(e.next, now-max(window/evenCatchUp, burstTime)) + evenGap(limit, window)
}

func (e *even) giveBack(limit int, window time.Duration) {
	e.next -= evenGap(limit, window)
}

// tally counts the replies of the last window, and of at most one slot more.
type tally struct {
	slots []slot // oldest first
	total int
}

type slot struct {
	first, last Time
	n           int
}

func (t *tally) add(now Time, window time.Duration) {
	t.count(now, window)
	if n := len(t.slots); n == 0 || now-t.slots[n-1].first > window/tallySlots {
		t.slots = append(t.slots, slot{first: now})
	}
	s := &t.slots[len(t.slots)-1]
	s.last = max(s.last, now)
	s.n++
	t.total++
}

func (t *tally) count(now Time, window time.Duration) int {
	for len(t.slots) > 0 && t.slots[0].last <= now-window {
		t.slots, t.total = t.slots[1:], t.total-t.slots[0].n
	}
	return t.total
}

// room is when the count may next be under limit.
func (t *tally) room(now Time, limit int, window time.Duration) Time {
	switch {
	case t.count(now, window) < limit:
		return now
	case len(t.slots) == 0:
		return now + awaitReport
	}
	return t.slots[0].last + window
}
