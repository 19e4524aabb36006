package permit

import (
	"container/list"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/hosts/limiter/budget"
	"github.com/larkfeed/atmirror/internal/hosts/priority"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// DownError means that the host has stopped answering and is being left alone.
type DownError struct {
	// Partly says that it still answers other kinds of request.
	Partly bool
	until  time.Time
}

func (*DownError) Error() string { return "host is not answering, and will be tried again later" }

// RetryIn is how long it is of no use to ask again.
func (e *DownError) RetryIn() time.Duration { return time.Until(e.until) }

// A call for several shards is cut short, as one without a leader holds up the rest.
const groupTimeout = 400 * time.Millisecond

// A node asks a host for only a few dozen permits at a time. For briskTime after it has been
// granted briskGrant at once, the polls are what limits it, so they come every briskPoll.
const briskGrant, briskTime, briskPoll = 32, time.Second, 2 * time.Millisecond

// Send delivers requests to their shards' desks. It may return some of the
// replies beside an error.
type Send func(ctx context.Context, reqs map[int]Request) (map[int]Reply, error)

// Broker obtains permits for one node.
type Broker struct {
	node    uint64
	origin  time.Time
	shardOf func(host string) int
	send    Send
	kick    syncx.Signal

	mu         sync.Mutex
	links      map[int]*conversation
	briskUntil time.Time
}

// conversation is the conversation with one desk.
type conversation struct {
	lines   map[lineKey]*line
	dirty   map[lineKey]*line // those that the desk is out of date on
	young   list.List         // of *Permit: those that are neither reported nor overdue, oldest first
	waiters int

	seq, session uint64
	node         uint64 // that answered last; zero after a failure
	busy         bool
	due          time.Time
}

type lineKey struct {
	host  string
	route budget.Route
}

type line struct {
	link    *conversation
	waiters [priority.NumClasses]list.List // of waiter
	reports []budget.Report
	replied []time.Time // for each report
	load    Load

	overdue int // permits that are not reported yet, and that the desk may not be counting
}

// A waiter is sent one answer.
type waiter chan answer

type answer struct {
	permit *Permit
	err    error
}

// NewBroker returns the broker of a node. It works while Run does.
func NewBroker(shardOf func(host string) int, send Send) *Broker {
	return &Broker{node: rand.Uint64() | 1, origin: time.Now(), shardOf: shardOf, send: send, kick: syncx.NewSignal(), links: map[int]*conversation{}}
}

// Node identifies this node to brokers and desks.
func (b *Broker) Node() uint64 { return b.node }

// Permit allows one request. One call of Report must follow, and then one of Finish.
type Permit struct {
	// Backlog is the least time that the host's first load still needs.
	Backlog time.Duration
	// Terms are zero before version.Seventh.
	Terms  budget.Terms
	Health budget.Health
	// CountIsShared says that others spend the host's allowance too.
	CountIsShared bool
	// Subject is for the holder to set. See [budget.Report].
	Subject uint32

	broker  *Broker
	key     lineKey
	lane    int
	ticket  budget.Ticket
	session uint64
	place   *list.Element // in its conversation's young; nil once it is overdue

	asked, expires time.Time
}

// Covers says whether the permit allows this request, now.
func (p *Permit) Covers(host string, route budget.Route) bool {
	return p.key == lineKey{host, route} && p.Life() > 0
}

// Life is how much longer the permit is good for.
func (p *Permit) Life() time.Duration { return time.Until(p.expires) }

// Report says what became of the permit. took is how long the reply's headers took.
func (p *Permit) Report(outcome budget.Outcome, headers budget.Headers, took time.Duration) {
	b := p.broker
	b.mu.Lock()
	defer b.mu.Unlock()
	l := b.touchLocked(p.key)
	if p.place == nil {
		l.overdue--
	} else {
		l.link.young.Remove(p.place)
	}
	l.report(budget.Report{Ticket: p.ticket, Route: p.key.route, Outcome: outcome, Took: took, Subject: p.Subject, Headers: headers})
}

// Finish says that the request has ended, and so makes room for another.
func (p *Permit) Finish(f budget.Finish) {
	b := p.broker
	b.mu.Lock()
	defer b.mu.Unlock()
	load := &b.touchLocked(p.key).load
	if load.Open[p.lane]--; f.Outcome != budget.Unused {
		f.Open = p.Terms.Open
		load.Finishes = append(load.Finishes, f)
	}
}

// Return gives the permit back unused.
func (p *Permit) Return() {
	p.Report(budget.Unused, budget.Headers{}, 0)
	p.Finish(budget.Finish{})
}

func (l *line) isIdle() bool { return l.load.Open == [numLanes]int{} }

func (l *line) report(r budget.Report) {
	l.reports, l.replied = append(l.reports, r), append(l.replied, time.Now())
}

// Acquire waits for a permit. Unless patient, it returns a *DownError rather than
// wait for a host that is down.
func (b *Broker) Acquire(ctx context.Context, host string, route budget.Route, class priority.Class, patient bool) (*Permit, error) {
	for {
		p, err := b.acquire(ctx, lineKey{host, route}, class)
		down, isDown := errors.AsType[*DownError](err)
		if !isDown || !patient {
			return p, err
		}
		syncx.Sleep(ctx, down.RetryIn())
	}
}

func (b *Broker) acquire(ctx context.Context, key lineKey, class priority.Class) (*Permit, error) {
	w := make(waiter, 1)
	b.mu.Lock()
	l := b.touchLocked(key)
	place := l.waiters[class].PushBack(w)
	l.link.waiters++
	b.mu.Unlock()

	select {
	case a := <-w:
		return a.permit, a.err
	case <-ctx.Done():
	}
	b.mu.Lock()
	if len(w) == 0 {
		b.touchLocked(key).answer(class, place, answer{})
	}
	b.mu.Unlock()
	if a := <-w; a.permit != nil {
		a.permit.Return()
	}
	return nil, context.Cause(ctx)
}

func (l *line) answer(class priority.Class, place *list.Element, a answer) {
	l.link.waiters--
	l.waiters[class].Remove(place).(waiter) <- a
}

// touchLocked returns a line, and sees to it that its desk hears of it.
func (b *Broker) touchLocked(key lineKey) *line {
	shard := b.shardOf(key.host)
	k := b.links[shard]
	if k == nil {
		k = &conversation{lines: map[lineKey]*line{}, dirty: map[lineKey]*line{}}
		b.links[shard] = k
	}
	l := k.lines[key]
	if l == nil {
		l = &line{link: k}
		k.lines[key] = l
	}
	k.dirty[key] = l
	b.kick.Raise()
	return l
}

// Run exchanges messages with the desks until ctx ends.
func (b *Broker) Run(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for ctx.Err() == nil {
		groups, next := b.gather(time.Now())
		for _, reqs := range groups {
			calls.Go(func() { b.exchange(ctx, reqs) })
		}
		if len(groups) > 0 {
			time.Sleep(b.poll())
			continue
		}
		select {
		case <-b.kick:
		case <-time.After(next):
		case <-ctx.Done():
		}
	}
}

func (b *Broker) poll() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Now().Before(b.briskUntil) {
		return briskPoll
	}
	return minPoll
}

// gather builds the requests that are due, grouped by the node likely to answer,
// so that a dead node holds up only its own shards. It also says how soon another is due.
func (b *Broker) gather(now time.Time) (groups map[uint64]map[int]Request, next time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	groups, next = map[uint64]map[int]Request{}, time.Hour
	for shard, k := range b.links {
		if k.busy || len(k.lines) == 0 {
			continue
		}
		if now.Before(k.due) && (len(k.dirty) == 0 || k.node == 0) {
			next = min(next, k.due.Sub(now))
			continue
		}
		group := k.node
		if group == 0 {
			group = uint64(shard) << 1 // Alone: nodes' numbers are odd.
		}
		if groups[group] == nil {
			groups[group] = map[int]Request{}
		}
		k.busy = true
		k.seq++
		groups[group][shard] = Request{Node: b.node, Seq: k.seq, Wants: k.news(now)}
	}
	return groups, next
}

func (k *conversation) news(now time.Time) []Want {
	for k.young.Len() > 0 {
		p := k.young.Front().Value.(*Permit)
		if p.session == k.session && now.Sub(p.asked) < overdueAfter {
			break
		}
		k.young.Remove(p.place)
		l := k.lines[p.key]
		l.overdue++
		p.place, k.dirty[p.key] = nil, l
	}
	wants := make([]Want, 0, len(k.dirty))
	for key, l := range k.dirty {
		w := Want{Host: key.host, Route: key.route, Unanswered: l.overdue, Reports: l.reports, Load: l.load}
		for i, at := range l.replied {
			w.Reports[i].Age = max(0, now.Sub(at))
		}
		for c := range w.Waiting {
			w.Waiting[c] = l.waiters[c].Len()
		}
		l.reports, l.replied, l.load.Finishes = nil, nil, nil
		if w.Waiting == [priority.NumClasses]int{} && l.isIdle() {
			delete(k.lines, key)
		}
		wants = append(wants, w)
	}
	clear(k.dirty)
	return wants
}

func (b *Broker) exchange(ctx context.Context, reqs map[int]Request) {
	timeout, sent := LeaseTime, time.Now()
	if len(reqs) > 1 {
		timeout = groupTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// A shard with no reply is asked again, and its desk charges for the permits
	// whose reports were lost, so the error adds nothing.
	replies, _ := b.send(ctx, reqs)

	b.mu.Lock()
	defer b.mu.Unlock()
	defer b.kick.Raise()
	for shard := range reqs {
		k, reply := b.links[shard], replies[shard]
		if reply.Session != k.session || reply.Session == 0 {
			for key, l := range k.lines {
				k.dirty[key] = l
			}
		}
		k.busy, k.node, k.session, k.due = false, reply.Node, reply.Session, sent.Add(reply.Wait)
		if reply.Node == 0 {
			k.due = sent.Add(maxPoll)
		}
		for _, g := range reply.Grants {
			if g.N > 0 {
				b.deliverLocked(g, reply.Session, sent, sent.Add(reply.Valid))
			} else if key := (lineKey{g.Host, g.Route}); k.lines[key] != nil {
				k.turnAway(key, &DownError{g.Partly, time.Now().Add(g.Down)})
			}
		}
		if k.waiters == 0 && reply.Node != 0 {
			k.due = sent.Add(keepAlive - sent.Sub(b.origin)%keepAlive) // All desks at once, so that they share a message.
		}
	}
}

// deliverLocked hands out permits. The desk has struck their waiters off already, so it need hear only of those that are left over.
func (b *Broker) deliverLocked(g Grant, session uint64, asked, expires time.Time) {
	key := lineKey{g.Host, g.Route}
	l := b.links[b.shardOf(g.Host)].lines[key]
	if l == nil {
		l = b.touchLocked(key)
	}
	if g.N >= briskGrant {
		b.briskUntil = time.Now().Add(briskTime)
	}
	for i := range g.N {
		first := l.waiters[g.Class].Front()
		if first == nil || !time.Now().Before(expires) {
			b.touchLocked(key).report(budget.Report{Ticket: g.Ticket, Route: g.Route, Outcome: budget.Unused})
			continue
		}
		p := &Permit{Backlog: g.Backlog, Terms: g.Terms, lane: laneOf(g.Class), Health: g.Health, CountIsShared: g.CountIsShared, broker: b, key: key, ticket: g.Ticket, session: session, asked: asked, expires: expires}
		p.Terms.Open = max(0, g.Terms.Open-(g.N-1-i))
		p.place = l.link.young.PushBack(p)
		l.load.Open[p.lane]++
		l.answer(g.Class, first, answer{permit: p})
	}
}

// turnAway answers all the waiters of a line, which the desk has struck off.
func (k *conversation) turnAway(key lineKey, err error) {
	l := k.lines[key]
	if l.isIdle() && k.dirty[key] == nil {
		delete(k.lines, key)
	}
	for class := range priority.Class(priority.NumClasses) {
		for l.waiters[class].Len() > 0 {
			l.answer(class, l.waiters[class].Front(), answer{err: err})
		}
	}
}
