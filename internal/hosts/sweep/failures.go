package sweep

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"
)

const (
	// After a failure, a task waits for as long as it has been failing, between these.
	firstRetry, maxRetry = time.Second, time.Minute

	// A host that has been failing for deadAfter waits for this part of that time.
	deadShare = 4
	deadAfter = deadShare * maxRetry
	// That is at most deadAfter, in time to repair it within ten minutes, unless it is a stranger.
	maxStrangerWait = 24 * time.Hour
	// Until it reaches deadAfter, a stranger's wait is this many times as long as it has been failing.
	strangerGrowth = 3

	// Failures that are over sooner than this change nothing.
	hiccup = 15 * time.Second
)

// failure says why questions must stand in for a host's listing.
type failure uint8

const (
	none    failure = iota
	outage          // until it gives a page
	givenUp         // until a listing is whole
)

// fail puts off the next attempt, and returns how long the task has been failing.
func (t *task) fail(now time.Time, longest time.Duration) time.Duration {
	t.failing = cmp.Or(t.failing, now)
	t.notBefore = now.Add(min(max(now.Sub(t.failing), firstRetry), longest))
	return now.Sub(t.failing)
}

// ended takes the outcome of an attempt at a listing.
func (h *Host) ended(ctx context.Context, err error) {
	h.mu.Lock()
	now, outcome := time.Now(), Whole
	switch {
	case err == nil:
		h.err, h.saved.Failure, h.listing.failing = nil, none, time.Time{}
	case errors.Is(context.Cause(ctx), errStale):
		h.restarts += min(now.Sub(cmp.Or(h.start, h.since)).Seconds()/restartCost.Seconds(), 1)
		h.abandonLocked()
	case ctx.Err() != nil:
	case errors.Is(err, errPollsAreCheaper):
		h.err, h.saved.Failure = nil, none
		h.listing.fail(now, pollEvery/2)
	default:
		outcome = h.failLocked(ctx, now, err)
	}
	h.mu.Unlock()
	if outcome != Whole {
		_ = h.tellEnd(ctx, outcome) // The next attempt tells them again.
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.finishLocked(&h.listing)
}

// failLocked takes a failed attempt. It returns what the shards must hear of it, or Whole for nothing.
func (h *Host) failLocked(ctx context.Context, now time.Time, err error) Outcome {
	if h.err == nil {
		level := slog.LevelDebug
		h.node.warnings.Do(func() { level = slog.LevelWarn })
		h.node.Log.Log(ctx, level, "cannot list a host; will keep trying, and the status shows every such host", "host", h.name, "err", err)
	}
	if h.err == nil || !errors.Is(err, ErrDown) {
		h.err = err
	}
	s, was := &h.saved, h.saved.Failure
	hasAccounts := s.Held || s.Repos > 0 || len(s.Ranges) > 0 && s.Ranges[0].Repos > 0
	stuck, hopeless := errors.Is(err, errStuck), errors.Is(err, ErrHopeless)
	if stuck {
		h.aliveLocked() // It has served its first page.
	}
	least, longest := h.deadWaitLocked(now), maxRetry
	if hopeless {
		longest = cycle
	} else if stuck {
		least = max(least, maxRetry)
	}
	lasted := h.listing.fail(now, longest)
	h.listing.notBefore = now.Add(max(h.listing.notBefore.Sub(now), least))

	switch {
	case errors.Is(err, ErrBadCursor):
		if s.Ranges, s.Opened, s.Cuts, s.Longest = nil, false, nil, s.Pages; lasted >= hiccup {
			s.Failure = givenUp
		}
	case stuck || hopeless:
		s.Ranges, s.Opened, s.Failure = nil, false, givenUp
	case lasted >= hiccup || now.Sub(h.facts.covered) > cycle/2:
		s.Failure = max(was, outage)
	}
	if was == none && s.Failure != none || (stuck || hopeless) && h.known <= fullPage {
		s.AskAt = now
	}
	switch {
	case hasAccounts && (stuck || hopeless || s.Failure != none && !h.facts.Down):
		return Exhausted
	case (hasAccounts || !s.Began.IsZero()) && s.Failure != none && (s.Failure != was || lasted == 0):
		return Failed
	}
	return Whole
}

// deadWaitLocked notes a failed attempt, and returns the least wait before the next.
func (h *Host) deadWaitLocked(now time.Time) time.Duration {
	s := &h.saved
	if s.Failing.IsZero() || s.Failing.After(now) {
		s.Failing = now
		h.saveIfLocked(s.Began.IsZero()) // The next owner must not take it for a new host.
	}
	lasted := now.Sub(s.Failing)
	h.saveIfLocked(lasted >= deadAfter && !s.Dead)
	switch s.Dead = lasted >= deadAfter; {
	case h.isStrangerLocked():
		return max(min(strangerGrowth*lasted, deadAfter), min(lasted/deadShare, maxStrangerWait))
	case s.Dead:
		return min(lasted/deadShare, deadAfter)
	}
	return 0
}

// isStrangerLocked reports whether the host has given no page, has no loaded repo and has not committed.
// One that fails is most likely a dead or parked domain.
func (h *Host) isStrangerLocked() bool {
	return h.saved.Began.IsZero() && !h.saved.Held && !h.facts.event.After(h.since) && h.pagesReadLocked() == 0
}

// gavePage takes a page that has just come.
func (h *Host) gavePage() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if _, resumed := errors.AsType[pageError](h.err); resumed {
		h.listing.failing = time.Time{}
	}
	if h.err = nil; h.saved.Failure == outage {
		h.saved.Failure = none
	}
	h.aliveLocked()
}

// aliveLocked takes in a sign that the host is alive.
func (h *Host) aliveLocked() {
	if h.saved.Dead {
		h.saveIfLocked(true)
		h.retryNowLocked()
	}
	h.saved.Failing, h.saved.Dead = time.Time{}, false
}

// wasWell reports whether the host gave the last page that it was asked for before this one.
func (h *Host) wasWell(cursor string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.err == nil && h.saved.Failing.IsZero() && (cursor != "" || !h.saved.Began.IsZero())
}
