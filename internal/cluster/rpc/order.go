package rpc

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// An order is a call that another can undo, so being idempotent is not enough. A try that its caller has
// given up on may still be on its way, and would then run after the orders that were given later.
//
// So each try first fetches a ticket from the leader, which runs orders in the order of their tickets. A
// ticket is good with that lead alone, and only until a later one has had its turn. A try that was
// overtaken is refused: a caller who is still there fetches another ticket, and for the rest that is the end.

// ticketPatience is how long later tickets wait for one that has not come back. Without
// the wait, callers who come together would keep voiding each other's tickets.
const ticketPatience = 250 * time.Millisecond

var errOvertaken = fmt.Errorf("a later order came first%.0w", ErrRetry)

// Ticket is a place in a Line. The zero Ticket is in none.
type Ticket uint64

// Line is the orders of one lead. It must not be kept for the next. The zero Line is empty.
type Line struct {
	mu      sync.Mutex
	places  []*place // in the order of their tickets; the first has its turn
	changed syncx.Broadcast
}

type place struct {
	ticket Ticket
	issued time.Time
	taken  bool
}

func (l *Line) issue() Ticket {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := &place{ticket: Ticket(rand.Uint64() | 1), issued: time.Now()}
	l.places = append(l.places, p)
	return p.ticket
}

// Enter waits for a ticket's turn, which lasts until leave is called. Call that as soon as
// no later order can come before this one. Calling it again does nothing.
func (l *Line) Enter(ctx context.Context, t Ticket) (leave func(), err error) {
	p := l.take(t)
	if p == nil {
		return nil, errOvertaken
	}
	leave = sync.OnceFunc(func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.places = slices.DeleteFunc(l.places, func(other *place) bool { return other == p })
		l.changed.Fire()
	})
	for {
		changed := l.changed.Wait()
		first, wait := l.advance()
		if first == p {
			return leave, nil
		}
		select {
		case <-changed:
		case <-wait:
		case <-ctx.Done():
			leave()
			return nil, ctx.Err()
		}
	}
}

func (l *Line) take(t Ticket) *place {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range l.places {
		if p.ticket == t && !p.taken {
			p.taken = true
			return p
		}
	}
	return nil
}

// advance voids the overdue tickets at the front, and returns the first place that is left. If
// that is not taken, overdue tells when to look again. Only the holder of a taken place may call it.
func (l *Line) advance() (first *place, overdue <-chan time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for ; !l.places[0].taken; l.places = l.places[1:] {
		if left := ticketPatience - time.Since(l.places[0].issued); left > 0 {
			return l.places[0], time.After(left)
		}
		l.changed.Fire()
	}
	return l.places[0], nil
}

// RegisterOrder adds a method whose tries never run after an order that was given later in the same Line.
// line returns a slot's, or nil if this node does not lead it. The handler must Enter
// the Line of the very lead that it then acts for, and return Enter's error.
func RegisterOrder[Req, Resp any](c *Endpoint, name string, target Target, line func(slot int) *Line,
	handler func(ctx context.Context, slot int, t Ticket, req Req) (Resp, error),
) *Method[Req, Resp] {
	m := register(c, name, target, handler)
	m.tickets = Register(c, name+".ticket", target, func(_ context.Context, slot int, _ struct{}) (Ticket, error) {
		if l := line(slot); l != nil {
			return l.issue(), nil
		}
		return 0, ErrRetry
	})
	return m
}

type clientKey struct{}

// ForClient marks the context of an outside client's requests. Its orders are not given once gone says that it has hung up.
// The context's end tells that too late: a node that wakes from a pause reads a request before it notices what came behind it.
func ForClient(ctx context.Context, gone func() bool) context.Context {
	return context.WithValue(ctx, clientKey{}, gone)
}

// try is ask, with fresh tickets if the method is an order. A slot that got none is refused again for lack of it.
func (m *Method[Req, Resp]) try(ctx context.Context, node NodeID, b batch[Req]) ([]Resp, []error) {
	if m.tickets != nil {
		var errs []error
		b.Tickets, errs = m.tickets.ask(ctx, node, batch[struct{}]{Slots: b.Slots, Reqs: []struct{}{{}}})
		if !slices.Contains(errs, nil) {
			return nil, errs
		}
		// Only now is it certain that whatever the client does next gets later tickets.
		if gone, _ := ctx.Value(clientKey{}).(func() bool); ctx.Err() != nil || gone != nil && gone() {
			return nil, slices.Repeat([]error{cmp.Or(ctx.Err(), context.Canceled)}, len(b.Slots))
		}
	}
	return m.ask(ctx, node, b)
}
