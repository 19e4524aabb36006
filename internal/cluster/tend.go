package cluster

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/replica"
)

const (
	tendEvery   = 50 * time.Millisecond // while a group is on its way to the layout
	stepTimeout = 5 * time.Second
)

// onLead runs all that goes with leading a group.
func (c *Cluster) onLead(group uint16, lead *replica.Lead) {
	ctx := lead.Context()
	var wg sync.WaitGroup
	defer wg.Wait()
	if c.await(ctx) != nil {
		return
	}
	wg.Go(func() { c.tend(ctx, group) })
	if group == replica.MetaGroup {
		c.control(lead)
		return
	}
	for v := c.view.Load(); v.Restoring; v = c.view.Load() {
		select {
		case <-v.replaced:
		case <-ctx.Done():
			return
		}
	}
	if !c.yield(ctx, group) && ctx.Err() == nil && c.cfg.OnLead != nil {
		c.cfg.OnLead(int(group), lead)
	}
}

// tend steps a group that this node leads towards the layout. Once it is there,
// it costs nothing until the layout changes, or a node goes away or comes back.
func (c *Cluster) tend(ctx context.Context, group uint16) {
	for {
		v, awayChanged := c.view.Load(), c.host.AwayChanged()
		status, _ := c.host.Status(group)
		g := c.describe(v.slot(group), status)
		var again <-chan time.Time
		if s := nextStep(v.layout, &g); s.kind == stepWait {
			again = time.After(tendEvery)
		} else if s.kind != stepDone {
			if err := c.take(ctx, group, s); err != nil {
				c.log.Debug("a change of replicas failed, and will be tried again", "group", group, "err", err)
				again = time.After(5 * tendEvery)
			} else {
				c.log.Debug("changed a group's replicas", "group", group, "step", s.kind, "node", s.node)
				again = time.After(time.Millisecond)
			}
		}
		select {
		case <-again:
		case <-awayChanged:
		case <-v.replaced:
		case <-ctx.Done():
			return
		}
	}
}

func (c *Cluster) take(ctx context.Context, group uint16, s step) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if s.unreplaced && c.cfg.ReadWhole != nil {
		if err := c.cfg.ReadWhole(ctx, int(group)); err != nil {
			return err
		}
		status, _ := c.host.Status(group)
		if v := c.view.Load(); nextStep(v.layout, new(c.describe(v.slot(group), status))) != s {
			return nil // The node was resumed meanwhile.
		}
	}
	switch node := uint64(s.node); s.kind {
	case stepAdd:
		return c.host.AddLearner(ctx, group, node)
	case stepPromote:
		// A pledge is renewed while a node leaves. Its copy was placed before that, so any disk with the pledge waits to hear it.
		if status, _ := c.host.Status(group); len(status.Voters) == 1 && !c.view.Load().leaving(s.node) {
			if err := c.awaitPledge(ctx); err != nil {
				return err
			}
		}
		return c.host.Promote(ctx, group, node, uint64(s.replace))
	case stepDemote:
		return c.host.Demote(ctx, group, node)
	case stepRemove:
		return c.host.Remove(ctx, group, node)
	default:
		return c.host.Transfer(ctx, group, node)
	}
}

type stepKind uint8

const (
	stepDone     stepKind = iota
	stepWait              // for a replica to catch up or answer
	stepAdd               // node becomes a learner
	stepPromote           // node becomes a voter, in place of replace if that is set
	stepDemote            // node is dead: as a learner, no restart waits for it
	stepRemove            // node leaves
	stepTransfer          // the leader is to leave, so node leads
)

type step struct {
	kind          stepKind
	node, replace NodeID
	// unreplaced is set if a live copy goes, and perhaps no new one has shown that the rest can be read.
	unreplaced bool
}

// nextStep decides one change of a group's members. A live voter leaves only
// when the wanted voters are there and caught up, so a move never lowers the
// number of good copies. Only an operator's removal does that.
func nextStep(l *layout, g *ledGroup) step {
	if g.Changing || len(g.Voters) == 0 {
		return step{kind: stepWait}
	}
	if s := followPresence(l, g); s.kind != stepDone {
		return s
	}
	want, short := l.Place[g.Slot], l.shortOfVoters(g)
	wanted := func(id NodeID) bool { return slices.Contains(want, id) }
	for _, id := range g.Learners {
		// One that lost its vote while it was being moved away is still a copy.
		if !wanted(id) && (!short || l.dead(id)) {
			return step{kind: stepRemove, node: id}
		}
	}
	var surplus NodeID // a voter, other than the leader, that is to leave
	waiting := slices.ContainsFunc(g.Learners, func(id NodeID) bool { return !wanted(id) })
	for _, id := range g.Voters {
		switch {
		case l.dead(id) && wanted(id):
			waiting = waiting || slices.Contains(g.Live, id) // for the controller to agree that it lives, or this leader that it does not
		case !wanted(id) && id != g.Leader && (surplus == 0 || !slices.Contains(g.Live, id)):
			surplus = id
		}
	}
	var heir, newcomer NodeID
	sound := true // every wanted replica that can be a caught-up voter is one
	away := false // some wanted replica has no vote, and is not there to get one
	for _, id := range want {
		voter, caughtUp := slices.Contains(g.Voters, id), slices.Contains(g.CaughtUp, id)
		switch {
		case l.dead(id):
			going := cmp.Or(surplus, g.Leader)
			away = away || !l.leaving(going) && !l.dead(going)
		case voter && caughtUp:
			heir = id
		case voter:
			sound = false
		case !slices.Contains(g.Learners, id):
			return step{kind: stepAdd, node: id}
		case caughtUp:
			newcomer = cmp.Or(newcomer, id)
		case slices.Contains(g.Away, id):
			away = true
		default:
			waiting = true
		}
	}
	switch {
	case newcomer != 0 && short:
		return step{kind: stepPromote, node: newcomer}
	case newcomer != 0 && surplus == 0 && !wanted(g.Leader) && !sound && heir != 0:
		// Only in exchange for another does a voter leave while one is behind, which on a full disk is for good.
		return step{kind: stepTransfer, node: heir}
	case newcomer != 0:
		return step{kind: stepPromote, node: newcomer, replace: surplus}
	case waiting:
		return step{kind: stepWait}
	case surplus == 0 && wanted(g.Leader):
		return step{kind: stepDone}
	case away || heir == 0 || !sound && (surplus == 0 || slices.Contains(g.Live, surplus)):
		return step{kind: stepWait}
	case surplus != 0 && len(g.Voters) <= l.fewestVoters(g.Slot) && l.copies(g.Slot, 2) > 1 && (l.member(surplus) == nil || !l.leaving(surplus)):
		return step{kind: stepWait} // Only an operator's removal leaves fewer.
	case surplus != 0:
		fewer := len(slices.DeleteFunc(slices.Clone(want), l.dead)) < l.Replicas
		return step{kind: stepRemove, node: surplus, unreplaced: fewer && slices.Contains(g.Live, surplus)}
	}
	return step{kind: stepTransfer, node: heir}
}

// fewestVoters is the smallest number of voters whose majority is also one of the group's copies.
// No automatic step goes below it.
func (l *layout) fewestVoters(slot int) int {
	return max(2, min(l.Replicas, l.copies(slot, l.staying()))/2*2)
}

// staying counts the members, up or not, that the operator has neither removed nor replaced.
func (l *layout) staying() (nodes int) {
	for _, m := range l.Nodes {
		nodes += oneIf(!m.Leaving && (m.Addr != "" || !m.Dead))
	}
	return nodes
}

// followPresence takes the vote of a node that is dead, or away and being removed, or gives it back.
//
// A start without a seal must hear every other voter. So a dead one becomes a learner, provided that those present are
// enough voters by themselves: three become two, but five never become three. journal/sealed-starts.md has the price.
func followPresence(l *layout, g *ledGroup) step {
	away := func(id NodeID) bool { return slices.Contains(g.Away, id) }
	present, fewest := len(slices.DeleteFunc(slices.Clone(g.Voters), away)), l.fewestVoters(g.Slot)
	for _, id := range g.Voters {
		switch {
		case len(g.Voters) <= fewest || slices.Contains(g.Live, id) || !l.dead(id) && (!l.leaving(id) || !away(id)):
		case l.dead(id) && !slices.Contains(l.Place[g.Slot], id):
			return step{kind: stepRemove, node: id}
		case present >= fewest: // Otherwise any of the absent may be the first to return.
			return step{kind: stepDemote, node: id}
		}
	}
	for _, id := range g.Learners {
		if len(g.Voters)%2 == 0 && l.shortOfVoters(g) && slices.Contains(g.Whole, id) && !l.dead(id) {
			return step{kind: stepPromote, node: id}
		}
	}
	return step{kind: stepDone}
}
