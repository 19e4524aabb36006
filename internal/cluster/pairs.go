package cluster

import (
	"context"
	"slices"

	"github.com/larkfeed/atmirror/internal/replica"
)

// A group of two voters stops when it loses one, and cannot even replace it. Once that node is known to be
// gone for good, the other goes on alone (replica.Host.Survive). Only one of the two may ever do so. So the
// controller first marks the lost node and takes it out of the group's place, and gives the order only to a node that is
// in it. A survivor that was being moved away is put back, but a marked node gets back in only after its copy has been deleted.

// pair is a group without a leader, whose voters are the node that reports it and one other.
type pair struct {
	Slot  int
	Other NodeID
}

// otherVoter returns the voter that a leaderless replica waits for, if there is just one, or 0.
func (c *Cluster) otherVoter(s replica.Status) NodeID {
	if i := slices.Index(s.Voters, uint64(c.id)); s.Leader == 0 && len(s.Voters) == 2 && i >= 0 {
		return NodeID(s.Voters[1-i])
	}
	return 0
}

// lost reports whether a node is silent, and the operator has replaced its disk or asked to remove it.
func (p *picture) lost(id NodeID) bool {
	m := p.member(id)
	return m != nil && p.reports[id] == nil && (m.Leaving || m.Dead && m.Addr == "")
}

// survives lists the groups in which a node is to go on alone.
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

// giveUpLost takes lost nodes out of the places of such groups.
func (pl *planner) giveUpLost() {
	for id := range pl.reports {
		for _, g := range pl.survives(id) {
			if i := slices.Index(pl.place[g.Slot], g.Other); i >= 0 && !slices.Contains(pl.place[g.Slot], id) {
				pl.move(g.Slot, g.Other, id)
			} else if i >= 0 {
				pl.place[g.Slot] = slices.Delete(pl.place[g.Slot], i, i+1)
				pl.count(g.Slot, g.Other, -1)
			}
		}
	}
}

// survivals is what a node can be ordered to do, now that the layout agrees.
func (p *picture) survivals(id NodeID) []pair {
	return slices.DeleteFunc(p.survives(id), func(g pair) bool {
		return slices.Contains(p.Place[g.Slot], g.Other) || !p.member(g.Other).Outlived
	})
}

func (c *Cluster) survive(ctx context.Context, g pair) {
	group := c.view.Load().group(g.Slot)
	if err := c.host.Survive(ctx, group, uint64(g.Other)); err != nil {
		c.log.Debug("cannot go on without a lost voter yet", "group", group, "err", err)
	}
}

// outliveController lets the membership group go on if a newcomer has taken the address of the other of its two voters,
// as no controller could decide that. The replaced node cannot do the same: it has stopped, and after a start must hear this one.
func (c *Cluster) outliveController(ctx context.Context, newcomer member) {
	v := c.view.Load()
	status, _ := c.host.Status(replica.MetaGroup)
	other := v.member(c.otherVoter(status))
	if other == nil || newcomer.Addr != other.Addr || newcomer.ID == other.ID {
		return
	}
	if g := c.greet(ctx, []string{newcomer.Addr})[0]; g.err == nil && g.ID == newcomer.ID {
		c.survive(ctx, pair{v.metaSlot(), other.ID})
	}
}
