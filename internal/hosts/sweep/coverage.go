package sweep

import "time"

// A failing host is waited for until goneAfter if the mirror may have loaded a repo from it, and otherwise until emptyGoneAfter.
const (
	goneAfter      = 15 * time.Minute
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
// An owner that has forgotten what it knew of its hosts must take it that the mirror has held repos of each.
func (h *Host) CoverageSince(t time.Time, forgotten bool) (_ Coverage, held bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	s, patience := &h.saved, emptyGoneAfter
	if held = s.Held || forgotten; held {
		patience = goneAfter
	}
	tooLong := func(since time.Time) bool { return !since.IsZero() && time.Since(since) >= patience }
	switch {
	case h.reachedAll.After(t):
		return Covered, held
	case tooLong(s.Failing):
		return Gone, held
	case s.Failure == givenUp || tooLong(h.listing.failing) || h.pollsAreCheaperLocked():
		return Unlistable, held
	}
	return Awaited, held
}
