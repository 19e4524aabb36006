package shard

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
)

const (
	// entryBytes closes an entry early.
	entryBytes = 512 << 10
	// draftBytes holds most entries while they are open.
	draftBytes = 64 << 10
)

// ErrStopped means that this node no longer leads the shard.
var ErrStopped = errors.New("the shard's leader has stopped")

// Lead is the right to write to a shard. See replica.Lead.
type Lead interface {
	Context() context.Context
	Propose(repr []byte, applied func())
	Confirm(context.Context) error
	Strained() bool
	Resign()
}

// ticket stands for one log entry.
type ticket struct {
	applied  chan struct{}
	arrivals []time.Time   // of the commits in it
	held     time.Duration // how much longer its last commit waited for it to close than on an idle node
	// Both lists must not block. after runs if the entry is applied; finally
	// runs then too, or else when the leader stops.
	after, finally []func()
}

func (t *ticket) done() bool {
	select {
	case <-t.applied:
		return true
	default:
		return false
	}
}

// entry is the open log entry, with the shard's state as of its end.
type entry struct {
	*store.Writes
	*ticket
	header *store.Header
	apps   *appSet

	repos     []*repo   // whose states it is to write
	itemBytes int       // of the logs' segments, which it writes as it closes
	due       int64     // when it closes, in Unix nanoseconds
	touched   time.Time // by the latest submit
}

// proposer gathers many repos' writes into each log entry.
type proposer struct {
	ctx   context.Context
	lead  Lead
	env   *Env
	shard store.Shard

	mu       sync.Mutex
	header   store.Header
	apps     *appSet
	stack    *store.Stack
	open     *entry
	inFlight []*ticket // closed but not applied, oldest first
	dirty    bool      // the header has changed since the last entry
	timer    *time.Timer
	draft    []byte // each entry starts here, so that it is allocated once and at its final size
}

// submit lets fn add to the open entry. If fn fails, it must have added nothing.
func (p *proposer) submit(fn func(*entry) error) (*ticket, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ctx.Err() != nil {
		return nil, ErrStopped
	}
	if p.open == nil {
		if p.draft == nil {
			p.draft = make([]byte, draftBytes)
		}
		p.open = &entry{Writes: p.shard.NewWrites().In(p.draft), ticket: &ticket{applied: make(chan struct{})}, header: &p.header}
	}
	e := p.open
	e.apps = p.apps
	commits := len(e.arrivals)
	err := fn(e)
	p.scheduleLocked(len(e.arrivals) > commits)
	if err != nil {
		return nil, err
	}
	p.apps = e.apps
	if e.Len()+e.itemBytes+len(e.repos)*stateBytes >= entryBytes {
		p.closeLocked()
	}
	return e.ticket, nil
}

// commit is submit, and then waits for the entry to be applied.
func (p *proposer) commit(ctx context.Context, fn func(*entry) error) error {
	t, err := p.submit(fn)
	if err != nil {
		return err
	}
	return p.wait(ctx, t)
}

// write submits w, and calls release when its entry is over.
func (p *proposer) write(w *store.Writes, release func()) (*ticket, error) {
	t, err := p.submit(func(e *entry) error {
		e.Take(w)
		e.finally = append(e.finally, release)
		return nil
	})
	if err != nil {
		release()
	}
	return t, err
}

// wait returns once t, which may be nil, is applied.
func (p *proposer) wait(ctx context.Context, t *ticket) error {
	if t == nil || t.done() {
		return nil
	}
	p.hurry(t)
	select {
	case <-t.applied:
		return nil
	case <-p.ctx.Done():
		return ErrStopped
	case <-ctx.Done():
		return ctx.Err()
	}
}

// settle waits for all that has been submitted so far.
func (p *proposer) settle(ctx context.Context) error {
	p.mu.Lock()
	var last *ticket
	if p.open != nil {
		last = p.open.ticket
	} else if n := len(p.inFlight); n > 0 {
		last = p.inFlight[n-1]
	}
	p.mu.Unlock()
	return p.wait(ctx, last)
}

// note changes the header, which goes out with the next entry.
func (p *proposer) note(fn func(*store.Header)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	fn(&p.header)
	p.dirty = true
}

// locked runs fn with the header and the apps held still.
func (p *proposer) locked(fn func(*store.Header, *appSet)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	fn(&p.header, p.apps)
}

// flushHeader sends a changed header although nothing else has been written.
func (p *proposer) flushHeader() {
	var dirty bool
	p.locked(func(*store.Header, *appSet) { dirty = p.dirty })
	if dirty {
		_, _ = p.submit(func(*entry) error { return nil }) // It fails only once the leader has stopped.
	}
}

func (p *proposer) newID() (id uint64) {
	p.note(func(h *store.Header) { h.LastID++; id = h.LastID })
	return id
}

func (p *proposer) newRepo() (id uint32) {
	p.note(func(h *store.Header) { h.LastRepo++; id = h.LastRepo })
	return id
}

func (p *proposer) tick() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.open != nil && p.ctx.Err() == nil {
		p.closeLocked()
	}
}

func (p *proposer) closeLocked() {
	e := p.open
	e.writeStates()
	for _, a := range p.apps.list {
		a.closeSegment(e.Writes)
	}
	e.PutHeader(&p.header)
	t := e.ticket
	t.held = max(0, time.Since(e.touched)-entryEvery)
	repr := e.Repr()
	if &repr[0] == &p.draft[0] {
		repr = slices.Clone(repr)
	}
	p.open, p.dirty, p.inFlight = nil, false, append(p.inFlight, t)
	p.lead.Propose(repr, func() { p.applied(t) })
}

func (p *proposer) applied(t *ticket) {
	p.mu.Lock()
	if len(p.inFlight) == 0 {
		p.mu.Unlock()
		return // The leader has stopped.
	}
	p.inFlight = p.inFlight[1:]
	p.mu.Unlock()
	close(t.applied)
	// Pausing backfill helps only if even an entry's newest commit was slow.
	// The others may have queued behind their own repo.
	now, least := time.Now(), time.Duration(math.MaxInt64)
	for _, at := range t.arrivals {
		least = min(least, now.Sub(at))
		p.env.Stats.observe(now.Sub(at))
	}
	if len(t.arrivals) > 0 {
		p.env.Pacer.observe(least-t.held, now)
	}
	run(t.after)
	run(t.finally)
}

// oldest returns the arrival of the oldest commit that awaits its entry.
func (p *proposer) oldest() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, t := range p.inFlight {
		if len(t.arrivals) > 0 {
			return t.arrivals[0]
		}
	}
	return time.Time{}
}

// backlog returns an old unapplied entry if there are too many, else nil.
func (p *proposer) backlog() *ticket {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.inFlight) > 200 {
		return p.inFlight[0]
	}
	return nil
}

// stop gives back what unapplied entries hold. The context has ended.
func (p *proposer) stop() {
	p.mu.Lock()
	tickets := p.inFlight
	if p.open != nil {
		tickets = append(tickets, p.open.ticket)
	}
	p.open, p.inFlight = nil, nil
	p.mu.Unlock()
	for _, t := range tickets {
		run(t.finally)
	}
}

func run(fns []func()) {
	for _, fn := range fns {
		fn()
	}
}
