package cluster

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/version"
)

// A group of two voters stops when it loses one, and cannot even replace it. Once that node is known to be
// gone for good, the other gives its vote to an heir (replica.Host.Survive). Only one of the two may ever do so. So the
// controller first marks the lost node and takes it out of the group's place, and gives the order only to a node that is
// in it. A survivor that was being moved away is put back, but a marked node gets back in only after its copy has been deleted,
// or has learnt that the group went on without it.

// pair is a group without a leader, whose voters are the node that reports it and one other.
type pair struct {
	Slot  int
	Other NodeID
	// Heir, in a report, is the third voter of an unfinished change. Only with that one can the survivor be sure to go on.
	Heir NodeID `cbor:",omitempty"`
}

// pairsOf has a pair for each voter without which a node's leaderless replica cannot have a leader.
func (l *layout) pairsOf(s replica.Status, holder NodeID) (pairs []pair) {
	if s.Leader != 0 {
		return nil
	}
	for _, other := range nodeIDs(s.Partners) {
		g := pair{Slot: l.slot(s.Group), Other: other}
		if rest := without(without(nodeIDs(s.Voters), holder), other); len(rest) == 1 && l.active() >= version.Sixth {
			g.Heir = rest[0]
		}
		pairs = append(pairs, g)
	}
	return pairs
}

// lost reports whether a node is silent, and the operator has replaced its disk or asked to remove it.
func (p *picture) lost(id NodeID) bool {
	m := p.member(id)
	return m != nil && p.reports[id] == nil && (m.Leaving || m.Dead && m.Addr == "")
}

// survives lists the groups in which a node is to go on without its partner.
func (p *picture) survives(id NodeID) []pair {
	return slices.DeleteFunc(slices.Clone(p.reports[id].Pairs), func(g pair) bool {
		placed := slices.Contains(p.Place[g.Slot], id) || !p.member(id).Outlived && slices.Contains(p.Place[g.Slot], g.Other)
		return p.groups[g.Slot] != nil || !p.lost(g.Other) || !placed
	})
}

// outlived reports whether some group is to go on without a node.
func (p *picture) outlived(lost NodeID) bool {
	for id := range p.reports {
		if slices.ContainsFunc(p.survives(id), func(g pair) bool { return g.Other == lost }) {
			return true
		}
	}
	return false
}

// giveUpLost takes lost nodes out of the places of such groups, and finds each an heir if it needs one.
func (pl *planner) giveUpLost() {
	ids := slices.Sorted(maps.Keys(pl.reports))
	// This comes first, since in the middle of a move both of its ends have the lost node for a partner.
	for _, id := range ids {
		for _, g := range pl.survives(id) {
			if slices.Contains(pl.place[g.Slot], g.Other) && !slices.Contains(pl.place[g.Slot], id) {
				pl.move(g.Slot, g.Other, id)
			}
		}
	}
	for _, id := range ids {
		for _, g := range pl.survives(id) {
			for _, gone := range pl.place[g.Slot] {
				if pl.lost(gone) {
					pl.place[g.Slot] = without(pl.place[g.Slot], gone)
					pl.count(g.Slot, gone, -1)
				}
			}
			if !pl.leaving(g.Other) && pl.heir(g.Slot, pl.place[g.Slot], id) == 0 {
				var down NodeID // makes way, if the place is full
				if len(pl.place[g.Slot]) >= max(pl.Replicas, 2) {
					down = without(pl.place[g.Slot], id)[0]
				}
				pl.move(g.Slot, down, cmp.Or(pl.candidate(g.Slot, down, true), pl.formerHolder(g)))
			}
		}
	}
}

// formerHolder returns a node that has restarted with a leftover replica of a pair's group, or 0. No leader will come to
// have that deleted. Since it waits for the lost voter, it knows the later members, and cannot take itself for a survivor.
func (pl *planner) formerHolder(g pair) NodeID {
	for _, m := range pl.Nodes {
		if !pl.up(m.ID) || m.Dead || m.Leaving || slices.Contains(pl.place[g.Slot], m.ID) {
			continue
		}
		if r := pl.reports[m.ID]; r.Version >= pl.Version && slices.Contains(r.Untrusted, g.Slot) && slices.Contains(r.Awaited, g.Other) {
			return m.ID
		}
	}
	return 0
}

// heir picks a survivor's next partner from a place, or 0: a node that is up, and has a replica if any has.
func (p *picture) heir(slot int, place []NodeID, survivor NodeID) (heir NodeID) {
	for _, id := range place {
		if id != survivor && p.up(id) && (heir == 0 || slices.Contains(p.reports[id].Held, slot)) {
			heir = id
		}
	}
	return heir
}

// heirOf picks the heir of a pair that a survivor has reported.
func (p *picture) heirOf(g pair, survivor NodeID) NodeID {
	if p.up(g.Heir) && slices.Contains(p.reports[g.Heir].Held, g.Slot) {
		return g.Heir
	}
	return p.heir(g.Slot, p.Place[g.Slot], survivor)
}

// survivals is what a node can be ordered to do, now that the layout agrees. It goes on alone
// only if an operator has removed its partner, and there is no other copy to go on with.
func (p *picture) survivals(id NodeID) (orders []pair) {
	for _, g := range p.survives(id) {
		if slices.Contains(p.Place[g.Slot], g.Other) || !p.member(g.Other).Outlived {
			continue
		}
		heir, ordered := p.heirOf(g, id), p.leaving(g.Other)
		if g.Heir = 0; heir != 0 && (!ordered || slices.Contains(p.reports[heir].Held, g.Slot)) {
			g.Heir = heir
		}
		if g.Heir != 0 || ordered {
			orders = append(orders, g)
		}
	}
	return orders
}

// survive carries out such orders.
func (c *Cluster) survive(ctx context.Context, orders []pair) {
	l := c.view.Load()
	heirs := map[NodeID]rpc.Result[[]replica.Status]{0: {}}
	for _, g := range orders {
		if _, asked := heirs[g.Heir]; !asked {
			heirs[g.Heir] = c.own.replicas.CallEach(ctx, []NodeID{g.Heir}, nothing)[0]
		}
	}
	for i, err := range syncx.Together(orders, func(g pair) error {
		if err := heirs[g.Heir].Err; err != nil {
			return err
		}
		heir := replica.Heir{Node: uint64(g.Heir)}
		for _, s := range heirs[g.Heir].Resp {
			if s.Group == l.group(g.Slot) {
				heir.Term, heir.Commit, heir.Last = s.Term, s.Commit, s.Last
			}
		}
		return c.host.Survive(ctx, l.group(g.Slot), uint64(g.Other), heir)
	}) {
		if err != nil {
			c.log.Debug("cannot go on without a lost voter yet", "group", l.group(orders[i].Slot), "err", err)
		}
	}
}

func nothing(NodeID) struct{} { return struct{}{} }

// outliveController lets the membership group go on if one of its two voters is lost for good, as no controller could
// decide that. The vote goes to a third replica that is up, or else to newcomer unless that is 0. It reports whether newcomer is needed.
func (c *Cluster) outliveController(ctx context.Context, lost func(p *picture, survivor, other NodeID) bool, newcomer NodeID) (needed bool) {
	p := c.survey(ctx, c.view.Load().layout, noBriefing)
	slot := p.metaSlot()
	if p.groups[slot] != nil {
		return false
	}
	for id, r := range p.reports {
		for _, g := range r.Pairs {
			g.Heir = cmp.Or(p.heirOf(g, id), newcomer)
			switch {
			case g.Slot != slot || g.Heir == id:
			case g.Other == newcomer:
				needed = true
			case p.reports[g.Other] == nil && lost(p, id, g.Other) && g.Heir != 0:
				needed = needed || g.Heir == newcomer
				c.own.order.CallEach(ctx, []NodeID{id}, func(NodeID) order { return order{Version: r.Version, Survive: []pair{g}} })
			}
		}
	}
	return needed
}

// outliveRemoved is outliveController for a node that the operator removes. That one may only be cut off, and be
// told to remove its partner. So most of the group's replicas must be in reach, which they can be on one side only.
func (c *Cluster) outliveRemoved(ctx context.Context, removed NodeID) {
	c.outliveController(ctx, func(p *picture, survivor, other NodeID) bool {
		return other == removed && !p.leaving(survivor) && p.reachesMembership()
	}, 0)
}

func (p *picture) reachesMembership() bool {
	return most(p.Place[p.metaSlot()], p.up)
}

// outlivePredecessor gives a newcomer the vote of one whose address it has taken. A replaced
// node cannot do the same: it has stopped, and after a start must hear its partner.
func (c *Cluster) outlivePredecessor(ctx context.Context, newcomer member) (needed bool) {
	replaced := func(_ *picture, _, id NodeID) bool {
		// An earlier newcomer may have been lost before the layout had its address.
		addr, _, _ := directory{c}.Reach(id)
		return addr == newcomer.Addr || addr == ""
	}
	if within(&c.briefed, lonelyAfter) {
		return false
	}
	g := c.greet(ctx, []string{newcomer.Addr})[0]
	return g.err == nil && g.ID == newcomer.ID && c.outliveController(ctx, replaced, newcomer.ID)
}

// missedProblems tells the operator which silent nodes some groups cannot do without.
func (p *picture) missedProblems() (problems []string) {
	missed, stranded := map[NodeID]int{}, map[NodeID]bool{}
	for _, r := range p.reports {
		for _, g := range r.Pairs {
			if p.groups[g.Slot] == nil && p.reports[g.Other] == nil {
				missed[g.Other]++
				stranded[g.Other] = stranded[g.Other] || g.Slot == p.metaSlot() && !p.reachesMembership()
			}
		}
	}
	for _, m := range p.Nodes {
		if missed[m.ID] > 0 && !p.lost(m.ID) {
			cure := "start it, replace its disk or remove it"
			if stranded[m.ID] {
				cure = "start it, start an empty node at its address, or switch it off for good and run `atmirror cluster recover`"
			}
			problems = append(problems, fmt.Sprintf("%d replica groups have only two voters, and wait for %s: %s", missed[m.ID], m.name(), cure))
		}
	}
	return problems
}
