package budget

// fixed is a limit that the operator has set. It holds beside whatever the host says.
type fixed struct {
	rate float64 // in requests a second; zero if there is none
	next Time
}

// SetLimit keeps the host just under so many requests a second.
func (h *Host) SetLimit(rate float64) { h.fixed.rate = rate * (1 - evenMargin) }

func (f *fixed) covers(r Route) bool { return f.rate > 0 && r != Export }

func (f *fixed) take(now Time, r Route) {
	if f.covers(r) {
		f.next = max(f.next, now-burstTime) + seconds(1/f.rate)
	}
}

func (f *fixed) giveBack(r Route) {
	if f.covers(r) {
		f.next -= seconds(1 / f.rate)
	}
}
