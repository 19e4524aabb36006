package cluster

import (
	"context"
	"errors"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	surveyEvery = 250 * time.Millisecond
	busySurvey  = 50 * time.Millisecond // just after a change of the layout, which the survey hands out
	// steadyAfter is how long a returned node must stay up and ready before it gets leads back.
	steadyAfter = time.Second
)

// layoutKey is the meta group's one row.
var layoutKey = []byte{byte(replica.MetaGroup >> 8), byte(replica.MetaGroup & 0xFF), 'l'}

// controller is the work of the meta group's leader.
type controller struct {
	c    *Cluster
	lead *replica.Lead
	wake syncx.Signal

	changes rpc.Line

	mu      syncx.LongMutex // held from reading the layout until its change has committed
	current *layout

	// These belong to round.
	last  *picture
	nodes map[NodeID]*history
	mover mover
	// prepared is the version that every member had saved by the last survey, during a raise.
	prepared int
}

// history is what the controller has seen of a node during its own term.
type history struct {
	heard   time.Time // its last answer, or when the controller first asked
	steady  time.Time // since when it has answered, ready, from one process
	zoneOut time.Time // when its whole zone was last silent
	boot    string
	version uint64
}

// ready reports whether the node may get leads that could stay where they are.
func (h *history) ready(now time.Time) bool {
	return now.Sub(h.steady) >= steadyAfter
}

func (c *Cluster) control(lead *replica.Lead) {
	ctl := &controller{c: c, lead: lead, wake: syncx.NewSignal(), nodes: map[NodeID]*history{}}
	if err := ctl.load(); err != nil {
		if lead.Context().Err() == nil {
			c.log.Error("cannot read the cluster's layout", "err", err)
		}
		return
	}
	c.controller.Store(ctl)
	defer c.controller.CompareAndSwap(ctl, nil)
	for ctx := lead.Context(); ctx.Err() == nil; {
		wait := surveyEvery
		if ctl.round(ctx) {
			wait = busySurvey
		}
		select {
		case <-time.After(wait):
		case <-ctl.wake:
		case <-ctx.Done():
		}
	}
}

// load reads the layout, or commits the founders' if this is the first controller.
func (ctl *controller) load() error {
	data, closer, err := ctl.c.cfg.DB.Get(layoutKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return ctl.commitLocked(ctl.c.view.Load().clone())
	} else if err != nil {
		return err
	}
	defer closer.Close()
	if err := rpc.Decode(data, &ctl.current); err != nil {
		return err
	}
	if next := ctl.current.raised().inTerm(ctl.lead.Term()); next != ctl.current {
		return ctl.commitLocked(next)
	}
	ctl.c.adopt(ctl.current)
	return ctl.c.checkProgram(ctl.current)
}

// update commits what edit does to the layout, if anything.
func (ctl *controller) update(edit func(*layout) error) (*layout, error) {
	ctl.mu.Lock()
	defer ctl.mu.Unlock()
	next := ctl.current.clone()
	if v := ctl.c.view.Load(); v.Version >= next.Version+forkStep/2 { // A recovery was interrupted before it forked this group.
		next = v.clone()
	}
	if err := edit(next); err != nil {
		return nil, err
	}
	if reflect.DeepEqual(next, ctl.current) {
		return ctl.current, nil
	}
	return next, ctl.commitLocked(next)
}

// commitLocked waits for the outcome however long that takes, so that no two
// layouts ever share a version.
func (ctl *controller) commitLocked(next *layout) error {
	next.Version++
	var batch pebble.Batch
	if err := batch.Set(layoutKey, rpc.Encode(next), nil); err != nil {
		return err
	}
	applied := make(chan struct{})
	ctl.lead.Propose(batch.Repr(), func() { close(applied) })
	select {
	case <-applied:
	case <-ctl.lead.Context().Done():
		return replica.ErrNotLeader
	}
	ctl.current = next
	ctl.c.adopt(next)
	return nil
}

// round surveys, plans and orders once. It reports whether the layout changed.
func (ctl *controller) round(ctx context.Context) (changed bool) {
	ctl.mu.Lock()
	l := ctl.current
	ctl.mu.Unlock()
	p := ctl.c.survey(ctx, l, ctl.briefer(l))
	now := time.Now()
	ctl.record(p, now)

	next, err := ctl.update(func(next *layout) error {
		if next.Version = p.versionToOutrank(next.Version); next.Version == p.Version { // else the picture is of an older layout
			ctl.revise(next, p, now)
			ctl.activate(next, p)
		}
		return nil
	})
	if err != nil {
		return false
	}
	ready := func(id NodeID) bool { return ctl.nodes[id].ready(now) }
	moves := ctl.mover.plan(p, ready, now)
	orders := map[NodeID]order{}
	for id := range p.reports {
		if o := (order{Version: p.Version, Moves: moves[id], Drop: p.removals(id)}); len(o.Moves)+len(o.Drop) > 0 {
			orders[id] = o
		}
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	// An order that fails is given again after the next survey.
	ctl.c.own.order.CallEach(ctx, slices.Collect(maps.Keys(orders)), func(id NodeID) order { return orders[id] })
	return next.Version != p.Version
}

// briefer returns each node's briefing, from the last survey.
func (ctl *controller) briefer(l *layout) func(NodeID) *briefing {
	last := ctl.last
	var leaders, unheard []NodeID
	if last != nil {
		leaders = last.leaders()
		for _, m := range l.Nodes {
			if last.reports[m.ID] == nil && !m.Dead {
				unheard = append(unheard, m.ID)
			}
		}
	}
	return func(id NodeID) *briefing {
		b := &briefing{Leaders: leaders, Unheard: unheard}
		if h := ctl.nodes[id]; h == nil || h.version < l.Version {
			b.Layout = l
		}
		if last != nil && last.reports[id] != nil {
			mine := last.reports[id].Apps
			for other, r := range last.reports {
				if !r.Stopping && !slices.Equal(r.Apps, mine) && ahead(r.Apps, mine) {
					b.Ahead = append(b.Ahead, other)
				}
			}
		}
		return b
	}
}

func (ctl *controller) record(p *picture, now time.Time) {
	ctl.last = p
	maps.DeleteFunc(ctl.nodes, func(id NodeID, _ *history) bool { return p.member(id) == nil })
	for _, m := range p.Nodes {
		h := ctl.nodes[m.ID]
		if h == nil {
			h = &history{heard: now}
			ctl.nodes[m.ID] = h
		}
		if p.zoneOut(m) || m.Expected && h.zoneOut.IsZero() {
			h.zoneOut = now
		}
		r := p.reports[m.ID]
		// Replicas keep arriving all the while that a cluster grows, which is when its old nodes most need relief.
		if r == nil || r.Boot != h.boot || r.Unready > r.Arriving {
			h.steady = now
		}
		if r != nil {
			h.heard, h.boot, h.version = now, r.Boot, r.Version
		}
	}
}

// revise makes one round's changes: to who is dead or gone if there are any, else to placement.
func (ctl *controller) revise(next *layout, p *picture, now time.Time) {
	log := ctl.c.log
	next.Nodes = next.Nodes[:0]
	for _, m := range p.Nodes {
		answered := p.reports[m.ID] != nil
		if answered {
			m.Zone = p.reports[m.ID].Zone
		}
		switch {
		case m.Leaving && p.unneeded(m.ID):
			log.Info("node removed", "node", m.ID, "addr", m.Addr)
			if next.Removed = append(next.Removed, m.ID); m.Addr != "" {
				next.Barred = append(next.Barred, m.Addr)
			}
			continue
		case m.Dead && m.Addr == "" && p.unneeded(m.ID):
			continue // replaced at its address; should its disk come back, it joins again
		case m.Dead && answered && m.Addr != "":
			log.Info("node is back", "node", m.ID, "addr", m.Addr)
			m.Dead = false
		case !m.Dead && !answered && now.Sub(ctl.nodes[m.ID].heard) > ctl.c.cfg.DeadAfter:
			if m.Dead, m.Expected = true, ctl.expects(m, now); m.Expected {
				log.Warn("node is out with its whole zone, so its replicas are not rebuilt elsewhere unless it is removed", "node", m.ID, "addr", m.Addr, "zone", m.Zone)
			} else {
				log.Warn("node is declared dead, and its replicas will be rebuilt elsewhere if there is room", "node", m.ID, "addr", m.Addr)
			}
		}
		m.Expected = m.Expected && m.Dead && ctl.expects(m, now)
		next.Nodes = append(next.Nodes, m)
	}
	if slices.Equal(next.Nodes, p.Nodes) {
		next.Place = p.plan()
	}
}

// expects reports whether a silent node should come back with its zone. The nodes of a zone
// do not return at the same moment, so each gets the usual time from when the first has.
func (ctl *controller) expects(m member, now time.Time) bool {
	return m.Addr != "" && !m.Draining && now.Sub(ctl.nodes[m.ID].zoneOut) <= ctl.c.cfg.DeadAfter
}

// order is what the controller asks of one node.
type order struct {
	Version uint64 // of the layout that it follows from
	Moves   []leadMove
	Drop    []removal
	Survive []pair `cbor:",omitempty"` // from a program of version 6, and ignored
}

// removal is a replica to delete, and how far its group had come when the leader said that it was gone.
type removal struct {
	Slot         int
	Term, Commit uint64
}

func (p *picture) removals(id NodeID) (all []removal) {
	for _, slot := range p.leftovers(id) {
		all = append(all, removal{slot, p.groups[slot].Term, p.groups[slot].Commit})
	}
	return all
}

func (c *Cluster) serveOrder(ctx context.Context, o order) (struct{}, error) {
	// Deleting waits for the disk, and the controller does not.
	if len(o.Drop) > 0 && c.dropping.TryLock() {
		c.busy.Go(func() {
			defer c.dropping.Unlock()
			c.drop(o)
		})
	}
	if len(o.Moves) > 0 && o.Moves[0].Relief {
		c.log.Info("this node is behind or its cores are full, so it hands leads to nodes with cores to spare", "leads", len(o.Moves))
		c.gauge.relieved(time.Now())
	}
	c.moveLeads(ctx, o.Moves)
	return struct{}{}, nil
}

func (c *Cluster) drop(o order) {
	for _, r := range o.Drop {
		// The layout that follows the order's cannot put the group here again, as
		// its survey found the replica. A later one may have, and this node may not know it yet.
		if v := c.view.Load(); v.Version <= o.Version+1 && !v.held[r.Slot] {
			err := c.host.DropRemoved(c.ctx, v.group(r.Slot), r.Term, r.Commit)
			if err != nil && !errors.Is(err, replica.ErrInUse) && c.Err() == nil {
				c.log.Warn("cannot delete a replica that has moved away", "group", v.group(r.Slot), "err", err)
			}
		}
	}
}
