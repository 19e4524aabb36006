package sweep

import "time"

const (
	// A host that has been failing for long is asked again after this part of that time.
	absenceShare = 4
	// One that was listed before, or has a loaded repo, is still asked in time to repair
	// it within ten minutes. Any other is most likely a dead or parked domain.
	maxAbsence   = 4 * time.Minute
	maxStranger  = 24 * time.Hour
	absenceGrace = absenceShare * maxRetry
)

// absenceLocked notes a failed attempt, and returns the least wait before the next.
func (h *Host) absenceLocked(now time.Time) time.Duration {
	s := &h.saved
	if s.Failing.IsZero() || s.Failing.After(now) {
		s.Failing = now
	}
	absence := now.Sub(s.Failing)
	if absence < absenceGrace {
		return 0
	}
	h.dirty = true
	if s.Began.IsZero() && !s.Held && h.lastEvent.IsZero() {
		return min(absence/absenceShare, maxStranger)
	}
	return min(absence/absenceShare, maxAbsence)
}

// Hold notes that the mirror has loaded a repo of the host.
func (h *Host) Hold() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.saved.Held {
		h.heardLocked(time.Now())
		h.dirty, h.saved.Held = true, true
	}
}

// Relayed notes that a relay lists the host.
func (h *Host) Relayed() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.dirty, h.saved.Relayed = h.dirty || !h.saved.Relayed, true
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

// heardLocked takes in a sign that the host is alive.
func (h *Host) heardLocked(now time.Time) {
	if h.absentLocked(now) {
		h.dirty, h.retryAt = true, time.Time{}
	}
	h.saved.Failing = time.Time{}
}

func (h *Host) absentLocked(now time.Time) bool {
	return !h.saved.Failing.IsZero() && now.Sub(h.saved.Failing) >= absenceGrace
}

// absent says that one try at a page is enough.
func (h *Host) absent() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.absentLocked(time.Now())
}
