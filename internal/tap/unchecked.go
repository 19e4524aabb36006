package tap

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
)

// A handle that has no verdict yet holds its shard's saved position, so that the next hub checks it too. That cannot last, since
// many servers never answer. So in the end it is set loose: it leaves the window for the store (owed.go), and its event enters again with the verdict.

const (
	// A check without an answer is repeated after a quarter of the time that it has been failing, within these bounds.
	soonestRecheck = 10 * time.Second
	latestRecheck  = time.Hour
	recheckFor     = 72 * time.Hour
	// uncheckedBytes is about the memory of one.
	uncheckedBytes = 800
)

// mostUnchecked bounds those of a queue. An eighth is kept for live events.
var mostUnchecked = heldBytes / uncheckedBytes

// uncheckedHandle is a handle that has yet to be checked, and what to say after that. The queue's lock guards it. It is zero once it is settled.
type uncheckedHandle struct {
	did, handle string
	// Either is nil if it has been sent already.
	verified, unverified *run
	wasVerified          bool // at its last check
	unchanged            bool // The app has this handle's last verdict.
	loose, stored        bool
	slot                 uint64 // of the verified event
	since, failingSince  time.Time
}

func (c *uncheckedHandle) run() *run { return cmp.Or(c.verified, c.unverified) }

// replace takes over an older check, of whose change the app may have yet to hear.
// The log calls this one's handle unchanged, so the next hub must read both.
func (c *uncheckedHandle) replace(older *uncheckedHandle) {
	if c.unchanged && !older.unchanged && !older.loose {
		for _, r := range []*run{c.unverified, c.verified} {
			r.resume, r.replaces = older.unverified.resume, older.unverified.point()
		}
		c.since = older.since
	}
	c.unchanged = c.unchanged && older.unchanged
}

// The lists of checks that are due, the most urgent first.
const (
	liveChecks = iota
	historyChecks
	rechecks
	checkLists
)

// beginCheckLocked takes a handle whose runs are in the window.
func (q *queue) beginCheckLocked(c *uncheckedHandle) {
	list, most := historyChecks, mostUnchecked-mostUnchecked/8
	if c.run().urgent {
		list, most = liveChecks, mostUnchecked
	}
	if at := c.run().at; c.since.IsZero() && at < q.windows[c.run().shard].takeover.before { // Moves must not begin its wait anew.
		c.since = q.now().Add(-min(max(q.now().Sub(changelog.TimeOf(at)), 0), q.checkPatience-min(leastCheckPatience, q.checkPatience)))
	}
	if c.since = cmp.Or(c.since, q.now()); q.waited[c.did].handle == c.handle {
		c.since = q.waited[c.did].since
		delete(q.waited, c.did)
	}
	if q.checking[c.did] = c; len(q.checking) > most {
		q.loosenLocked(c)
		q.evictLocked(c)
		return
	} else if q.windows[c.run().shard].held > q.windowBytes/2 && c.unverified == nil {
		q.loosenLocked(c) // No record may wait for it.
	}
	q.dueLocked(list, c)
}

func (q *queue) dueLocked(list int, c *uncheckedHandle) {
	q.checks[list] = append(q.checks[list], c)
	q.checkDue.Signal()
}

// nextCheck waits for a handle to check, and returns it with its present state. It returns nil once ctx has ended.
func (q *queue) nextCheck(ctx context.Context) (*uncheckedHandle, uncheckedHandle) {
	defer context.AfterFunc(ctx, func() { q.locked(q.checkDue.Broadcast) })()
	q.mu.Lock()
	defer q.mu.Unlock()
	for ; ctx.Err() == nil; q.checkDue.Wait() {
		for list := range q.checks {
			for len(q.checks[list]) > 0 {
				if c := pop(&q.checks[list]); q.checking[c.did] == c {
					return c, *c
				}
			}
		}
	}
	return nil, uncheckedHandle{}
}

// decide sends the identity event that a check has turned out to call for.
func (q *queue) decide(c *uncheckedHandle, verified bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case q.checking[c.did] != c: // overtaken
	case verified:
		q.decideLocked(c.did, c.verified)
	default:
		q.decideLocked(c.did, c.unverified)
	}
}

// abandon ends a check with no event.
func (q *queue) abandon(c *uncheckedHandle) { q.locked(func() { q.decideLocked(c.did, nil) }) }

// recheck follows a check that got no answer.
func (q *queue) recheck(c *uncheckedHandle) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.checking[c.did] != c {
		return
	}
	c.failingSince = cmp.Or(c.failingSince, q.now())
	failing := q.now().Sub(c.failingSince)
	switch crowded := failing > latestRecheck && len(q.checking) > mostUnchecked/2; {
	case !c.loose:
	case failing > recheckFor, crowded && q.now().Sub(changelog.TimeOf(c.run().at)) > owedFor:
		q.decideLocked(c.did, nil)
		return
	case crowded:
		q.evictLocked(c)
		return
	}
	second := q.now().Add(min(max(failing/4, soonestRecheck), latestRecheck)).Unix() + 1
	q.postponed[second] = append(q.postponed[second], c)
}

// wakeChecksLocked lists the postponed checks whose time has come.
func (q *queue) wakeChecksLocked() {
	now := q.now().Unix()
	for second, checks := range q.postponed {
		if second <= now {
			delete(q.postponed, second)
			for _, c := range checks {
				q.dueLocked(rechecks, c)
			}
		}
	}
}

func (q *queue) decideLocked(did string, chosen *run) {
	c := q.checking[did]
	if c == nil {
		return
	}
	if delete(q.checking, did); c.stored && chosen != nil {
		chosen.settles = c.slot
	} else if c.stored {
		q.windows[c.run().shard].owed.settle(c.slot)
	}
	for _, r := range []*run{c.verified, c.unverified} {
		switch {
		case r == nil:
		case r == chosen && c.loose:
			q.returnLocked(r)
		case r == chosen:
			q.enterLocked(r)
		case !c.loose:
			q.discardLocked(r)
		}
	}
	*c = uncheckedHandle{}
}

// loosenLocked takes a check out of the window. If the app has been told nothing yet, it gets the handle's last verdict.
func (q *queue) loosenLocked(c *uncheckedHandle) {
	meanwhile, later, resume := &c.unverified, &c.verified, c.run().resume
	if c.wasVerified && c.unverified != nil {
		meanwhile, later = later, meanwhile
	}
	if *meanwhile != nil && !c.unchanged {
		(*meanwhile).order-- // The other may follow.
		q.enterLocked(*meanwhile)
		*meanwhile = nil
	}
	for _, r := range []**run{meanwhile, later} {
		if *r != nil {
			kept := **r
			q.discardLocked(*r)
			*r = &kept
		}
	}
	c.loose = true
	q.oweLocked(c, resume)
}

// returnLocked enters a run that is not in its window.
func (q *queue) returnLocked(r *run) {
	q.insertLocked(r)
	q.enterLocked(r)
}

func (q *queue) insertLocked(r *run) {
	w := &q.windows[r.shard]
	at, _ := slices.BinarySearchFunc(w.runs, r.first+1, func(r *run, slot uint64) int { return cmp.Compare(r.first, slot) })
	if r.resume = min(r.resume, w.end); at < len(w.runs) { // It may be from before an erasure, which numbers the items anew.
		r.resume = min(r.resume, w.runs[at].resume)
	}
	w.runs, w.held, q.unacked = slices.Insert(w.runs, at, r), w.held+r.size, q.unacked+r.left
}

// inheritChecks takes the loose checks of a queue that has stopped. The others are read again, and their waits go on.
func (q *queue) inheritChecks(from *queue) {
	from.mu.Lock()
	defer from.mu.Unlock()
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waited = map[string]uncheckedHandle{}
	for did, c := range from.waited {
		if q.now().Sub(c.since) < 2*checkPatience {
			q.waited[did] = c
		}
	}
	for did, c := range from.checking {
		if c.loose {
			q.checking[did] = c
		} else {
			q.waited[did], *c = uncheckedHandle{handle: c.handle, since: c.since}, uncheckedHandle{}
		}
	}
	for shard := range from.windows {
		for slot, c := range from.windows[shard].owed.unsaved {
			if q.windows[shard].owed.unsaved[slot] = c; c.DID != "" {
				c.resume = 0 // Its slot may not be this queue's.
			}
		}
	}
	q.checks, q.postponed, from.checking = from.checks, from.postponed, nil
}
