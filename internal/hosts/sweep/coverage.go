package sweep

import "time"

// A failing host is given up after goneAfter if the mirror has ever loaded a repo from it, and otherwise after emptyGoneAfter.
const (
	goneAfter      = 24 * time.Hour
	emptyGoneAfter = time.Minute
)

// Coverage is what a shard that has lost its repos can expect of a host's listing.
type Coverage uint8

// The kinds of coverage.
const (
	Awaited    Coverage = iota
	Covered             // a whole listing has reached every shard
	Unlistable          // the host is up, but only questions tell of its repos
	Gone                // it has failed for so long that nothing waits for it
)

// CoverageSince counts only the listings that began after a time, which must be within this owner's.
func (h *Host) CoverageSince(t time.Time) Coverage {
	h.mu.Lock()
	defer h.mu.Unlock()
	s, patience := &h.saved, emptyGoneAfter
	if s.Held {
		patience = goneAfter
	}
	tooLong := func(since time.Time) bool { return !since.IsZero() && time.Since(since) >= patience }
	switch {
	case tooLong(s.Failing):
		return Gone
	case h.reachedAll.After(t):
		return Covered
	case s.Failure == givenUp || tooLong(h.listing.failing) || h.pollsAreCheaperLocked():
		return Unlistable
	}
	return Awaited
}
