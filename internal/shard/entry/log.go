// Package entry gathers the writes of many repos into a shard's Raft entries, and
// keeps the shard's header as of the newest. It bounds an entry's size, and decides when one closes.
package entry

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/stages"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
)

const (
	// entryBytes closes an entry early.
	entryBytes = 512 << 10
	// PartBytes is about the most that a caller should add at a time.
	PartBytes = 256 << 10
	// draftBytes holds most entries while they are open.
	draftBytes = 64 << 10
)

// ErrStopped means that this node no longer leads the shard.
var ErrStopped = errors.New("the shard's leader has stopped")

// Lead is the right to write to a shard. See replica.Lead.
type Lead interface {
	Context() context.Context
	Propose(repr []byte, applied func())
	SideLoad(repr []byte, spread func()) (lean []byte, release func())
	Committed() time.Time
	Confirm(context.Context) error
	Strained() bool
	Resign()
}

// Ticket stands for one log entry.
type Ticket struct {
	applied        chan struct{}
	arrivals       []time.Time // of the commits in it
	closed         time.Time
	after, finally []func()
}

// Done reports whether the entry has been applied.
func (t *Ticket) Done() bool {
	select {
	case <-t.applied:
		return true
	default:
		return false
	}
}

// Entry is the open log entry, with the shard's state as of its end.
type Entry struct {
	*store.Writes
	Header *store.Header
	Stack  *layers.Stack

	ticket    *Ticket
	states    []*stateChange
	closing   []func(*store.Writes)
	lateBytes int         // that those will write
	due       int64       // when it closes, in Unix nanoseconds
	submitted []time.Time // of its live commits
}

// After has fn run if the entry is applied. It must not block.
func (e *Entry) After(fn func()) { e.ticket.after = append(e.ticket.after, fn) }

// Finally has fns run once the entry is applied, or else when the leader stops. They must not block.
func (e *Entry) Finally(fns ...func()) { e.ticket.finally = append(e.ticket.finally, fns...) }

// Arrived says that the entry holds a live commit, which arrived at a time.
func (e *Entry) Arrived(at time.Time) { e.ticket.arrivals = append(e.ticket.arrivals, at) }

// OnClose lets fn add to the entry as it closes. Expect must be told of the bytes.
func (e *Entry) OnClose(fn func(*store.Writes)) { e.closing = append(e.closing, fn) }

// Expect counts bytes that will be added as the entry closes.
func (e *Entry) Expect(bytes int) { e.lateBytes += bytes }

// Changes returns the entry as the change log writes to it.
func (e *Entry) Changes() changelog.Update {
	return changelog.Update{Writes: e.Writes, Header: e.Header, Now: time.Now()}
}

// Config is what a Log needs. All of a node's shards share all but the first two.
type Config struct {
	Lead  Lead
	Shard store.Shard

	Stats   *Stats
	Spacing *Spacing
	// ActiveVersion, if set, is the cluster's, which the header follows.
	ActiveVersion func() int
}

// Log is a leader's way into its shard's Raft log.
type Log struct {
	Config
	ctx context.Context

	mu       sync.Mutex
	header   store.Header
	stack    *layers.Stack
	open     *Entry
	inFlight []*Ticket // closed but not applied, oldest first
	dirty    bool      // the header has changed since the last entry
	timer    *time.Timer
	draft    []byte // each entry starts here, so that it is allocated once and at its final size
}

// NewLog carries on from a header, until ctx ends.
func NewLog(ctx context.Context, c Config, header store.Header) *Log {
	return &Log{Config: c, ctx: ctx, header: header}
}

// Context ends when the leader stops.
func (l *Log) Context() context.Context { return l.ctx }

// Strain says why the shard's replicas cannot take backfill now, or returns "".
func (l *Log) Strain() string {
	if l.Lead.Strained() {
		return "a replica's store is busy or nearly full"
	}
	return ""
}

// Submit lets fn add to the open entry, under the log's lock. It fails only once the leader has stopped.
func (l *Log) Submit(fn func(*Entry)) (*Ticket, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx.Err() != nil {
		return nil, ErrStopped
	}
	if l.open == nil {
		if l.draft == nil {
			l.draft = make([]byte, draftBytes)
		}
		l.followVersionLocked()
		l.open = &Entry{Writes: l.Shard.NewWrites().In(l.draft), ticket: &Ticket{applied: make(chan struct{})}, Header: &l.header}
	}
	e := l.open
	e.Stack = l.stack
	commits := len(e.ticket.arrivals)
	fn(e)
	l.scheduleLocked(len(e.ticket.arrivals) > commits)
	if e.Len()+e.lateBytes+len(e.states)*stateBytes >= entryBytes {
		l.closeLocked()
	}
	return e.ticket, nil
}

// Commit is Submit, and then waits for the entry to be applied.
func (l *Log) Commit(ctx context.Context, fn func(*Entry)) error {
	t, err := l.Submit(fn)
	if err != nil {
		return err
	}
	return l.Wait(ctx, t)
}

// CommitWrites commits w, which the caller may not use again.
func (l *Log) CommitWrites(w *store.Writes) error {
	return l.Commit(l.ctx, func(e *Entry) { e.Take(w) })
}

// Write submits w, and calls each release when its entry is over.
func (l *Log) Write(w *store.Writes, release ...func()) (*Ticket, error) {
	t, err := l.Submit(func(e *Entry) {
		e.Take(w)
		e.Finally(release...)
	})
	if err != nil {
		run(release)
	}
	return t, err
}

// Wait returns once t, which may be nil, is applied.
func (l *Log) Wait(ctx context.Context, t *Ticket) error {
	if t == nil || t.Done() {
		return nil
	}
	l.hurry(t)
	select {
	case <-t.applied:
		return nil
	case <-l.ctx.Done():
		return ErrStopped
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Settle waits for all that has been submitted so far.
func (l *Log) Settle(ctx context.Context) error {
	l.mu.Lock()
	last := l.lastLocked()
	l.mu.Unlock()
	return l.Wait(ctx, last)
}

// AfterAll has fn run once all that has been submitted so far is applied, or the leader has stopped. It must not block.
func (l *Log) AfterAll(fn func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if last := l.lastLocked(); last != nil {
		last.finally = append(last.finally, fn)
	} else {
		fn()
	}
}

// lastLocked returns the newest entry that is not applied, or nil.
func (l *Log) lastLocked() *Ticket {
	if l.open != nil {
		return l.open.ticket
	} else if n := len(l.inFlight); n > 0 {
		return l.inFlight[n-1]
	}
	return nil
}

// Note changes the header, which goes out with the next entry.
func (l *Log) Note(fn func(*store.Header)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	fn(&l.header)
	l.dirty = true
}

// MoveCursor notes the shard's place in a stream.
func (l *Log) MoveCursor(source string, to atp.Seq, mark uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if h := &l.header; h.Cursors[source] != to || h.Marks[source] != mark {
		if h.Marks == nil {
			h.Marks = map[string]uint64{}
		}
		h.Cursors[source], h.Marks[source], l.dirty = to, mark, true
	}
}

// Locked runs fn under the log's lock.
func (l *Log) Locked(fn func(*store.Header)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	fn(&l.header)
}

// FlushHeader sends a changed header although nothing else has been written.
func (l *Log) FlushHeader() {
	var dirty bool
	l.Locked(func(*store.Header) { dirty = l.dirty })
	if dirty {
		_, _ = l.Submit(func(*Entry) {})
	}
}

// NewID names a copy, a stage or a run.
func (l *Log) NewID() (id uint64) {
	l.Note(func(h *store.Header) { h.LastID++; id = h.LastID })
	return id
}

// NewRepo gives a repo its ID.
func (l *Log) NewRepo() (id uint32) {
	l.Note(func(h *store.Header) { h.LastRepo++; id = h.LastRepo })
	return id
}

// closeWhenDue lasts as long as the lead, since a goroutine for each entry would grow its stack each time.
func (l *Log) closeWhenDue(due <-chan time.Time) {
	for {
		select {
		case <-due:
		case <-l.ctx.Done():
			return
		}
		l.mu.Lock()
		if l.open != nil && l.ctx.Err() == nil {
			l.closeLocked()
		}
		l.mu.Unlock()
	}
}

func (l *Log) closeLocked() {
	e := l.open
	e.SumTallies(e.writeStates)
	for _, fn := range e.closing {
		fn(e.Writes)
	}
	e.PutHeader(&l.header)
	t := e.ticket
	t.closed = time.Now()
	for _, at := range e.submitted {
		l.Stats.Stages.Observe(stages.Entry, t.closed.Sub(at), 1)
	}
	repr := e.Repr()
	if &repr[0] == &l.draft[0] {
		repr = store.ChangesTogether(repr)
	}
	l.open, l.dirty, l.inFlight = nil, false, append(l.inFlight, t)
	l.Lead.Propose(repr, func() { l.applied(t) })
}

func (l *Log) applied(t *Ticket) {
	l.mu.Lock()
	if len(l.inFlight) == 0 {
		l.mu.Unlock()
		return // The leader has stopped.
	}
	l.inFlight = l.inFlight[1:]
	l.mu.Unlock()
	close(t.applied)
	now := time.Now()
	for _, at := range t.arrivals {
		l.Stats.Observe(now.Sub(at), 1)
	}
	if len(t.arrivals) > 0 {
		l.Stats.Stages.Observe(stages.Raft, l.Lead.Committed().Sub(t.closed), len(t.arrivals))
		l.Stats.Stages.Observe(stages.Apply, now.Sub(l.Lead.Committed()), len(t.arrivals))
	}
	run(t.after)
	run(t.finally)
}

// Oldest returns the arrival of the oldest commit that awaits its entry.
func (l *Log) Oldest() time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, t := range l.inFlight {
		if len(t.arrivals) > 0 {
			return t.arrivals[0]
		}
	}
	return time.Time{}
}

// Backlog returns an old unapplied entry if there are too many, else nil.
func (l *Log) Backlog() *Ticket {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.inFlight) > 200 {
		return l.inFlight[0]
	}
	return nil
}

// Stop gives back what unapplied entries hold. The context has ended.
func (l *Log) Stop() {
	l.mu.Lock()
	tickets := l.inFlight
	if l.open != nil {
		tickets = append(tickets, l.open.ticket)
	}
	l.open, l.inFlight = nil, nil
	l.mu.Unlock()
	for _, t := range tickets {
		run(t.finally)
	}
}

func run(fns []func()) {
	for _, fn := range fns {
		fn()
	}
}
