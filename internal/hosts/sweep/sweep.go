// Package sweep lists hosts' repos again and again, because a lost last commit
// shows nowhere else.
//
// A listing is read in parallel ranges that start at cursors saved from an
// earlier one. Cursors are opaque and pages shift as accounts go, so a range
// ends when it meets a DID that a later range has read in this same listing.
// That is sound for any host that lists in a stable order.
//
// The ranges stay put from one listing to the next unless they have grown
// uneven. Then every page is read at even intervals, and a host whose listing
// takes nearly ten minutes is still covered by listing it without a break.
package sweep

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/hosts/priority"
)

const (
	startsPerSecond = 1000
	deliveries      = 16 // pages that a node has the mirror work on at once

	// Stands in for the allowance of a host with no known limit, in requests a second.
	unlimitedRate = 100

	// A node that has just started hears no commit because it is not reading the
	// stream yet. For so long, that does not count as calm.
	startUp = 15 * time.Second

	firstRetry   = time.Second
	maxRetry     = time.Minute
	saveInterval = 2 * time.Second
)

// Errors that Node.List may wrap.
var (
	// ErrBadCursor means that the host no longer accepts a cursor.
	ErrBadCursor = errors.New("host refused its own cursor")
	// ErrHopeless means that trying again soon is of no use.
	ErrHopeless = errors.New("host cannot be listed")
)

// Listed is one row of a host's listing. Its DID is well formed; the rest are
// unsigned hints.
type Listed struct {
	DID    string
	Rev    atp.Rev      // zero if absent or malformed
	Head   atp.ShortCID // likewise
	Active bool
	Status string
	// Redirected is set if the host left its listing to another server.
	Redirected bool
}

// Page is one reply to listRepos.
type Page struct {
	Repos  []Listed
	Cursor string        // empty at the end
	Took   time.Duration // not counting the wait for a permit
}

// Mirror takes what listings find to the repos' shards. Its calls return once
// their effect is durable. BeginPass and Listed may return ErrSkipped.
type Mirror interface {
	// BeginPass announces a listing of the whole host. A host's pass numbers
	// rise. A pass may be abandoned, in which case it gets no EndPass.
	BeginPass(ctx context.Context, host string, pass uint64) error
	// Listed delivers one page. It is called concurrently for one host, and also
	// outside any pass, when a new owner finishes its predecessor's listing.
	Listed(ctx context.Context, host string, repos []Listed) error
	// EndPass has the host asked about the loaded repos that were not listed since
	// BeginPass. If the listing has failed or is in doubt, it names the part of them to ask about.
	EndPass(ctx context.Context, host string, pass uint64, part Part) error
	// Repairing reports whether a repair or a question waits for the host in any shard that answers.
	Repairing(ctx context.Context, host string) bool
	// LastEvent is when this node last saw a commit of the host on the stream,
	// or zero. It is called for each owned host a few times a second.
	LastEvent(host string) time.Time
}

// Lister reads one page of a host's listing.
type Lister func(ctx context.Context, host, cursor string, class priority.Class) (Page, error)

// Node is what the hosts owned by one node share.
type Node struct {
	// Chosen, if set before the first host, counts the repos that are chosen from a host.
	Chosen func(ctx context.Context, host string) (int64, error)
	// Answers, likewise, reports whether a host replies to a question about an account.
	Answers func(ctx context.Context, host, did string) bool

	list   Lister
	mirror Mirror
	log    *slog.Logger

	origin     time.Time
	stream     atomic.Int64 // from origin to the latest event of any owned host
	room       room
	gentle     *rate.Limiter
	starts     *rate.Limiter
	delivering *semaphore.Weighted
	warnings   rate.Sometimes // Thousands of real hosts are down, but a wrong setting must show.
}

// NewNode returns a node with no hosts.
func NewNode(list Lister, mirror Mirror, log *slog.Logger) *Node {
	n := &Node{
		list: list, mirror: mirror, log: log, origin: time.Now(), gentle: rate.NewLimiter(gentleRows, gentleRows),
		starts: rate.NewLimiter(startsPerSecond, startsPerSecond), delivering: semaphore.NewWeighted(deliveries),
		warnings: rate.Sometimes{First: 3, Interval: 10 * time.Minute},
	}
	n.stream.Store(int64(startUp))
	return n
}

// Saved is the replicated state of one host.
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

	Skipping bool `cbor:"30,keyasint,omitempty"` // the listing under way has not reached some shard
	Partial  bool `cbor:"31,keyasint,omitempty"` // no complete listing has reached every shard

	// Failing is since when the host has given no page, and had no commit on the stream.
	Failing time.Time `cbor:"40,keyasint,omitzero"`

	Held  bool   `cbor:"50,keyasint,omitempty"` // the mirror has loaded one of its repos
	Polls uint32 `cbor:"51,keyasint,omitempty"` // counts the parts that were asked about in place of a listing

	Relayed bool   `cbor:"52,keyasint,omitempty"` // a relay has listed it
	Doubts  uint32 `cbor:"53,keyasint,omitempty"` // where the next part begins that is asked about besides the listings

	DoubtAt time.Time `cbor:"54,keyasint,omitzero"` // when the next such part is due, unless it is hurried
}

// Host keeps one host listed. Its owner calls Tick a few times a second.
type Host struct {
	node  *Node
	name  string
	since time.Time

	stalls atomic.Int32 // failed attempts since a page was last read

	mu        sync.Mutex
	saved     Saved
	dirty     bool
	savedAt   time.Time
	facts     facts
	rate      float64
	down      bool
	refuses   bool
	digest    uint64
	lastEvent time.Time // as the mirror gave it

	pass       uint64
	start      time.Time // of the listing under way; zero if an earlier owner began it, or its pass has ended
	lastPage   time.Time
	lastWhole  time.Time // when the latest complete listing began
	polled     time.Time // when the host was last asked about its repos instead
	doubts     doubts
	cancel     func()  // set while a goroutine works on it
	restarts   float64 // since a listing last ended; an early one counts as a part of one
	abandon    bool
	skipped    bool // some shard since the last Relist
	lastGentle time.Time
	waiting    []int // the ranges that are in admit
	chosen     int64 // as last counted

	err     error
	backoff time.Duration
	retryAt time.Time
}

// Host takes over a host. epoch must be higher than any earlier owner's.
func (n *Node) Host(name string, epoch uint32, saved Saved) *Host {
	h := &Host{node: n, name: name, since: time.Now(), saved: saved, pass: uint64(epoch) << 32}
	// Nothing is known of the time before, so the host is due a listing; but not
	// one so pressing that a failover makes all its hosts list at full speed.
	h.facts = facts{covered: h.since.Add(-busyPeriod / 2), event: h.since, changed: h.since}
	if h.lastPage = h.since; !saved.Failing.IsZero() {
		h.lastPage = h.since.Add(-pollAfter)
	} else if saved.Held || !saved.Began.IsZero() {
		h.lastPage = h.since.Add(firstPoll - pollAfter)
	}
	h.lastWhole = h.lastPage
	h.resumeDoubts()
	if saved.Forced {
		h.facts.forced = h.since
	}
	return h
}

// Outlook is what the host's owner knows.
type Outlook struct {
	Rate    float64 // the listing's allowance in requests a second; zero if unknown
	Loading bool    // backfill needs the allowance
	Down    bool    // it answers no request
	Refuses bool    // it has answered one with 429
	Hosts   int     // about how many the cluster has
}

// Tick starts a listing in wg if one is due, and sets the speed of one under way.
func (h *Host) Tick(ctx context.Context, wg *sync.WaitGroup, now time.Time, o Outlook) {
	n, event := h.node, h.node.mirror.LastEvent(h.name)
	h.mu.Lock()
	defer h.mu.Unlock()
	f := &h.facts
	// Only a change counts, not the time itself, which may be a wall clock's.
	if !event.Equal(h.lastEvent) {
		h.lastEvent, f.event = event, now
		h.heardLocked(now)
		n.stream.Store(int64(now.Sub(n.origin)))
	}
	h.rate, h.down, h.refuses = o.Rate, o.Down, o.Refuses
	f.now, f.stream = now, n.origin.Add(time.Duration(n.stream.Load()))
	f.cost, f.hosts, f.loading = h.costLocked(), o.Hosts, o.Loading
	h.doubtLocked(ctx, wg, now)
	first := h.saved.Began.IsZero()
	switch {
	case h.cancel != nil:
		if !first && !h.abandon && !h.start.IsZero() && h.restarts < maxRestarts && f.stale(h.start) {
			h.restarts += min(now.Sub(h.start).Seconds()/restartCost.Seconds(), 1)
			h.abandon = true
			h.cancel()
		}
	case now.Before(h.retryAt):
	case !first && len(h.saved.Ranges) == 0 && (!f.due() || !h.mayBeginLocked(now)):
	case n.starts.AllowN(now, 1):
		ctx, h.cancel = context.WithCancel(ctx)
		wg.Go(func() { h.ended(ctx, h.attempt(ctx)) })
	}
}

// Pause breaks off the listing under way. The next Tick carries on with it.
func (h *Host) Pause() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.cancel != nil {
		h.cancel()
	}
}

// costLocked is how long a listing takes at full speed.
func (h *Host) costLocked() time.Duration {
	cost := time.Duration(h.saved.Longest) * h.saved.PageTime
	if h.rate > 0 {
		cost = max(cost, time.Duration(min(float64(h.saved.Pages)/h.rate, 1e9)*float64(time.Second)))
	}
	return cost
}

func (h *Host) ended(ctx context.Context, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.abandon || errors.Is(err, errStuck) || errors.Is(err, ErrBadCursor) || errors.Is(err, ErrHopeless) {
		h.saved.Ranges, h.saved.Opened = nil, false
	}
	if errors.Is(err, ErrBadCursor) {
		h.saved.Cuts, h.saved.Longest = nil, h.saved.Pages
	}
	if err == nil {
		h.err, h.backoff = nil, 0
	} else if errors.Is(err, errPollsAreCheaper) {
		h.err, h.backoff = nil, min(max(firstRetry, 2*h.backoff), pollEvery/2)
		h.retryAt = time.Now().Add(h.backoff)
	} else if ctx.Err() == nil {
		if h.err == nil {
			level := slog.LevelDebug
			h.node.warnings.Do(func() { level = slog.LevelWarn })
			h.node.log.Log(ctx, level, "cannot list a host; will keep trying, and the status shows every such host", "host", h.name, "err", err)
		}
		limit := maxRetry
		if errors.Is(err, ErrHopeless) {
			limit = cycle
		} else if errors.Is(err, errStuck) {
			h.backoff = limit
		}
		h.err, h.backoff = err, min(max(firstRetry, 2*h.backoff), limit)
		now := time.Now()
		h.retryAt = now.Add(max(h.backoff, h.absenceLocked(now)))
	}
	h.cancel()
	h.cancel, h.abandon = nil, false
}

// Force asks for a listing at full speed that begins after now.
func (h *Host) Force() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.facts.forced, h.retryAt = time.Now(), time.Time{}
	h.dirty, h.saved.Forced = h.dirty || !h.saved.Forced, true
}

// Unsaved returns the host's state if it should be replicated again.
func (h *Host) Unsaved(now time.Time) (s Saved, ok bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.dirty || now.Sub(h.savedAt) < saveInterval && h.cancel != nil {
		return s, false
	}
	h.dirty, h.savedAt = false, now
	s = h.saved
	s.Ranges = slices.Clone(s.Ranges)
	return s, true
}

// Status is how a host's listings stand.
type Status struct {
	Repos, Active int64
	Running       bool
	LastBegan     time.Time     // the latest complete listing; zero before the first
	Partial       bool          // see Saved
	Polled        bool          // it is not listed, since asking about each chosen repo is cheaper
	Cost          time.Duration // of a listing at full speed
	Takes         time.Duration // at the speed that it really has
	Err           error
}

// Status reports on the host. During the first listing the counts are so far.
func (h *Host) Status() Status {
	h.mu.Lock()
	defer h.mu.Unlock()
	s := Status{Repos: h.saved.Repos, Active: h.saved.Active, Running: h.cancel != nil, LastBegan: h.saved.Began, Partial: h.saved.Partial, Cost: h.costLocked(), Err: h.err}
	s.Polled, s.Takes = h.pollsAreCheaperLocked(), h.takesLocked(time.Now())
	if s.LastBegan.IsZero() && len(h.saved.Ranges) > 0 {
		s.Repos, s.Active = h.saved.Ranges[0].Repos, h.saved.Ranges[0].Active
	}
	if h.node.Chosen != nil {
		s.Active = min(s.Active, h.chosen) // No others are fetched.
	}
	return s
}
