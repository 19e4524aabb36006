package permit

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/hosts/beat"
	"github.com/larkfeed/atmirror/internal/hosts/limiter/budget"
	"github.com/larkfeed/atmirror/internal/hosts/priority"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// A new desk waits out its predecessor's lease, and 5% for clock drift.
	handover = LeaseTime + LeaseTime/20
	// While permits are wanted the lease is renewed with this much of it left,
	// and nothing is granted on less than minLease.
	renewLease = 700 * time.Millisecond
	minLease   = 200 * time.Millisecond

	// A node that has been silent this long gets no more permits put by, and
	// after sessionTime its demand is forgotten.
	silentTime  = 3 * maxPoll
	sessionTime = time.Second
)

// Desk grants the permits of the hosts that one shard owns.
type Desk struct {
	// Shards is how many desks the cluster has. Set it before Exchange.
	Shards int
	// Limits, likewise, are the requests a second that the operator has set, by host.
	Limits map[string]float64

	node      uint64
	essential func(host string) bool
	origin    time.Time
	renew     syncx.Signal

	mu       sync.Mutex
	opens    budget.Time
	leaseEnd budget.Time
	peers    map[uint64]*peer
	accounts map[string]*account
	wanted   schedule
	down     int // accounts
	unsaved  map[*account]struct{}
	swept    budget.Time
}

type peer struct {
	node         uint64
	session, seq uint64
	restated     uint64 // the request that last followed a lost one, and so said everything again
	seen         budget.Time
	timed        bool   // it says what it has open
	held         []held // granted since its last request
}

type held struct {
	Grant
	demand *demand
}

// demand is what one node waits for on one route of a host.
type demand struct {
	peer    *peer
	route   budget.Route
	waiting [priority.NumClasses]int
	// unanswered counts requests that may still reach the host, long after their permits.
	unanswered int
	open       [numLanes]int // permits that were granted, and whose requests have not ended
	seq        uint64        // of the request that stated it
	granted    bool          // its peer holds a grant for it
}

// isLost reports whether the word that its requests had ended may have been lost.
func (m *demand) isLost() bool { return m.seq < m.peer.restated }

func (m *demand) isBusy() bool { return !m.isLost() && (m.unanswered > 0 || m.open != [numLanes]int{}) }

func (m *demand) count(class priority.Class, permits int) {
	if m.peer.timed {
		m.open[laneOf(class)] += permits
	}
}

func (m *demand) waits() bool { return m.waiting != [priority.NumClasses]int{} }

// NewDesk returns the desk of a shard that node has just come to lead. It
// grants nothing unless KeepLease runs. essential is as for budget.New.
func NewDesk(node uint64, essential func(host string) bool) *Desk {
	d := &Desk{
		node: node, essential: essential, origin: time.Now().Add(-time.Hour), renew: syncx.NewSignal(),
		peers: map[uint64]*peer{}, accounts: map[string]*account{}, unsaved: map[*account]struct{}{},
	}
	d.opens = d.now() + handover
	return d
}

// First says that the desk has no earlier lease to wait out.
func (d *Desk) First() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.opens = d.now()
}

// Reopen says that another desk may have granted permits meanwhile. This one goes on as a new desk would.
func (d *Desk) Reopen() {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.now()
	d.opens = now + handover
	for _, a := range d.accounts {
		a.budget.Restore(d.opens, a.budget.Save(now))
	}
}

func (d *Desk) now() budget.Time { return time.Since(d.origin) }

// KeepLease renews the lease whenever permits are wanted, until ctx ends.
// confirm must fail unless this node led at some moment during the call.
func (d *Desk) KeepLease(ctx context.Context, confirm func(context.Context) error) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.renew:
		}
		start := d.now()
		if confirm(ctx) == nil {
			d.mu.Lock()
			d.leaseEnd = start + LeaseTime
			select {
			case <-d.renew:
			default:
			}
			d.mu.Unlock()
		}
	}
}

// Exchange takes in a node's news and hands it the permits that are its due.
func (d *Desk) Exchange(req Request) Reply { return d.exchange(req, false) }

func (d *Desk) exchange(req Request, timed bool) Reply {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.now()
	p := d.peers[req.Node]
	if p != nil && req.Seq <= p.seq {
		p.session = rand.Uint64() | 1 // Our first reply was lost, with its permits.
		return Reply{Node: d.node, Session: p.session}
	}
	if p == nil || now-p.seen > sessionTime {
		p = &peer{node: req.Node, session: rand.Uint64() | 1}
		d.peers[req.Node] = p
	}
	if req.Seq != p.seq+1 {
		p.restated = req.Seq
	}
	p.seq, p.seen, p.timed = req.Seq, now, timed
	for _, w := range req.Wants {
		d.hearLocked(now, p, w)
	}
	for _, h := range p.held {
		// The node counted its waiters without knowing of these.
		if h.demand.seq == req.Seq {
			h.demand.waiting[h.Class] = max(0, h.demand.waiting[h.Class]-h.N)
			h.demand.count(h.Class, h.N)
		}
	}

	reply := Reply{Node: d.node, Session: p.session, Valid: d.leaseEnd - now, Wait: minPoll}
	if len(d.wanted) > 0 && reply.Valid < renewLease {
		d.renew.Raise()
	}
	if len(d.wanted) == 0 || now >= d.opens && reply.Valid >= minLease {
		reply.Wait = maxPoll
		for _, a := range d.wanted.takeDue(now) {
			if a.allot(now) {
				d.wanted.set(a, a.due)
			}
		}
		if len(d.wanted) > 0 {
			reply.Wait = min(maxPoll, d.wanted[0].due-now)
		}
	}
	for _, h := range p.held {
		reply.Grants, h.demand.granted = append(reply.Grants, h.Grant), false
	}
	p.held = nil
	return reply
}

func (d *Desk) hearLocked(now budget.Time, p *peer, w Want) {
	a := d.accountLocked(w.Host)
	a.used, a.budget.OthersDown = now, max(d.down-1, 0)*d.Shards
	for _, r := range w.Reports {
		r.Node = p.node
		if r.Outcome == budget.Unused && r.RetryAfter > 0 { // from HandOver
			a.budget.Pause(r.Route, now-r.Age+r.RetryAfter)
		} else {
			a.budget.Observe(now, r)
		}
		if r.Route == budget.Repo && (r.Outcome == budget.Succeeded || r.Outcome == budget.Answered) {
			a.fetches++
		}
		d.unsaved[a] = struct{}{}
	}
	for _, f := range w.Load.Finishes {
		a.budget.Finished(now, w.Route, f)
		d.unsaved[a] = struct{}{}
	}
	d.countLocked(a, a.budget.Down())
	i := slices.IndexFunc(a.demands, func(m *demand) bool { return m.peer == p && m.route == w.Route })
	if i < 0 {
		i = len(a.demands)
		a.demands = append(a.demands, &demand{peer: p, route: w.Route})
	}
	m := a.demands[i]
	m.waiting, m.unanswered, m.open, m.seq = w.Waiting, w.Unanswered, w.Load.Open, p.seq
	if m.waits() {
		a.countUnanswered(now)
		a.turnAway(now, m) // That needs no lease.
	}
	if a.dropStale(now); slices.ContainsFunc(a.demands, (*demand).waits) || a.place > 0 {
		d.wanted.set(a, 0)
	}
}

func (a *account) dropStale(now budget.Time) {
	a.demands = slices.DeleteFunc(a.demands, func(m *demand) bool {
		return now-m.peer.seen > sessionTime || !m.waits() && !m.isBusy() && !m.granted
	})
}

// allot grants what the host's budget allows, and says whether anybody still waits.
func (a *account) allot(now budget.Time) bool {
	a.countUnanswered(now)
	a.due = now + budget.MaxPause
	for queue := range budget.Route(budget.NumRoutes) {
		for a.grantOne(now, queue) {
		}
	}
	if a.budget.Busy() || slices.ContainsFunc(a.demands, (*demand).isBusy) {
		a.due = min(a.due, now+sessionTime/2) // A permit can lapse, or its node die, with no news.
	}
	for _, m := range a.demands {
		if a.turnAway(now, m); m.waits() && (now-m.peer.seen > silentTime || a.budget.Barred(m.route, m.peer.node) > now) {
			a.due = min(a.due, now+maxPoll)
		}
	}
	return slices.ContainsFunc(a.demands, (*demand).waits)
}

// turnAway ends a demand's waiting if its host is down.
func (a *account) turnAway(now budget.Time, m *demand) {
	if down := a.budget.DownFor(now, m.route); down > 0 && m.waits() {
		if a.budget.IsLikelyDead() {
			down += beat.Until(time.Now().Add(down))
		}
		m.waiting = [priority.NumClasses]int{}
		m.peer.held = append(m.peer.held, held{Grant{Host: a.host, Route: m.route, Down: down, Partly: !a.budget.Down()}, m})
	}
}

// countUnanswered tells the budget of the requests that may still reach its host, and of those that are awaited.
func (a *account) countUnanswered(now budget.Time) {
	a.dropStale(now)
	var unanswered [budget.NumRoutes]int
	var awaited [budget.NumRoutes]bool
	for _, m := range a.demands {
		if !m.isLost() {
			unanswered[m.route] += m.unanswered
		}
		for c, n := range m.waiting {
			awaited[m.route] = awaited[m.route] || n > 0 && isAwaited(priority.Class(c))
		}
	}
	a.budget.SetUnanswered(unanswered)
	a.budget.SetAwaited(awaited)
}

// open counts the requests that all nodes have open, by route and lane.
func (a *account) open() (open [budget.NumRoutes][numLanes]int) {
	for _, m := range a.demands {
		for lane, n := range m.open {
			if !m.isLost() {
				open[m.route][lane] += n
			}
		}
	}
	return open
}

// isAwaited reports whether a class is of single repos that somebody waits for.
func isAwaited(c priority.Class) bool { return c == priority.Repair || c == priority.Hot }

// hasRoom reports whether a request may join so many in its lane.
func (a *account) hasRoom(now budget.Time, r budget.Route, c priority.Class, open int) bool {
	return open < a.budget.Window(now, r) || isAwaited(c) && now-max(a.granted[r][laneOf(c)], a.opened) >= a.budget.OverflowAfter(now, r, open)
}

// waitingClasses says which classes pass a test for some demand that waits for them.
func (a *account) waitingClasses(test func(*demand, priority.Class) bool) (waiting [priority.NumClasses]bool) {
	for _, m := range a.demands {
		for c, n := range m.waiting {
			waiting[c] = waiting[c] || n > 0 && test(m, priority.Class(c))
		}
	}
	return waiting
}

// grantOne gives one permit to the most urgent class that waits in a queue,
// and within the class to each node and route in turn.
func (a *account) grantOne(now budget.Time, queue budget.Route) bool {
	b, open := a.budget, a.open()
	asks := func(m *demand, c priority.Class) bool {
		return now-m.peer.seen <= silentTime && b.Barred(m.route, m.peer.node) <= now && a.hasRoom(now, m.route, c, open[m.route][laneOf(c)])
	}
	var ready [budget.NumRoutes]bool
	for route := range budget.Route(budget.NumRoutes) {
		if b.Queue(route) != queue {
			continue
		}
		if waiting := a.waitingClasses(func(m *demand, c priority.Class) bool { return m.route == route && asks(m, c) }); waiting != [priority.NumClasses]bool{} {
			at := b.Ready(now, route, waiting[priority.Repair])
			if ready[route] = at <= now; at > now {
				a.due = min(a.due, at)
			}
		}
	}
	if ready == [budget.NumRoutes]bool{} {
		return false
	}
	live := func(m *demand, c priority.Class) bool { return ready[m.route] && asks(m, c) }
	class, ok := a.turns[queue].pick(now, a.waitingClasses(live), b.Rate(queue))
	if !ok {
		a.due = now
		return false
	}
	i := slices.IndexFunc(a.demands, func(m *demand) bool { return m.waiting[class] > 0 && live(m, class) })
	m := a.demands[i]
	a.demands = append(slices.Delete(a.demands, i, i+1), m)
	m.waiting[class]--
	m.granted = true
	m.count(class, 1)
	a.granted[m.route][laneOf(class)] = now
	if class == priority.Backfill && m.route == budget.Repo {
		a.noteLoad(now)
	}

	ticket, p := a.budget.Take(now, m.route), m.peer
	if n := len(p.held); n > 0 && p.held[n-1].demand == m && p.held[n-1].Ticket == ticket && p.held[n-1].Class == class {
		p.held[n-1].N++
	} else {
		p.held = append(p.held, held{Grant{Host: a.host, Route: m.route, Class: class, Ticket: ticket, N: 1, Backlog: a.backlog(), Health: b.Health(now), CountIsShared: b.CountIsShared()}, m})
	}
	awaited := class == priority.Repair || class == priority.Question
	p.held[len(p.held)-1].Terms = b.Terms(now, m.route, 1+open[m.route][0]+open[m.route][1], awaited)
	return true
}
