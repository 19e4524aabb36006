package sweep

import (
	"context"
	"errors"
	"time"
)

// A mirror of chosen repos asks about each of them every few minutes, unless their
// host is listed. So a host is listed if that takes fewer requests. Its size shows only
// as it is read, so a first listing stops once it has cost as much as one round of
// polls, and goes on from there if more of the host's repos are chosen.

const (
	// fewChosen repos are polled in any case: even the shortest listing takes two requests.
	fewChosen = 3
	// pollEvery is about how often a chosen repo is polled.
	pollEvery = 5 * time.Minute
)

var errPollsAreCheaper = errors.New("asking about each chosen repo takes fewer requests")

// countChosen precedes each attempt at a listing.
func (h *Host) countChosen(ctx context.Context) error {
	if !h.node.Chosen {
		return nil
	} else if err := h.countRepos(ctx); err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	// Listings are to cost half as much as polls where they can, and never more.
	share := min(2*float64(h.saved.Pages)/float64(max(h.known, 1)), 1)
	h.facts.spacing = max(busyPeriod, time.Duration(share*float64(pollEvery)))
	if h.pollsAreCheaperLocked() {
		return errPollsAreCheaper
	}
	return nil
}

func (h *Host) pollsAreCheaperLocked() bool {
	return h.node.Chosen && (h.known <= fewChosen || int64(max(h.saved.Pages, h.pagesReadLocked())) >= h.known)
}
