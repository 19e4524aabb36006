package sweep

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"
)

// A host that cannot be listed is asked about each of its loaded repos instead.

const (
	// That begins after so long without a listing, and is spaced likewise. The waits between attempts are no longer,
	// so it happens within a cycle.
	pollAfter = cycle - maxAbsence
	// A new owner cannot know how long that has been, so it waits only for a failure to outlast a hiccup.
	firstPoll = 15 * time.Second
	// One round asks about this many repos, or as many as take a quarter of the allowance.
	// Repairs queue with them, so a larger host is asked about a part at a time.
	leastPolled = 1000
	pollShare   = 0.25
)

// Part is one of Of equal parts of a host's repos. The zero value stands for a listing that has come to its end.
type Part struct {
	Index, Of uint32
	// Doubted says that the listing itself is in doubt, so that no row can answer. Such a part belongs to no pass.
	// It is a stretch of a circle of the repos, and Index is where it begins. So the next may have another size, and miss none.
	Doubted bool
	// Exhausted says that the listing was given up or keeps failing, of a host that is up and does have accounts.
	Exhausted bool
}

// partOf returns the part whose turn it is, of parts with at most so many repos.
func partOf(repos, most int64, turn uint32) Part {
	of := uint32(1 + max(repos-1, 0)/most)
	return Part{Index: turn % of, Of: of}
}

// Has reports whether the repo with this number in its shard belongs to the part.
func (p Part) Has(repo uint32) bool {
	if p.Doubted {
		return repo*scatter-p.Index <= math.MaxUint32/p.Of
	}
	return p.Of == 0 || repo%p.Of == p.Index
}

// scatter spreads any run of numbers evenly round the circle.
const scatter = 0x9e3779b1

// end is where the doubted part after this one begins. It is never 0, which is no repo's place.
func (p Part) end() uint32 { return max(p.Index+math.MaxUint32/p.Of+1, 1) }

// pollInstead follows a failed attempt at a listing.
func (h *Host) pollInstead(ctx context.Context, failure error) error {
	_, outage := errors.AsType[pageError](failure)
	givenUp := errors.Is(failure, errStuck) || errors.Is(failure, ErrHopeless)
	if ctx.Err() != nil || !givenUp && !outage && !errors.Is(failure, ErrBadCursor) {
		return nil //nolint:nilerr // The caller has the failure.
	}
	h.mu.Lock()
	now, s := time.Now(), &h.saved
	repos := s.Repos
	if s.Began.IsZero() && len(s.Ranges) > 0 {
		repos = s.Ranges[0].Repos
	}
	part := partOf(repos, max(leastPolled, int64(pollShare*cmp.Or(h.rate, unlimitedRate)*pollAfter.Seconds())), s.Polls)
	part.Exhausted = (givenUp || outage && !h.down) && (s.Held || repos > 0)
	since := h.lastWhole
	if outage && !givenUp {
		since = h.lastPage // The listing will go on from there.
	}
	due := now.Sub(since) >= pollAfter && now.Sub(h.polled) >= pollAfter && (part.Of == 1 || !h.down)
	if due = due || givenUp && part.Of == 1; !due {
		h.mu.Unlock()
		return nil
	}
	// The pass under way ends here. If it is an earlier owner's, or has ended before, an empty one takes its place.
	open := !h.start.IsZero()
	if !open {
		h.pass++
	}
	h.start = time.Time{}
	h.mu.Unlock()
	return h.poll(ctx, part, open)
}

// poll ends a pass, which it first begins unless it is open.
func (h *Host) poll(ctx context.Context, part Part, open bool) error {
	now := time.Now()
	if !open {
		if err := h.node.mirror.BeginPass(ctx, h.name, h.pass); err != nil && !errors.Is(err, ErrSkipped) {
			return err
		}
	}
	if err := h.node.mirror.EndPass(ctx, h.name, h.pass, part); err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.polled = now; part.Of > 1 {
		h.dirty, h.saved.Polls = true, h.saved.Polls+1
	}
	return nil
}
