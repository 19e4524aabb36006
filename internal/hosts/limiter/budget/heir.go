package budget

// heir holds back a new owner that has not yet been told the host's count. The window may be spent but
// for its predecessor's reserve, which pays for one request in each handover.
//
// It ends with the first reply that states the count, and at the latest with the predecessor's window.
type heir struct {
	until Time // when that window is over
	next  Time // when the reserve pays for another request
}

func (h *heir) take(now Time, l *ledger) { h.next = min(now+l.handover(), h.until) }

// giveBack takes back the latest permit. One that was granted was not too early.
func (h *heir) giveBack() { h.next = 0 }
