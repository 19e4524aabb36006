package memory

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// A quarter of a pool is for claims up to smallClaim, so that large answers cannot shut out
	// probes and reads of one record. That holds even if they have run over the rest by [Claim.Add].
	smallClaim = 256 << 10
	// takePatience is how long a client waits for room before it is refused.
	takePatience = time.Second
	// stalledAfter is how long a client may keep its holder waiting while others lack room.
	stalledAfter = 2 * time.Second
)

// Refusals of [Claim.Take].
var (
	ErrBusy     = errors.New("the node's memory for clients is in use; try again shortly")
	ErrTooLarge = errors.New("the answer needs more memory than this node gives to clients; ask for less at once")
)

// Clients is for all that the process holds on behalf of HTTP clients: their
// requests, their answers, downloads and feeds.
var Clients = NewPool(max(Share(1<<30, 8), 64<<20))

// Pool is memory that clients share, and are refused beyond.
type Pool struct {
	size int64

	mu      sync.Mutex
	held    int64
	small   int64 // of held, in small claims
	refused int64
	// What waits for room may have been read already, so it is bounded too.
	waiting, strangersWaiting int64

	freed   chan struct{} // closed when memory is given back; nil while nobody waits
	sending map[*sending]struct{}
}

// sending is one wait for a client to take some bytes.
type sending struct {
	since time.Time
	cut   func()
	claim *Claim
}

// NewPool returns a pool of size bytes.
func NewPool(size int64) *Pool { return &Pool{size: size, sending: map[*sending]struct{}{}} }

// PoolStats is how a pool is faring.
type PoolStats struct {
	Size    int64 `json:"size"`
	Held    int64 `json:"held"`
	Refused int64 `json:"refused"`
}

// Stats describes the pool now.
func (p *Pool) Stats() PoolStats {
	p.mu.Lock()
	defer p.mu.Unlock()
	return PoolStats{p.size, p.held, p.refused}
}

// Claim is one client's part of a pool. It is safe for concurrent use. A nil
// claim, which is what the program's own reads have, is never refused.
type Claim struct {
	pool *Pool
	rank Rank
	// spare is how much of the pool it leaves to others, beyond the usual.
	spare int64
	// These are guarded by the pool's lock.
	held, kept int64
	closed     bool
}

// Rank says in which order clients are refused, the highest first. Each leaves an eighth more of a pool
// to those before it, and none of them is cut off for its sake.
type Rank int8

// The ranks.
const (
	// Operator is for status and orders, which may go past the pool's size.
	Operator Rank = iota - 1
	// Known clients have a password.
	Known
	// Modest is a stranger who has asked for little.
	Modest
	// Stranger is any other client without a password.
	Stranger
)

// OpenFor returns an empty claim, which must be closed.
func (p *Pool) OpenFor(rank Rank) *Claim {
	return &Claim{pool: p, rank: rank, spare: p.size * int64(rank) / 8}
}

// Open is OpenFor a known client.
func (p *Pool) Open() *Claim { return p.OpenFor(Known) }

// OpenForStranger is OpenFor a stranger.
func (p *Pool) OpenForStranger() *Claim { return p.OpenFor(Stranger) }

// Rank is Known for a nil claim.
func (c *Claim) Rank() Rank {
	if c == nil {
		return Known
	}
	return c.rank
}

// Stranger reports whether the claim is for a client without a password.
func (c *Claim) Stranger() bool { return c.Rank() > Known }

type claimKey struct{}

// WithClaim returns a context whose work is charged to c.
func WithClaim(ctx context.Context, c *Claim) context.Context {
	return context.WithValue(ctx, claimKey{}, c)
}

// ClaimOf returns the claim of the request that ctx belongs to, or nil.
func ClaimOf(ctx context.Context) *Claim {
	c, _ := ctx.Value(claimKey{}).(*Claim)
	return c
}

// Take reserves n bytes, before they are allocated. If they do not fit it cuts off
// the clients that have stalled, waits a second at most, and returns [ErrBusy].
// It does not wait behind a crowd. It returns [ErrTooLarge] if they would not fit beside nobody else.
func (c *Claim) Take(ctx context.Context, n int64) error {
	if c == nil {
		return nil
	}
	var patience <-chan time.Time
	for last := false; ; {
		freed, err := c.try(n, last)
		if freed == nil {
			return err
		}
		if patience == nil {
			patience = time.After(takePatience)
			defer c.countWaiting(-n)
			if last = c.countWaiting(n); last {
				continue
			}
		}
		select {
		case <-freed:
		case <-patience:
			last = true
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// TakeIfAmple reserves n bytes if that leaves at least half of what such a claim could have to others.
func (c *Claim) TakeIfAmple(n int64) (taken bool) {
	c.locked(func() {
		if taken = c.pool.held+n <= c.limitLocked(n)/2; taken {
			c.addLocked(n)
		}
	})
	return taken || c == nil
}

// MayStay returns [ErrBusy] unless a sixteenth of the pool is left for such a claim. Clients that
// stay for long must not fill it, or those who are there would be cut off at their next event.
// Strangers also leave a sixteenth to each rank before theirs, for large claims too.
func (c *Claim) MayStay() (err error) {
	c.locked(func() {
		limit, sixteenth := c.limitLocked(0), c.pool.size/16
		if c.Stranger() {
			limit = min(limit, c.pool.size*3/4-sixteenth*int64(c.rank-Modest))
		}
		if c.pool.held+sixteenth > limit {
			c.pool.refused++
			err = ErrBusy
		}
	})
	return err
}

// limitLocked is how full the pool may be once the claim has taken n bytes more.
func (c *Claim) limitLocked(n int64) int64 {
	limit := c.pool.size - c.spare
	if c.held+n > smallClaim {
		limit -= c.pool.size / 4
	}
	return limit
}

// countWaiting reports whether too much waits: half of the pool, or a quarter for strangers.
func (c *Claim) countWaiting(n int64) (crowded bool) {
	c.locked(func() {
		waiting := &c.pool.waiting
		if c.Stranger() {
			waiting = &c.pool.strangersWaiting
		}
		crowded = *waiting >= c.pool.size/2-c.spare
		*waiting += n
	})
	return crowded
}

// try takes n bytes, refuses them, or returns what to wait for.
func (c *Claim) try(n int64, last bool) (freed <-chan struct{}, err error) {
	p := c.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	switch limit := c.limitLocked(n); {
	case p.held+n <= limit, c.held+n <= smallClaim && c.spare <= 0 && p.small+n <= p.size/4-c.spare:
		c.addLocked(n)
		return nil, nil
	case c.held+n > limit:
		p.refused++
		return nil, ErrTooLarge
	}
	for s := range p.sending {
		if time.Since(s.since) > stalledAfter && s.claim.spare >= c.spare {
			s.cut()
			delete(p.sending, s)
		}
	}
	if last {
		p.refused++
		return nil, ErrBusy
	}
	if p.freed == nil {
		p.freed = make(chan struct{})
	}
	return p.freed, nil
}

func (c *Claim) addLocked(n int64) {
	if c.closed {
		return
	}
	p := c.pool
	p.small += ifSmall(c.held+n) - ifSmall(c.held)
	c.held, p.held = c.held+n, p.held+n
	if n < 0 && p.freed != nil {
		close(p.freed)
		p.freed = nil
	}
}

func ifSmall(held int64) int64 {
	if held > smallClaim {
		return 0
	}
	return held
}

func (c *Claim) locked(fn func()) {
	if c != nil {
		c.pool.mu.Lock()
		defer c.pool.mu.Unlock()
		fn()
	}
}

// Add takes n bytes whether or not they fit, or gives them back if n is negative.
func (c *Claim) Add(n int64) { c.locked(func() { c.addLocked(n) }) }

// Keep accounts for an answer of n bytes that has been handed to code which does not say
// when it is done with it. The claim holds on to the largest of these until it is closed.
func (c *Claim) Keep(n int64) {
	c.locked(func() {
		c.addLocked(max(n-c.kept, 0))
		c.kept = max(c.kept, n)
	})
}

// Sending says that the holder now waits for its client to take some bytes, until done
// is called. If that lasts while others lack room, cut is called. It must end the wait,
// and may neither block nor use the pool.
func (c *Claim) Sending(cut func()) (done func()) {
	s := &sending{time.Now(), cut, c}
	c.locked(func() { c.pool.sending[s] = struct{}{} })
	return func() { c.locked(func() { delete(c.pool.sending, s) }) }
}

// Close gives back all that the claim holds. Whatever is taken later is not counted.
func (c *Claim) Close() {
	c.locked(func() {
		c.addLocked(-c.held)
		c.closed = true
	})
}
