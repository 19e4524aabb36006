package cluster

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// A replica whose writes trust has given up takes no further part (replica/givenup.go), so its node must start again
// empty. But the node may have the only current copies of other groups, and serves those until they can do without it.

// ErrGivenUp stops such a node.
var ErrGivenUp = errors.New("this node has writes that `atmirror cluster trust-disk` gave up, since a trusted disk was old: " +
	"once `atmirror cluster status` shows that all groups have leaders without it, move its data directory aside, and start it again. " +
	"If a group waits for it, start it as it is")

// givenUpEvery is longer than a survey, so that of two nodes that count on each other, one has stopped before the other's second look.
const givenUpEvery = surveyTimeout + 500*time.Millisecond

// givenUp lists the slots of this node's replicas that stand aside.
func (c *Cluster) givenUp() (slots []int) {
	for _, s := range c.host.Statuses() {
		if s.GivenUp {
			slots = append(slots, c.view.Load().slot(s.Group))
		}
	}
	return slots
}

// stopIfGivenUp stops a node with such a replica, once two surveys in a row find that no group needs it.
func (c *Cluster) stopIfGivenUp() {
	for wasSpare := false; syncx.Sleep(c.ctx, givenUpEvery); {
		slots, l := c.givenUp(), c.view.Load().layout
		spare := len(slots) > 0 && c.survey(c.ctx, l, noBriefing).canSpare(c.id, slots)
		if spare && wasSpare {
			c.fail(fmt.Errorf("%s: %w", l.slotName(slots[0]), ErrGivenUp))
		}
		wasSpare = spare
	}
}

// canSpare reports whether each group on a node, but for those that have given it up, has a caught-up majority without it.
// Another node may be given up too. The one with the lower id goes first.
func (p *picture) canSpare(id NodeID, givenUp []int) bool {
	mayGoFirst := func(other NodeID) bool {
		return other < id && slices.ContainsFunc(p.reports[other].Untrusted, func(slot int) bool { return p.groups[slot] != nil })
	}
	needs := func(slot int) bool {
		g := p.groups[slot]
		return !slices.Contains(givenUp, slot) && (g == nil || g.Changing || !most(g.Voters, func(voter NodeID) bool {
			return voter != id && p.up(voter) && slices.Contains(g.CaughtUp, voter) && !slices.Contains(p.reports[voter].Untrusted, slot) && !mayGoFirst(voter)
		}))
	}
	return p.reports[id] != nil && !slices.ContainsFunc(p.reports[id].Held, needs)
}

// inTerm returns the layout with a version that has skipped ahead as often as the membership's terms have. So it
// outranks every layout that trust gave up, before that can remove a node. It returns l itself if that is so already.
func (l *layout) inTerm(term uint64) *layout {
	skips := uint8(term/replica.TrustedTerms - l.Version/replica.TrustedTerms) // The two need not have begun level, and a skip must stay far under forkStep.
	if skips == 0 {
		return l
	}
	next := l.clone()
	next.Version += uint64(skips) * replica.TrustedTerms
	return next
}

// versionToOutrank is the controller's own, unless a node has a later layout that trust gave up, and so would ignore the next.
// A recovery's is far ahead, and is followed instead.
func (p *picture) versionToOutrank(own uint64) uint64 {
	highest := own
	for _, r := range p.reports {
		if r.Version < own+forkStep/2 {
			highest = max(highest, r.Version)
		}
	}
	return highest
}

func (p *picture) givenUpProblems() (problems []string) {
	for _, m := range p.Nodes {
		if r := p.reports[m.ID]; r != nil && len(r.GivenUp) > 0 {
			var groups []string
			for _, slot := range r.GivenUp {
				groups = append(groups, p.slotName(slot))
			}
			problems = append(problems, fmt.Sprintf("%s has writes that `atmirror cluster trust-disk` gave up, so it takes no part in %s: "+
				"leave it running until it stops by itself, when no other group needs it, and then do as its log says", m.name(), strings.Join(groups, ", ")))
		}
	}
	return problems
}
