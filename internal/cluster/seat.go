package cluster

// An empty node at a member's address takes that member's seat: its id, and so its votes and its place in every group.
// That needs no change of members, and so no leader. Package replica sees to it that the node votes only as its predecessor could have.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/version"
)

// seatAt returns the member whose seat an empty node at an address takes, or 0.
func (l *layout) seatAt(addr string) NodeID {
	i := slices.IndexFunc(l.Nodes, func(m member) bool { return m.Addr == addr && !m.Leaving })
	if i < 0 || l.active() < version.Seventh || l.Restoring {
		return 0
	}
	return l.Nodes[i].ID
}

// checkSeat returns nil if a newcomer may take a seat. It must answer where this node would call that member, which so is gone from there.
func (c *Cluster) checkSeat(ctx context.Context, seat NodeID, newcomer member) error {
	if addr, _, _ := (directory{c}).Reach(seat); addr != newcomer.Addr {
		return fmt.Errorf("the member that was at %s is moving to another address", newcomer.Addr)
	}
	if !c.survey(ctx, c.view.Load().layout, noBriefing).goesOnWithSeat(seat) {
		return errors.New("too few nodes with data are up: see `cluster status`")
	}
	return c.callBack(ctx, newcomer)
}

// goesOnWithSeat reports whether any group could work with an empty node in a seat. Until then the node stays free, as it may be meant for another cluster.
func (p *picture) goesOnWithSeat(seat NodeID) bool {
	for slot, place := range p.Place {
		if most(place, func(id NodeID) bool { return p.hasCopy(id, slot) }) {
			return true
		}
	}
	return slices.ContainsFunc(slices.Collect(maps.Values(p.reports)), func(r *report) bool {
		return slices.ContainsFunc(r.Pairs, func(g pair) bool { return g.Other == seat })
	})
}

// hasCopy reports whether one of a group's nodes is up, and is not a blank one that still lacks the group.
func (p *picture) hasCopy(id NodeID, slot int) bool {
	r := p.reports[id]
	return r != nil && (!r.Blank || !slices.Contains(r.Untrusted, slot))
}

// callBack checks that a node which wants to join answers at its address.
func (c *Cluster) callBack(ctx context.Context, m member) error {
	if g := c.greet(ctx, []string{m.Addr})[0]; g.err != nil {
		return fmt.Errorf("%s cannot call it back (check --advertise): %s", c.addr, g.err.Error())
	} else if g.ID != m.ID {
		return fmt.Errorf("another node answers at %s (check --advertise)", m.Addr)
	}
	return nil
}

// takeSeat comes before the node has a layout.
func (c *Cluster) takeSeat(seat NodeID) error {
	c.log.Info("this empty disk takes the place of the one that was at its address", "node", seat)
	if err := c.host.Replace(uint64(seat)); err != nil {
		return err
	}
	c.setID()
	c.file.Node = seat
	return nil
}

func (c *Cluster) setID() {
	c.id = NodeID(c.host.ID())
	c.knownAs.Store(uint64(c.id))
}

// expectReplicas starts those that a blank node is meant to have.
func (c *Cluster) expectReplicas(v *view) error {
	if !c.host.Blank() {
		return nil
	}
	var groups []uint16
	for slot, held := range v.held {
		if held {
			groups = append(groups, v.group(slot))
		}
	}
	return c.host.Expect(groups)
}

// awaitHearing gives a blank node's replicas a moment to hear their voters. From then on the loss of one of those stops nothing.
func (c *Cluster) awaitHearing(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, helloTimeout)
	defer cancel()
	for slices.ContainsFunc(c.host.Statuses(), func(s replica.Status) bool { return s.Term == 0 }) && syncx.Sleep(ctx, trustPoll) {
	}
}
