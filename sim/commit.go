package sim

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/sim/repo"
	"github.com/larkfeed/atmirror/sim/wire"
)

// The functions of this file are called with the account locked.

// draft is a commit that its account has not taken on yet.
type draft struct {
	head    head
	ops     []repo.Op
	changed map[repo.Key]bool // the keys of the updates and deletes among ops
	delta   repo.Delta
	message commitMessage
	rand    repo.Rand
}

var drafts = sync.Pool{New: func() any { return &draft{changed: map[repo.Key]bool{}} }}

// A plan chooses the ops of a commit. It may mark the revision.
type plan func(a *account, d *draft, at time.Time)

func (d *draft) create(a *account, c repo.Collection, at time.Time) {
	d.ops = append(d.ops, repo.Op{Key: repo.NewKey(c, a.nextTID(at)), Rev: d.head.rev})
}

// change updates a random record at rev, or deletes it if rev is zero.
func (d *draft) change(a *account, rev Rev, at time.Time) {
	key, ok := a.head.tree.Pick(&d.rand)
	if !ok || d.changed[key] {
		d.create(a, repo.Like, at)
		return
	}
	d.changed[key] = true
	d.ops = append(d.ops, repo.Op{Key: key, Rev: rev})
}

// planOps draws ops from the real mix: 96% creates, 3% deletes and 1% updates.
func planOps(count int) plan {
	return func(a *account, d *draft, at time.Time) {
		for range count {
			switch n := d.rand.Intn(100); {
			case n < 96:
				d.create(a, d.rand.Collection(), at)
			case n < 99:
				d.change(a, 0, at)
			default:
				d.change(a, d.head.rev, at)
			}
		}
	}
}

// planUsual makes one op, and in one commit of 200 a few.
func planUsual(a *account, d *draft, at time.Time) {
	count := 1
	if d.rand.Intn(200) == 0 {
		count = 2 + d.rand.Intn(8)
	}
	planOps(count)(a, d, at)
}

func planPost(a *account, d *draft, at time.Time)   { d.create(a, repo.Post, at) }
func planDelete(a *account, d *draft, at time.Time) { d.change(a, 0, at) }

func planOdd(odd repo.Oddity) plan {
	return func(a *account, d *draft, at time.Time) {
		d.head.rev = odd.Mark(d.head.rev)
		planPost(a, d, at)
	}
}

func planProfile(_ *account, d *draft, _ time.Time) {
	d.ops = append(d.ops, repo.Op{Key: repo.ProfileKey, Rev: d.head.rev})
}

// planEach makes one op of each sort, so that whoever misses the commit has some of everything to repair.
func planEach(a *account, d *draft, at time.Time) {
	d.create(a, d.rand.Collection(), at)
	d.change(a, 0, at)
	d.change(a, d.head.rev, at)
}

// sketch chooses the revision and the ops of the account's next commit.
func (n *Network) sketch(a *account, at time.Time, choose plan) *draft {
	d := drafts.Get().(*draft)
	d.rand = repo.NewRand(n.cfg.Seed, saltWrite, uint64(a.index), uint64(len(a.events)))
	d.ops, d.head.rev = d.ops[:0], a.nextRev(at)
	clear(d.changed)
	choose(a, d, at)
	slices.SortFunc(d.ops, func(a, b repo.Op) int { return cmp.Compare(a.Key, b.Key) })
	return d
}

// draft makes the account's next commit. The caller must accept it, and then returns it to drafts.
func (n *Network) draft(a *account, at time.Time, choose plan) *draft {
	d := n.sketch(a, at, choose)
	prevData := a.head.tree.Root()
	d.head.tree = a.head.tree.Apply(d.head.rev, d.ops, &d.delta)
	d.message = commitMessage{
		did: a.did, rev: d.head.rev.String(), at: at, since: a.rev, ops: describe(a.base, d.ops),
		records: d.delta.Records, nodes: d.delta.Nodes,
	}
	if a.rev != 0 {
		d.message.prevData = &prevData
	}
	if n.hosts[a.host].Group.NullSince {
		d.message.since = 0
	}
	d.sign(&a.key)
	return d
}

// rivalDraft makes a commit that would follow the account's head, but is never to be accepted.
func (n *Network) rivalDraft(a *account, at time.Time) *draft {
	a.keepHead()
	return n.draft(a, at, planPost)
}

func (d *draft) sign(key *wire.Key) {
	d.head.block = key.SignCommit(d.message.did, d.message.rev, d.head.tree.Root())
	d.message.commit = d.head.block
}

// accept makes a draft the account's head.
func (n *Network) accept(a *account, d *draft, kind EventKind, damage string) {
	since := a.rev
	a.setHead(d.head)
	a.record(kind, since, d.message.at, d.ops, labels{a.status, damage})
	if a.tearing > 0 {
		a.superseded = d.delta.AppendSuperseded(a.superseded)
	}
	if kind == EventCommit {
		n.stats.commits.Add(1)
	}
}

// route is the way from an account to the stream at one moment.
type route struct {
	net   *Network
	relay *relay
	host  *Host // whose own stream has the frames too, if any
	index int
	loss  *fault // what keeps the frames from the first relay's consumers, if anything
}

func (n *Network) route(a *account) route {
	loss, relay := a.muted, n.relayOf(a.host)
	if loss == nil {
		loss = n.hosts[a.host].faults.of("host-mute", "host-banned")
	}
	if loss == nil && relay.part == 0 {
		loss = n.outages.of("relay-silence", "relay-expire", "relay-down", "relay-renumber", "relay-stall", "relay-late")
	}
	return route{net: n, relay: relay, host: n.hosts[a.host], index: a.index, loss: loss}
}

// routeOf returns the route for the events of an account action, which drops them if the action is silent.
func (n *Network) routeOf(a *account, f *fault) route {
	if f.Silent {
		return route{loss: f}
	}
	return n.route(a)
}

// fromRelay returns the route for what a relay says by itself.
func (r route) fromRelay() route {
	r.host = nil
	return r
}

func (r route) send(frames ...frame) {
	if r.net == nil {
		return
	}
	for _, f := range frames {
		if r.host != nil {
			r.host.publish(f)
		}
		switch r.loss.name() {
		case "", "relay-expire", "relay-down", "relay-renumber", "relay-stall", "relay-late":
		case "relay-silence":
			f.spareOnly = true
			r.loss.fire(r.index)
		default:
			r.loss.fire(r.index)
			continue
		}
		r.relay.publish(f)
	}
}

// A flaw is one way for a commit to go wrong. Each field may be left out.
type flaw struct {
	plan plan
	// spoil changes the message after the account has taken the commit on.
	spoil func(d *draft)
	// forge changes a rival draft, which is sent just before the true commit.
	forge func(n *Network, a *account, d *draft)
	// frames returns what is sent in place of the commit's frame.
	frames   func(n *Network, a *account, d *draft, f frame) []frame
	harmless bool // the true commit still arrives whole and in order
}

var flaws map[string]flaw

func init() {
	drop := func(*Network, *account, *draft, frame) []frame { return nil }
	flaws = map[string]flaw{
		"drop":      {frames: drop},
		"lose-last": {frames: drop, plan: planEach},
		"duplicate": {harmless: true, frames: func(_ *Network, _ *account, _ *draft, f frame) []frame { return []frame{f, f} }},
		"reorder": {frames: func(n *Network, a *account, d *draft, f frame) []frame {
			next := n.draft(a, d.message.at, planUsual)
			defer drafts.Put(next)
			n.accept(a, next, EventCommit, "reorder")
			return []frame{next.message.frame(), f}
		}},
		"garbage-frame": {harmless: true, frames: func(_ *Network, _ *account, d *draft, f frame) []frame {
			return []frame{garbageFrame(f, &d.rand), f}
		}},
		// The forgery stands in for the true commit, so a mirror that accepts it ends with a wrong record.
		"tamper-signature": {frames: drop, forge: func(_ *Network, _ *account, d *draft) {
			d.message.commit[len(d.message.commit)-70] ^= 1
		}},
		"forge": {harmless: true, forge: func(n *Network, a *account, d *draft) { d.sign(new(n.key(a.index, -1))) }},
		"future-rev": {harmless: true, forge: func(_ *Network, a *account, d *draft) {
			d.message.rev = wire.NewTID(time.Now().AddDate(1, 0, 0).UnixMicro(), 0).String()
			d.sign(&a.key)
		}},
		"tamper-ops": {plan: planEach, spoil: func(d *draft) { d.message.ops = d.message.ops[1:] }},
		"tamper-blocks": {plan: planPost, spoil: func(d *draft) {
			d.message.records[len(d.message.records)-2] ^= 1
		}},
		"missing-record": {plan: planPost, spoil: func(d *draft) { d.message.records = nil }},
		"create-delete": {plan: planPost, spoil: func(d *draft) {
			made := d.message.ops[0]
			path := made.Path + "a"
			d.message.ops = append(d.message.ops, Op{Action: "create", Path: path, CID: made.CID}, Op{Action: "delete", Path: path})
		}},
		"no-prev-data": {spoil: func(d *draft) {
			d.message.prevData = nil
			for i := range d.message.ops {
				d.message.ops[i].Prev = CID{}
			}
		}},
		"no-proofs": {spoil: func(d *draft) { d.message.nodes = nil }},
		"too-big": {spoil: func(d *draft) {
			m := &d.message
			m.tooBig, m.ops, m.records, m.nodes = true, nil, nil, nil
		}},
		"odd-record": {harmless: true, plan: func(a *account, d *draft, at time.Time) {
			planOdd(repo.Oddity(1+len(a.events)%int(repo.NumOddities)))(a, d, at)
		}},
		"float-record": {harmless: true, plan: planOdd(repo.Floats)},
		"big-record":   {plan: planOdd(repo.Big)},
		"huge-record":  {plan: planOdd(repo.Huge), frames: drop},
		"new-fields":   {harmless: true, spoil: func(d *draft) { d.message.newFields = true }},
		"fast-clock": {harmless: true, plan: func(a *account, d *draft, at time.Time) {
			d.head.rev = a.nextRev(at.Add(3 * time.Minute))
			planPost(a, d, at)
		}},
		"empty-commit": {harmless: true, plan: planOps(0)},
		"big-commit":   {harmless: true, plan: planOps(200)},
	}
}

// commit makes and sends the account's next commit, with the flaw of a fault if f is not nil.
func (n *Network) commit(a *account, at time.Time, f *fault) {
	n.commitAs(a, at, f.name(), nil)
	if f != nil {
		f.fire(a.index)
	}
}

// commitAs makes and sends a commit with a flaw, or none. A nil plan leaves the ops to the flaw.
func (n *Network) commitAs(a *account, at time.Time, flawName string, choose plan) {
	how, lax, route := flaws[flawName], n.hosts[a.host].Group.Lax, n.route(a)
	if how.forge != nil {
		forged := n.rivalDraft(a, at)
		how.forge(n, a, forged)
		route.send(forged.message.frame())
		drafts.Put(forged)
	}
	if choose == nil {
		if choose = how.plan; choose == nil {
			choose = planUsual
		}
	}
	if _, known := flaws[flawName]; !known || how.harmless {
		flawName = ""
	}
	d := n.draft(a, at, choose)
	defer drafts.Put(d)
	n.accept(a, d, EventCommit, cmp.Or(flawName, route.loss.name(), lax))
	if how.spoil != nil {
		how.spoil(d)
	}
	if lax != "" {
		flaws[lax].spoil(d)
	}
	if how.frames == nil {
		route.send(d.message.frame())
	} else {
		route.send(how.frames(n, a, d, d.message.frame())...)
	}
}

// write makes and sends an ordinary commit now.
func (n *Network) write(a *account) { n.commitAs(a, time.Now(), "", nil) }
