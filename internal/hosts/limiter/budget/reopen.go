package budget

import "time"

const (
	// A pause this long, if the host names it or it follows only fewServed requests, may be an outage.
	longPause = 5 * time.Second
	fewServed = 100
)

// reopened learns from the end of b's shutdown s. r is the request that got through.
func (h *Host) reopened(now Time, b *bucket, s *shutdown, r Report, granted Time) {
	opened := granted
	if !s.guessed {
		opened = (s.closed + granted) / 2
	}
	shut := opened - s.since
	switch {
	case h.forgive(now, b, s, shut):
		b.pace.forgiven(s.pace)
	case h.blameFront(now, b, s):
	// Shut until the window ended: the limit is overstated. Open sooner:
	// another limiter stands in front, and only pacing can suit it.
	case r.Limit > 0 && !b.ledger.names(s.reset) && b.ledger.overstated(s.used):
	default:
		b.pace.reopened(s.pace, shut)
	}
}

// forgive reports whether to take a shutdown for an accident. One that rests on
// little evidence, and fits no known limit, teaches nothing unless another soon follows.
func (h *Host) forgive(now Time, b *bucket, s *shutdown, shut time.Duration) bool {
	l, pause := &b.ledger, s.told >= longPause
	thin := s.refusals == 1 || pause || shut >= longPause && b.pace.cycleOK < fewServed && l.limit == 0 || shut < l.window/20
	fits := s.pace.known() && shut <= 4*max(s.pace.round, minRound) || (l.hidden+l.step > 0 || h.front.limit > 0) && s.told <= l.window+time.Second
	// A stray refusal is no evidence that a long pause will come again.
	follows := h.forgivenAt < s.since && s.since < h.waryUntil && (!pause || h.forgavePause)
	if !thin || fits || follows {
		return false
	}
	h.forgavePause = pause
	h.forgivenAt, h.waryUntil = now, now+max(10*shut, 2*l.window, time.Minute)
	return true
}
