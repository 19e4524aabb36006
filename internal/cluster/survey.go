package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/fitness"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/version"
)

const surveyTimeout = 1500 * time.Millisecond

// ownMethods are the calls that this package makes to itself on other nodes.
type ownMethods struct {
	survey    *rpc.NodeMethod[*briefing, *report]
	order     *rpc.NodeMethod[order, struct{}]
	trust     *rpc.NodeMethod[struct{}, bool]
	noteTrust *rpc.NodeMethod[struct{}, struct{}]
	change    *rpc.Method[change, *layout]
	keep      *rpc.NodeMethod[*layout, struct{}]
	replicas  *rpc.NodeMethod[struct{}, []replica.Status]
}

func (c *Cluster) registerOwn() {
	rpc.HandleAny(c.calls, helloMethod, c.serveHello)
	rpc.HandleAny(c.calls, joinMethod, c.serveJoin)
	rpc.HandleAny(c.calls, spareMethod, c.serveSpare)
	c.calls.HandleStream(raftMethod, c.serveRaft)
	c.calls.HandleStream(snapshotMethod, c.serveSnapshot)
	c.calls.HandleStream(importMethod, c.serveImport)
	c.own = ownMethods{
		survey:    rpc.RegisterNode(c.calls, "cluster.survey", c.serveSurvey),
		order:     rpc.RegisterNode(c.calls, "cluster.order", c.serveOrder),
		trust:     rpc.RegisterNode(c.calls, "cluster.trust", c.serveTrust),
		noteTrust: rpc.RegisterNode(c.calls, "cluster.noteTrust", c.serveNoteTrust),
		change:    rpc.RegisterOrder(c.calls, "cluster.change", rpc.MetaLeader, c.changeLine, c.serveChange),
		keep:      rpc.RegisterNode(c.calls, "cluster.keep", c.keepLayout),
		replicas:  rpc.RegisterNode(c.calls, "cluster.replicas", c.serveReplicas),
	}
	c.calls.KeepErrors(ErrRefused, context.DeadlineExceeded)
}

func nothing(NodeID) struct{} { return struct{}{} }

// briefing is what the controller tells a node as it surveys it.
type briefing struct {
	Layout  *layout  `cbor:",omitempty"` // if the node lacks it
	Leaders []NodeID // by slot, as of the last survey
	// Ahead lists the live nodes whose apps are ahead of the receiver's.
	Ahead []NodeID `cbor:",omitempty"`
	// Unheard lists the nodes that missed the last survey, whose apps were not compared.
	Unheard []NodeID `cbor:",omitempty"`
}

// report is a node's answer to a survey.
type report struct {
	Version   uint64 // of its layout
	Boot      string
	Zone      string
	Apps      []string
	Stopping  bool
	Fitness   fitness.Verdict
	Rival     string // a node of another cluster that takes this address for one of its own
	Health    replica.Health
	Space     replica.Space
	Work      workload
	Distance  time.Duration // 0 if unknown
	Held      []int         // slots with a replica there
	Unready   int           // replicas that are not caught up
	Arriving  int           // those of them that are being added, and do not vote yet
	Untrusted []int         `cbor:",omitempty"` // slots whose replicas have not caught up since it started
	Declined  []int         `cbor:",omitempty"` // slots whose leads it has lately been unable to use
	Led       []ledGroup    // groups that it leads
	Awaited   []NodeID      // nodes that its restarted replicas must hear from before they vote
	Pairs     []pair        `cbor:",omitempty"`
	Forgotten []int         `cbor:",omitempty"` // slots whose replicas wait since most voters may have forgotten
	Blank     bool          `cbor:",omitempty"` // its disk has replaced a lost one, and has not caught up
	Forgot    bool          `cbor:",omitempty"` // likewise, its Raft log was damaged; from version.Eighth
	GivenUp   []int         `cbor:",omitempty"` // slots whose replicas stand aside; from version.Eighth
	Detoured  []NodeID      `cbor:",omitempty"` // nodes that it reaches only through another

	Program   version.Range
	Saved     int  // the version that its directory demands of a program
	OldSecret bool `cbor:",omitempty"` // it accepts one
}

// shards counts the node's replicas, but for the membership group's.
func (r *report) shards(l *layout) int {
	if slices.Contains(r.Held, l.metaSlot()) {
		return len(r.Held) - 1
	}
	return len(r.Held)
}

// ledGroup is a group as its leader sees it.
type ledGroup struct {
	_        struct{} `cbor:",toarray"`
	Slot     int
	Leader   NodeID
	Term     uint64
	Commit   uint64
	Voters   []NodeID
	Learners []NodeID
	Changing bool
	Live     []NodeID // the leader among them
	CaughtUp []NodeID // likewise
	Whole    []NodeID // followers that are live and need no snapshot
	Away     []NodeID // as in package replica
}

func (c *Cluster) describe(slot int, s replica.Status) ledGroup {
	g := ledGroup{Slot: slot, Leader: c.id, Term: s.Term, Commit: s.Commit, Voters: nodeIDs(s.Voters), Learners: nodeIDs(s.Learners),
		Changing: s.Changing, Live: []NodeID{c.id}, CaughtUp: []NodeID{c.id}}
	for _, p := range s.Peers {
		if p.Live {
			g.Live = append(g.Live, NodeID(p.Node))
		}
		if p.Whole {
			g.Whole = append(g.Whole, NodeID(p.Node))
		}
		if c.host.Away(p.Node) {
			g.Away = append(g.Away, NodeID(p.Node))
		}
		if p.CaughtUp {
			g.CaughtUp = append(g.CaughtUp, NodeID(p.Node))
		}
	}
	return g
}

func nodeIDs(ids []uint64) (out []NodeID) {
	for _, id := range ids {
		out = append(out, NodeID(id))
	}
	return out
}

// serveSurvey reports on this node. Only the controller sends a briefing.
func (c *Cluster) serveSurvey(_ context.Context, b *briefing) (*report, error) {
	if b != nil {
		c.adopt(b.Layout)
		if len(b.Leaders) == len(c.leaders) {
			c.learnLeaders(b.Leaders)
			for _, m := range c.view.Load().Nodes {
				if !slices.Contains(b.Unheard, m.ID) && !slices.Contains(b.Unheard, c.id) {
					c.ahead.Store(m.ID, slices.Contains(b.Ahead, m.ID))
				}
			}
		}
		c.unreached.Store(false)
		c.briefed.Store(new(time.Now()))
		c.noteContact()
	}
	v := c.view.Load()
	r := &report{Version: v.Version, Boot: c.boot, Zone: c.cfg.Zone, Apps: c.appsAt(v.required()), Stopping: c.stopping.Load(), Fitness: c.Fitness(), Health: c.host.Health(), Space: c.host.Space(), Work: c.workload()}
	r.Program, r.Saved, r.OldSecret = c.cfg.Versions, int(c.savedVersion.Load()), c.cfg.OldSecret != ""
	r.Distance, r.Detoured, r.Blank = c.host.RoundTrip(), c.detoured(v.layout), c.host.Blank()
	r.Forgot = c.host.Forgot() && v.active() >= version.Eighth
	if claim := c.claim.Load(); claim != nil && claim.Cluster != v.Cluster && time.Since(claim.at) < hintLife {
		r.Rival = claim.Addr
	}
	for _, s := range c.host.Statuses() {
		slot := v.slot(s.Group)
		if s.GivenUp && v.active() >= version.Eighth {
			r.GivenUp = append(r.GivenUp, slot)
		}
		r.Held = append(r.Held, slot)
		if !s.Ready && v.held[slot] {
			r.Unready++
			if s.Blank || !slices.Contains(s.Voters, uint64(c.id)) {
				r.Arriving++
			}
		}
		if !s.Trusted {
			r.Untrusted = append(r.Untrusted, slot)
		}
		if s.Declining {
			r.Declined = append(r.Declined, slot)
		}
		if s.Leading {
			r.Led = append(r.Led, c.describe(slot, s))
		}
		r.Pairs = append(r.Pairs, v.pairsOf(s)...)
		if s.Forgotten && c.sealing() {
			r.Forgotten = append(r.Forgotten, slot)
		}
		r.Awaited = append(r.Awaited, nodeIDs(s.WaitingFor)...)
	}
	slices.Sort(r.Awaited)
	r.Awaited = slices.Compact(r.Awaited)
	return r, nil
}

// picture is the cluster as one survey found it.
type picture struct {
	*layout
	reports map[NodeID]*report // of the nodes that answered
	errs    map[NodeID]error   // of the others
	groups  []*ledGroup        // by slot; nil without a leader
}

// survey asks every member for its report, with a briefing if brief gives one.
func (c *Cluster) survey(ctx context.Context, l *layout, brief func(NodeID) *briefing) *picture {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	var ids []NodeID
	for _, m := range l.Nodes {
		ids = append(ids, m.ID)
	}
	p := newPicture(l)
	for i, result := range c.own.survey.CallEach(ctx, ids, brief) {
		if result.Err != nil {
			p.errs[ids[i]] = result.Err
			c.learnOfRemoval(ctx, l.Nodes[i], result.Err)
		} else {
			p.add(ids[i], result.Resp)
		}
	}
	return p
}

func newPicture(l *layout) *picture {
	return &picture{layout: l, reports: map[NodeID]*report{}, errs: map[NodeID]error{}, groups: make([]*ledGroup, len(l.Place))}
}

func (p *picture) add(id NodeID, r *report) {
	p.reports[id] = r
	for _, g := range r.Led {
		if old := p.groups[g.Slot]; old == nil || old.Term < g.Term {
			p.groups[g.Slot] = &g
		}
	}
}

// leaders is indexed by slot, with 0 for none.
func (p *picture) leaders() []NodeID {
	leaders := make([]NodeID, len(p.groups))
	for slot, g := range p.groups {
		if g != nil {
			leaders[slot] = g.Leader
		}
	}
	return leaders
}

// settled reports whether a group's members are as the layout wants them.
func (p *picture) settled(slot int) bool {
	return p.still(slot) && (slot == p.metaSlot() || !p.shortOfVoters(p.groups[slot]))
}

// still reports whether they are so, but for the votes of nodes that are away.
func (p *picture) still(slot int) bool {
	g := p.groups[slot]
	return g != nil && p.reports[g.Leader].Version >= p.Version && nextStep(p.layout, g).kind == stepDone
}

// up reports whether a node answered and means to stay up.
func (p *picture) up(id NodeID) bool {
	r := p.reports[id]
	return r != nil && !r.Stopping
}
