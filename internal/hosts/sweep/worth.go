package sweep

import "time"

// Hold notes that the mirror has loaded a repo of the host.
func (h *Host) Hold() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.saved.Held {
		h.saved.Held, h.savedAt = true, time.Time{}
		h.node.countHeld(1)
		h.saveIfLocked(true)
		h.retryNowLocked()
		h.aliveLocked()
	}
}

// Relayed notes that a relay lists the host.
func (h *Host) Relayed() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.saveIfLocked(!h.saved.Relayed)
	h.saved.Relayed = true
}

// Worth is what speaks for listing a host.
type Worth uint8

// The worths, the least first.
const (
	Barren   Worth = iota // it has had its chance, and has shown no repo
	Unproven              // it may have repos, or may invent them
	Vouched               // for, by a loaded repo or a relay
)

// Worth reports what speaks for the host.
func (h *Host) Worth() Worth {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch s := &h.saved; {
	case s.Held:
		return Vouched
	case s.Repos == 0 && h.pagesReadLocked() == 0 && (!s.Began.IsZero() || !s.Failing.IsZero()):
		return Barren
	case s.Relayed:
		return Vouched
	}
	return Unproven
}
