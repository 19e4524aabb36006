package sweep

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/hosts/priority"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// A gentle listing takes this share of its host's allowance, and all of a
	// node's gentle listings together read this many rows a second, a page
	// counting as at least pageRows. A host with fewer repos than that is not counted.
	gentleShare = 0.03
	gentleRows  = 5000
	pageRows    = 100

	// One that would not end within steadyCycle at that pace takes up to steadyShare,
	// whatever the node's other listings do. So a commit that is lost from a stream
	// that is never quiet is found within half an hour.
	steadyCycle  = 20 * time.Minute
	steadyShare  = 0.095
	steadyLeeway = 30 * time.Second
	// A listing that is due waits no longer than this for the node's other listings.
	steadyGap = 5 * time.Minute
)

// admit waits until the listing's speed allows another page. shared says that
// the page counts towards gentleRows.
//
// A gentle listing gives each turn to the first range that waits. So each page comes at about
// the same moment of every listing, and none is read early in one and late in the next.
func (h *Host) admit(ctx context.Context, rangeIndex int) (class priority.Class, shared bool, err error) {
	h.mu.Lock()
	h.waiting = append(h.waiting, rangeIndex)
	h.mu.Unlock()
	defer func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.waiting = slices.DeleteFunc(h.waiting, func(i int) bool { return i == rangeIndex })
	}()
	for {
		h.mu.Lock()
		first, dear, admitted := h.saved.Began.IsZero(), h.pollsAreCheaperLocked(), h.facts.full()
		if !first && !admitted && slices.Min(h.waiting) == rangeIndex {
			admitted, shared = h.admitGentlyLocked(time.Now())
		}
		h.mu.Unlock()
		switch {
		case dear:
			return 0, false, errPollsAreCheaper
		case first:
			return priority.Hot, false, nil // Nothing can be fetched until it is listed.
		case admitted:
			return priority.Backfill, shared, nil
		case !syncx.Sleep(ctx, tick):
			return 0, false, context.Cause(ctx)
		}
	}
}

func (h *Host) admitGentlyLocked(now time.Time) (admitted, shared bool) {
	share := gentleShare
	planned := float64(h.saved.Pages) * (h.runningLocked(now) - steadyLeeway).Seconds() / steadyCycle.Seconds()
	late := !h.facts.Loading && float64(h.pagesReadLocked()) < planned
	if late {
		share = steadyShare
	}
	interval := time.Duration(float64(time.Second) / (share * h.facts.allowance()))
	next := h.lastGentle.Add(interval)
	shared = !late && h.saved.Repos >= pageRows
	if now.Before(next) || shared && !h.node.gentle.AllowN(now, pageRows) {
		return false, false
	}
	// A late listing makes up the time lost between two looks.
	if h.lastGentle = next; !late || now.Sub(next) > tick {
		h.lastGentle = now
	}
	return true, shared
}

// mayBeginLocked says whether the node has room for a listing that is due.
func (h *Host) mayBeginLocked(now time.Time) bool {
	f := &h.facts
	return f.full() || h.saved.Repos < pageRows || !f.Loading && now.Sub(f.covered) > steadyGap || h.node.gentle.AllowN(now, pageRows)
}

// pagesReadLocked counts those of the listing under way.
func (h *Host) pagesReadLocked() (pages int) {
	for _, r := range h.saved.Ranges {
		pages += r.Pages
	}
	return pages
}

// runningLocked is how long this owner has worked on the listing under way.
func (h *Host) runningLocked(now time.Time) time.Duration { return now.Sub(cmp.Or(h.start, h.since)) }

// takesLocked is how long listings really take: the one under way at its pace so
// far, if that is slower than the last.
func (h *Host) takesLocked(now time.Time) time.Duration {
	if len(h.saved.Ranges) == 0 {
		return h.saved.Took
	}
	running := h.runningLocked(now)
	// The first pages say little about the pace.
	if read := h.pagesReadLocked(); read >= max(4, h.saved.Pages/3) && read < h.saved.Pages && !h.start.IsZero() {
		running = time.Duration(float64(running) * float64(h.saved.Pages) / float64(read))
	}
	return max(running, h.saved.Took)
}
