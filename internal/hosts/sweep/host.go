package sweep

import (
	"cmp"
	"container/heap"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Stands in for the allowance of a host with no known limit, in requests a second.
	unlimitedRate = 100
	saveInterval  = 2 * time.Second
	foretoldPoll  = 2 * tick
	// Losing the end of a round only repeats it, so all hosts' are saved together, this often.
	roundsSavedEvery = 30 * time.Second
)

var errStale = errors.New("the listing is better begun again")

// Saved is the replicated state of one host. Keys 51 and 53 are taken by format 3.
type Saved struct {
	// Of the latest complete listing; Began is zero before the first.
	Began   time.Time `cbor:"1,keyasint,omitzero"`
	Pages   int       `cbor:"2,keyasint,omitempty"`
	Repos   int64     `cbor:"3,keyasint,omitempty"`
	Active  int64     `cbor:"4,keyasint,omitempty"`
	Longest int       `cbor:"5,keyasint,omitempty"` // pages in the next listing's longest range

	Took     time.Duration `cbor:"20,keyasint,omitempty"`
	PageTime time.Duration `cbor:"6,keyasint,omitempty"`
	Cuts     []string      `cbor:"7,keyasint,omitempty"` // where ranges after the first start
	Forced   bool          `cbor:"8,keyasint,omitempty"`

	Ranges []Range `cbor:"9,keyasint,omitempty"`  // of the listing under way
	Opened bool    `cbor:"10,keyasint,omitempty"` // all of them have their Marks

	Record Record `cbor:"11,keyasint,omitzero"` // of the listing under way
	// Parts are those of Record by number, and are stored apart. Unsaved gives only the changes, with nil for one to delete. Node.Host takes all.
	Parts map[int][]byte `cbor:"-"`

	Skipping bool `cbor:"30,keyasint,omitempty"` // the listing under way has not reached some shard
	Partial  bool `cbor:"31,keyasint,omitempty"` // no complete listing has reached every shard
	// ForChosen, from version.Eighth, says that a mirror of chosen repos has saved this.
	ForChosen bool `cbor:"32,keyasint,omitempty"`

	// Failing is since when the host has given no page, and had no commit on the stream. Dead says that this has lasted.
	Failing time.Time `cbor:"40,keyasint,omitzero"`
	Dead    bool      `cbor:"41,keyasint,omitempty"`
	Failure failure   `cbor:"42,keyasint,omitempty"`

	Held    bool  `cbor:"50,keyasint,omitempty"` // the mirror has loaded one of its repos
	Relayed bool  `cbor:"52,keyasint,omitempty"` // a relay has listed it
	Shards  []int `cbor:"55,keyasint,omitempty"` // that have named it or had its rows, in order

	AskAt time.Time `cbor:"54,keyasint,omitzero"` // when the next round of questions is due
	Asked Place     `cbor:"56,keyasint,omitzero"` // how far the round under way has come
}

// Unread is as in [Status].
func (s *Saved) Unread() bool { return s.Relayed && s.Began.IsZero() && s.Failure != givenUp }

// Owner is a host's owner, for as long as it leads the host's shard.
type Owner interface {
	// Go starts fn with a context that ends with the lead, unless that is over.
	Go(fn func(context.Context)) (cancel context.CancelCauseFunc)
	// Outlook is given how many repos the host has to fetch.
	Outlook(host string, repos int64) Outlook
	// Changed says that Unsaved may have something, or that a listing has failed. It must not call the host.
	Changed(host string)
}

// Outlook is what the owner knows of a host.
type Outlook struct {
	Rate    float64       // the listing's allowance in requests a second; zero if unknown
	Loading bool          // backfill needs the allowance
	Down    bool          // it answers no request
	Paused  time.Duration // it takes none for so long
	Barred  bool          // it may be banned
	// Foretold says that others are naming its repos. A first listing waits, since after them its rows cost no writes.
	Foretold bool
	Once     bool // one whole listing is enough
	Hosts    int  // about how many the cluster has
}

func (o Outlook) allowance() float64 { return cmp.Or(o.Rate, unlimitedRate) }

// Host keeps one host listed.
type Host struct {
	node  *Node
	owner Owner
	name  string
	since time.Time

	timer  timer        // guarded by node.mu
	stalls atomic.Int32 // failed attempts since a page was last read

	mu      sync.Mutex
	saved   Saved
	dirty   bool
	savedAt time.Time // zero if the next save must not wait
	saveBy  time.Time // set while only the end of a round is unsaved
	facts   facts
	digest  uint64 // of the latest listing
	known   int64  // repos, as last counted

	listing, questions task

	start      time.Time  // of the listing under way; zero if an earlier owner began it and left no record
	shown      shownRepos // by that listing
	unrecorded shownRepos // those that are in no part of its record yet
	parts      int        // that are stored, of this record or an older one
	restarts   float64    // since a listing last ended; an early one counts as a part of one
	skipped    bool       // some shard since the last Relist
	reachedAll time.Time  // when the last complete listing began that skipped none
	lastGentle time.Time
	waiting    []int // the ranges that are in admit

	err error // of the latest attempt, unless a page has come since
}

// Host takes over a host, until Forget is called.
func (n *Node) Host(owner Owner, name string, saved Saved) *Host {
	rescoped := saved.fitScope(n)
	h := &Host{node: n, owner: owner, name: name, since: time.Now(), saved: saved}
	// Nothing is known of the time before, so the host is due a listing; but not
	// one so pressing that a failover makes all its hosts list at full speed.
	h.facts = facts{covered: h.since.Add(-busyPeriod / 2), event: h.since, changed: h.since}
	if saved.Forced {
		h.facts.forced = h.since
	}
	h.inheritListing()
	if saved.AskAt.IsZero() || saved.AskAt.Sub(h.since) > roundEvery { // The last owner's clock may have been wrong.
		h.saved.AskAt = h.since.Add(firstRound)
	} else {
		h.saved.AskAt = h.since.Add(saved.AskAt.Sub(h.since)) // It is monotonic from here on.
	}
	n.mu.Lock()
	n.hosts[name] = h
	n.mu.Unlock()
	if saved.Held {
		n.countHeld(1)
	}
	h.mu.Lock()
	h.saveIfLocked(rescoped)
	h.mu.Unlock()
	h.wakeAt(h.since)
	h.wakeAt(h.saved.AskAt) // So overdue rounds keep their order.
	return h
}

// Forget ends all work on the host. Call it once.
func (h *Host) Forget() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.listing.stop()
	h.questions.stop()
	n := h.node
	if h.saved.Held {
		n.countHeld(-1)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.hosts[h.name] == h {
		delete(n.hosts, h.name)
	}
	if !h.timer.at.IsZero() {
		heap.Remove(&n.timers, h.timer.index)
	}
}

// tend starts what is due, sets the speed of what is under way, and sets the timer.
func (h *Host) tend(now time.Time) {
	outlook := h.owner.Outlook(h.name, h.Status().Active)
	h.mu.Lock()
	defer h.mu.Unlock()
	f := &h.facts
	f.Outlook, f.now, f.stream, f.calm = outlook, now, h.node.lastCommit(), h.node.isCalm(now)
	if f.cost = h.costLocked(); !f.busy() {
		f.quiet = now
	}
	switch {
	case h.node.host(h.name) != h:
	case f.Barred:
		h.listing.stop()
		h.questions.stop()
		h.wakeAt(now)
	case f.Once && !h.saved.Began.IsZero() && !h.saved.Partial:
	default:
		h.wakeAt(h.tendListingLocked(now))
		h.wakeAt(h.tendQuestionsLocked(now))
	}
}

// tendListingLocked returns when to look again. now stands for the next tick.
func (h *Host) tendListingLocked(now time.Time) time.Time {
	f, s, line := &h.facts, &h.saved, h.node.repeats
	if s.Began.IsZero() || s.Pages > shortListing { // It may have no time to lose.
		line = h.node.firsts
	}
	switch {
	case h.listing.cancel != nil:
		if !s.Began.IsZero() && len(s.Ranges) > 0 && h.restarts < maxRestarts && f.stale(h.start) {
			h.listing.cancel(errStale)
		}
		return now
	case f.Foretold && s.Began.IsZero() && len(s.Ranges) == 0 && h.listing.line == nil:
		return now.Add(foretoldPoll)
	case !s.Failing.IsZero() && now.Sub(s.Failing) > maxRetry && h.isStrangerLocked() && !h.listing.hurried:
		line = h.node.strangers
	case !s.Failing.IsZero() || !h.listing.failing.IsZero():
		line = h.node.retries
	case s.Began.IsZero() || h.listing.line != nil || len(s.Ranges) > 0:
	case f.due().After(now) && f.busy():
		return now
	case f.due().After(now):
		return f.due()
	case !h.mayBeginLocked(now):
		return now.Add(time.Second)
	}
	stranger := h.isStrangerLocked()
	if stranger && h.node.awaited.Load() >= maxStrangers {
		h.listing.line, h.listing.called = nil, false
		return now.Add(hiccup)
	}
	return h.startLocked(&h.listing, line, now, func(ctx context.Context) {
		if stranger {
			h.node.awaited.Add(1)
			defer h.node.awaited.Add(-1)
		}
		h.ended(ctx, h.attempt(ctx))
	})
}

// costLocked is how long a listing takes at full speed.
func (h *Host) costLocked() time.Duration {
	cost := time.Duration(h.saved.Longest) * h.saved.PageTime
	if rate := h.facts.Rate; rate > 0 {
		cost = max(cost, time.Duration(min(float64(h.saved.Pages)/rate, 1e9)*float64(time.Second)))
	}
	return cost
}

// committed takes a commit of the host on the stream.
func (h *Host) committed(now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.isStrangerLocked() {
		h.retryNowLocked()
	}
	h.facts.event = now
	failing := h.err != nil && !h.saved.Failing.IsZero()
	if h.aliveLocked(); failing { // The next attempt can be minutes away.
		h.saved.Failing = now
	}
	h.wakeAt(now)
}

// Force asks for a listing at full speed that begins after now. A host that is dead, or has never answered, is left to its timer, unless evenIfDead is set.
func (h *Host) Force(evenIfDead bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.forceLocked(evenIfDead)
}

func (h *Host) forceLocked(evenIfDead bool) {
	dead := h.saved.Dead || h.isStrangerLocked() && !h.saved.Failing.IsZero()
	h.saveIfLocked(!h.saved.Forced && !dead)
	h.facts.forced, h.saved.Forced = time.Now(), true
	if evenIfDead || !dead {
		h.retryNowLocked()
	}
}

// retryNowLocked ends the wait after a failed listing.
func (h *Host) retryNowLocked() {
	h.listing.hurried, h.listing.notBefore = true, time.Time{}
	h.wakeAt(time.Now())
}

func (h *Host) saveIfLocked(changed bool) {
	if changed {
		h.dirty, h.saveBy = true, time.Time{}
		h.owner.Changed(h.name)
	}
}

// Unsaved returns the host's state if it should be replicated again.
func (h *Host) Unsaved(now time.Time) (s Saved, ok bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.dirty {
		return s, false
	} else if now.Before(h.saveBy) || now.Sub(h.savedAt) < saveInterval && h.listing.cancel != nil {
		h.owner.Changed(h.name)
		return s, false
	}
	h.dirty, h.savedAt = false, now
	parts := h.recordLocked(now)
	s = h.saved
	s.ForChosen = h.node.forChosen()
	s.Ranges, s.Shards, s.Parts = slices.Clone(s.Ranges), slices.Clone(s.Shards), parts
	return s, true
}

// Status is how a host's listings stand.
type Status struct {
	Repos, Active int64
	Running       bool
	LastBegan     time.Time     // the latest complete listing; zero before the first
	Partial       bool          // see Saved
	Unread        bool          // a relay lists it, and it has had no listing, though it may have one
	Polled        bool          // it is not listed, since asking about each chosen repo is cheaper
	Cost          time.Duration // of a listing at full speed
	Takes         time.Duration // at the speed that it really has
	Err           error
}

// Status reports on the host. During the first listing the counts are so far.
func (h *Host) Status() Status {
	h.mu.Lock()
	defer h.mu.Unlock()
	s := Status{Repos: h.saved.Repos, Active: h.saved.Active, Running: h.listing.cancel != nil, LastBegan: h.saved.Began, Partial: h.saved.Partial, Cost: h.costLocked(), Err: h.err}
	s.Unread = h.saved.Unread()
	s.Polled, s.Takes = h.pollsAreCheaperLocked(), h.takesLocked(time.Now())
	if s.LastBegan.IsZero() && len(h.saved.Ranges) > 0 {
		s.Repos, s.Active = h.saved.Ranges[0].Repos, h.saved.Ranges[0].Active
	}
	if h.node.Chosen {
		s.Active = min(s.Active, h.known) // No others are fetched.
	}
	return s
}
