// Package slots bounds the requests that a node has under way.
//
// A plain semaphore will not do: a host that hangs keeps its slot for 30 s, so a few thousand of them
// stop everybody for minutes. A short timeout will not do either, since some hosts are only slow. So
// a request may take its time while nobody needs its slot, and is cut off when somebody does.
package slots

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// ErrCut ends a request whose slot was needed.
var ErrCut = errors.New("host kept silent while other requests were waiting for a connection")

// Ranks is how many ranks of waiters there are. A lower one goes first.
const Ranks = 3

const checkInterval = 100 * time.Millisecond

// Pool is a number of slots.
type Pool struct {
	size     int
	patience [Ranks]time.Duration

	mu      sync.Mutex
	held    list.List        // of *Slot, oldest first
	waiting [Ranks]list.List // of *Slot
	hosts   map[string]*host // those that hold slots
	check   *time.Timer      // set while anybody waits
}

type host struct {
	slots   int
	replied atomic.Pointer[time.Time]
	served  atomic.Pointer[served]
}

// served is a host's latest reply that was long in coming.
type served struct{ began, at time.Time }

// New returns a pool. A waiter of each rank may cut off a request whose host has been silent for so long.
func New(size int, patience [Ranks]time.Duration) *Pool {
	return &Pool{size: size, patience: patience, hosts: map[string]*host{}}
}

// Slot is the right to have one request under way. Release must follow.
type Slot struct {
	pool    *Pool
	name    string
	granted chan struct{}
	silent  atomic.Pointer[time.Time] // since when; nil while the request does not wait for its host
	sent    atomic.Pointer[time.Time]
	behind  atomic.Int64 // how far its reply is, as a time.Duration
	opened  atomic.Bool  // its reply has begun

	// Set by Begin.
	ctx      context.Context
	began    time.Time
	patience Patience
	timer    *time.Timer

	// Guarded by pool.mu.
	host   *host
	place  *list.Element // in held
	cancel context.CancelCauseFunc
	cut    bool
}

// TryTake returns a slot for a request to a host, or nil if none is free.
func (p *Pool) TryTake(host string) *Slot {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.held.Len() >= p.size {
		return nil
	}
	return p.giveLocked(&Slot{pool: p, name: host})
}

// Take waits for a slot.
func (p *Pool) Take(ctx context.Context, host string, rank int) (*Slot, error) {
	s := &Slot{pool: p, name: host, granted: make(chan struct{})}
	p.mu.Lock()
	place := p.waiting[rank].PushBack(s)
	if p.fillLocked(); p.check == nil {
		p.check = time.AfterFunc(0, p.cutSilent)
	}
	p.mu.Unlock()
	select {
	case <-s.granted:
		return s, nil
	case <-ctx.Done():
	}
	p.mu.Lock()
	p.waiting[rank].Remove(place)
	p.mu.Unlock()
	s.Release()
	return nil, context.Cause(ctx)
}

func (p *Pool) giveLocked(s *Slot) *Slot {
	if p.hosts[s.name] == nil {
		p.hosts[s.name] = &host{}
	}
	s.host, s.place = p.hosts[s.name], p.held.PushBack(s)
	s.host.slots++
	return s
}

func (p *Pool) fillLocked() {
	for rank := range p.waiting {
		for queue := &p.waiting[rank]; queue.Len() > 0 && p.held.Len() < p.size; {
			close(p.giveLocked(queue.Remove(queue.Front()).(*Slot)).granted)
		}
	}
}

// cutSilent ends one silent request for each waiter, as far as there are any. Hosts that are alive may keep half of the slots.
func (p *Pool) cutSilent() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.check = nil
	now, needed := time.Now(), 0
	for e := p.held.Front(); e != nil; e = e.Next() {
		if e.Value.(*Slot).cut {
			needed--
		}
	}
	for rank, patience := range p.patience {
		if p.waiting[rank].Len() == 0 {
			continue
		} else if p.check == nil {
			p.check = time.AfterFunc(checkInterval, p.cutSilent)
		}
		needed += p.waiting[rank].Len()
		for e, spared := p.held.Front(), 0; e != nil && needed > 0; e = e.Next() {
			switch s := e.Value.(*Slot); {
			case s.cut || s.silenceLocked(now) < patience:
			case s.patience.Alive && spared < p.size/2:
				spared++
			default:
				s.cut = true
				s.cancel(ErrCut)
				needed--
			}
		}
	}
}

// silenceLocked is how long the host has kept this request waiting, and has answered no other.
func (s *Slot) silenceLocked(now time.Time) time.Duration {
	since := s.silent.Load()
	if since == nil {
		return 0
	}
	since = new(since.Add(-time.Duration(s.behind.Load()))) // Or a trickle could keep a slot.
	if replied := s.host.replied.Load(); replied != nil && replied.After(*since) {
		since = replied
	}
	return now.Sub(*since)
}

// Release gives the slot back. It may be repeated.
func (s *Slot) Release() {
	p := s.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if s.place == nil {
		return
	}
	p.held.Remove(s.place)
	if s.host.slots--; s.host.slots == 0 {
		delete(p.hosts, s.name)
	}
	if s.place = nil; s.cancel != nil {
		s.cancel(nil)
		s.timer.Stop()
	}
	p.fillLocked()
}
