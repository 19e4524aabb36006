package permit

import (
	"container/list"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/hosts/budget"
	"github.com/larkfeed/atmirror/internal/hosts/priority"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// ErrDown means that the host has stopped answering and is being left alone.
var ErrDown = errors.New("host is not answering, and will be tried again later")

// A call for several shards is cut short, as one without a leader holds up the rest.
const groupTimeout = 400 * time.Millisecond

// Send delivers requests to their shards' desks. It may return some of the
// replies beside an error.
type Send func(ctx context.Context, reqs map[int]Request) (map[int]Reply, error)

// Broker obtains permits for one node.
type Broker struct {
	node    uint64
	shardOf func(host string) int
	send    Send
	kick    syncx.Signal

	mu    sync.Mutex
	links map[int]*conversation
}

// conversation is the conversation with one desk.
type conversation struct {
	lines map[lineKey]*line
	dirty map[lineKey]*line // those that the desk is out of date on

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
	waiters [priority.NumClasses]list.List // of *waiter
	reports []budget.Report
	replied []time.Time // for each report

	out    list.List // of *Permit: those not reported yet, oldest first
	stated int       // how many of them the desk was told are overdue
}

// overdue counts the requests that the desk of this session may not be counting.
func (l *line) overdue(now time.Time, session uint64) (n int) {
	for e := l.out.Front(); e != nil; e = e.Next() {
		if p := e.Value.(*Permit); p.session == session && now.Sub(p.asked) < overdueAfter {
			break
		}
		n++
	}
	return n
}

type waiter struct {
	patient bool
	answer  chan *Permit // nil means that the host is down
}

// NewBroker returns the broker of a node. It works while Run does.
func NewBroker(shardOf func(host string) int, send Send) *Broker {
	return &Broker{node: rand.Uint64() | 1, shardOf: shardOf, send: send, kick: syncx.NewSignal(), links: map[int]*conversation{}}
}

// Node identifies this node to brokers and desks.
func (b *Broker) Node() uint64 { return b.node }

// Permit allows one request. Exactly one call of Report must follow.
type Permit struct {
	// Backlog is the least time that the host's first load still needs.
	Backlog time.Duration
	// Nodes is how many are fetching from the host.
	Nodes int
	// Company says that others spend the host's allowance too.
	Company bool
	// Page and Subject are for the holder to set. See [budget.Report].
	Page    bool
	Subject uint32

	broker  *Broker
	key     lineKey
	ticket  budget.Ticket
	session uint64
	place   *list.Element // in its line's out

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
	l.out.Remove(p.place)
	l.report(budget.Report{Ticket: p.ticket, Route: p.key.route, Outcome: outcome, Took: took, Page: p.Page, Subject: p.Subject, Headers: headers})
}

// Return gives the permit back unused.
func (p *Permit) Return() { p.Report(budget.Unused, budget.Headers{}, 0) }

func (l *line) report(r budget.Report) {
	l.reports, l.replied = append(l.reports, r), append(l.replied, time.Now())
}

// Acquire waits for a permit. Unless patient, it returns ErrDown rather than
// wait for a host that is down.
func (b *Broker) Acquire(ctx context.Context, host string, route budget.Route, class priority.Class, patient bool) (*Permit, error) {
	key, w := lineKey{host, route}, &waiter{patient: patient, answer: make(chan *Permit, 1)}
	b.mu.Lock()
	queue := &b.touchLocked(key).waiters[class]
	place := queue.PushBack(w)
	b.mu.Unlock()

	select {
	case p := <-w.answer:
		if p == nil {
			return nil, ErrDown
		}
		return p, nil
	case <-ctx.Done():
	}
	b.mu.Lock()
	queue.Remove(place)
	b.touchLocked(key)
	b.mu.Unlock()
	if len(w.answer) > 0 {
		if p := <-w.answer; p != nil {
			p.Return()
		}
	}
	return nil, context.Cause(ctx)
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
		l = &line{}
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
	for {
		groups, waiting := b.gather(time.Now())
		for _, reqs := range groups {
			calls.Go(func() { b.exchange(ctx, reqs) })
		}
		if len(groups) > 0 || waiting {
			time.Sleep(minPoll)
		} else {
			select {
			case <-b.kick:
			case <-ctx.Done():
			}
		}
		if ctx.Err() != nil {
			return
		}
	}
}

// gather builds the requests that are due, grouped by the node likely to answer,
// so that a dead node holds up only its own shards.
func (b *Broker) gather(now time.Time) (groups map[uint64]map[int]Request, waiting bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	groups = map[uint64]map[int]Request{}
	for shard, k := range b.links {
		if k.busy || len(k.lines) == 0 {
			continue
		}
		if now.Before(k.due) && (len(k.dirty) == 0 || k.node == 0) {
			waiting = true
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
	return groups, waiting
}

func (k *conversation) news(now time.Time) []Want {
	for key, l := range k.lines {
		if n := l.overdue(now, k.session); n != l.stated {
			l.stated, k.dirty[key] = n, l
		}
	}
	wants := make([]Want, 0, len(k.dirty))
	for key, l := range k.dirty {
		w := Want{Host: key.host, Route: key.route, Unanswered: l.stated, Reports: l.reports}
		for i, at := range l.replied {
			w.Reports[i].Age = max(0, now.Sub(at))
		}
		for c := range w.Waiting {
			w.Waiting[c] = l.waiters[c].Len()
		}
		l.reports, l.replied = nil, nil
		if w.Waiting == [priority.NumClasses]int{} && l.out.Len() == 0 {
			delete(k.lines, key)
		}
		wants = append(wants, w)
	}
	clear(k.dirty)
	return wants
}

func (b *Broker) exchange(ctx context.Context, reqs map[int]Request) {
	timeout, sent := leaseTime, time.Now()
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
			} else if key := (lineKey{g.Host, g.Route}); k.lines[key] != nil && k.lines[key].turnAway() {
				b.touchLocked(key)
			}
		}
	}
}

func (b *Broker) deliverLocked(g Grant, session uint64, asked, expires time.Time) {
	key := lineKey{g.Host, g.Route}
	l := b.touchLocked(key)
	for range g.N {
		first := l.waiters[g.Class].Front()
		if first == nil || !time.Now().Before(expires) {
			l.report(budget.Report{Ticket: g.Ticket, Route: g.Route, Outcome: budget.Unused})
			continue
		}
		p := &Permit{Backlog: g.Backlog, Nodes: g.Nodes, Company: g.Company, broker: b, key: key, ticket: g.Ticket, session: session, asked: asked, expires: expires}
		p.place = l.out.PushBack(p)
		l.waiters[g.Class].Remove(first).(*waiter).answer <- p
	}
}

// turnAway fails the impatient waiters, and says whether there were any.
func (l *line) turnAway() (found bool) {
	for c := range l.waiters {
		for e := l.waiters[c].Front(); e != nil; {
			next := e.Next()
			if w := e.Value.(*waiter); !w.patient {
				l.waiters[c].Remove(e)
				w.answer <- nil
				found = true
			}
			e = next
		}
	}
	return found
}
