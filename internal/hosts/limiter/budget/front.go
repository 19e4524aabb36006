package budget

import (
	"math"
	"time"
)

const (
	// A hidden count is tested after it has held requests back for this many
	// windows and retestRequests. It rises by firstRaise, and twice that in each further window.
	frontWindows = 3
	firstRaise   = 0.01
)

// front is a count that no header tells of, over both General and Repo, in
// front of the two that the host states. It is taken to have their window.
type front struct {
	limit  int // zero while none is known
	window time.Duration
	even   even
	learnt Time

	since            Time // when the present window of testing began
	taken            int  // in that window
	windows, counted int  // the full ones since the last refusal, and their requests
	raises           int
}

// other returns the bucket that shares a front with b, or nil if there can be none.
func (h *Host) other(b *bucket) *bucket {
	general, repo := &h.buckets[General], &h.buckets[Repo]
	switch {
	case h.apart == none || max(general.ledger.limit, h.routes[General].last.Limit) == 0 || repo.ledger.limit == 0: // General may have been idle since its ledger began afresh.
		return nil
	case b == general:
		return repo
	case b == repo:
		return general
	}
	return nil
}

func (h *Host) fronted(r Route) bool { return h.front.limit > 0 && r != Export }

func (h *Host) takeFront(now Time) {
	f := &h.front
	f.even.take(now, f.limit, f.window)
	if f.taken++; now-f.since < f.window {
		return
	}
	full := f.taken >= f.limit*7/8 && now-f.since < 2*f.window
	if f.since, f.taken = now, 0; !full {
		return
	}
	f.windows, f.counted = f.windows+1, f.counted+max(f.limit, retestRequests/retestWindows)
	if f.windows < frontWindows || f.counted < retestRequests {
		return
	}
	f.limit += int(math.Ceil(float64(f.limit) * math.Ldexp(firstRaise, min(f.raises, 7))))
	if f.raises++; f.limit > 2*(h.buckets[General].ledger.limit+h.buckets[Repo].ledger.limit) {
		*f = front{}
	}
}

// noteShut gathers evidence of a front at each refusal that keeps b shut.
func (h *Host) noteShut(now Time, b *bucket, granted Time) {
	s, o := b.shut, h.other(b)
	if s == nil || o == nil {
		return
	}
	s.alone = s.alone || s.since < o.served && o.served < granted
	if s.refusals > 1 {
		return
	}
	// A new owner has no tally, but the host's own counts are of the last window too.
	window := b.ledger.window
	s.tallied = b.tally.count(now, window) + o.tally.count(now, window)
	s.served = max(s.tallied, b.ledger.used(now)+o.ledger.used(now))
	if o.shut != nil && now-o.shut.since < window {
		s.served = max(s.served, o.shut.served)
	}
}

// blameFront reports whether a front is the best explanation of b's shutdown s, and if so learns its limit.
func (h *Host) blameFront(now Time, b *bucket, s *shutdown) bool {
	o := h.other(b)
	if o == nil || s.served < max(1, min(b.ledger.limit, o.ledger.limit)/10) {
		return false
	}
	// A new front needs the other route to have been refused too, or a long time in which it was not shown to be open.
	likely := h.front.limit > 0 || o.refusedAt > s.since-time.Second || now-s.since > longPause
	// Or it has taken a part of the window that b was shut for: b's own count would then be too low a lesson.
	// A short window gives the other route no time to show that it is open.
	likely = likely || b.ledger.window > longPause && !b.ledger.names(s.reset) && s.served > s.used+s.used/16
	if s.alone || !likely {
		h.front = front{}
		return false
	}
	if s.since < h.front.learnt { // The other route has met the same closure, and may have counted more of its replies.
		s.served = max(s.served, h.front.limit)
	} else if h.front.limit > 0 {
		s.served = min(s.served, h.front.limit)
	}
	h.front = front{limit: s.served, window: b.ledger.window, even: h.front.even, since: now, learnt: now}
	b.ledger.hidden, b.ledger.step, o.ledger.hidden, o.ledger.step = 0, 0, 0, 0
	return true
}
