package cluster

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// restartCheck lets callers share surveys, since anyone may call the probe.
type restartCheck struct {
	begun atomic.Uint64

	mu      syncx.LongMutex
	verdict error
}

// SafeToRestart returns nil if this node is ready, and any one node could stop now without stopping a group.
// A group that is meant to have under three copies can never spare one, and need only have them all.
func (c *Cluster) SafeToRestart(ctx context.Context) error {
	if err := c.Ready(); err != nil {
		return err
	}
	check := &c.restartCheck
	before := check.begun.Load()
	check.mu.Lock()
	defer check.mu.Unlock()
	if err := ctx.Err(); err != nil {
		return err
	}
	if check.begun.CompareAndSwap(before, before+1) { // Otherwise a survey that began after this call has ended.
		check.verdict = c.survey(c.ctx, c.view.Load().layout, noBriefing).safeToRestart()
	}
	return check.verdict
}

func (p *picture) safeToRestart() error {
	exposed, badlyLinked := 0, 0
	for slot, g := range p.groups {
		if g == nil || g.Changing {
			exposed++
			continue
		}
		working := len(p.working(g))
		complete := len(p.Place[slot]) < 3 && working == len(g.Voters) && working >= len(p.Place[slot])
		if !complete && !canSpareOne(working, len(g.Voters)) {
			exposed++
		} else if slices.ContainsFunc(p.Nodes, func(m member) bool {
			return (!complete || !slices.Contains(g.Voters, m.ID)) && !p.goesOn(g, func(id NodeID) bool { return id == m.ID })
		}) {
			badlyLinked++
		}
	}
	if exposed > 0 {
		return fmt.Errorf("%d of %d replica groups cannot spare a node now: see `cluster status`", exposed+badlyLinked, len(p.groups))
	} else if badlyLinked > 0 {
		return fmt.Errorf("%d of %d replica groups cannot spare a node while a link is broken: see `cluster status`", badlyLinked, len(p.groups))
	}
	return nil
}

// goesOn reports whether a group would have a working voter in touch with a majority, if some nodes were gone.
func (p *picture) goesOn(g *ledGroup, gone func(NodeID) bool) bool {
	left := slices.DeleteFunc(p.working(g), gone)
	return slices.ContainsFunc(left, func(leader NodeID) bool {
		votes := 0
		for _, voter := range left {
			votes += oneIf(p.reaches(leader, voter, gone) && p.reaches(voter, leader, gone))
		}
		return votes > len(g.Voters)/2
	})
}

func canSpareOne(working, voters int) bool { return working-1 > voters/2 }

// working lists the voters that a group can count on.
func (p *picture) working(g *ledGroup) []NodeID {
	return slices.DeleteFunc(slices.Clone(g.Voters), func(voter NodeID) bool {
		r := p.reports[voter]
		return !p.up(voter) || !slices.Contains(g.CaughtUp, voter) || r.Health.DiskFull || r.Fitness.Failing || r.Unready > r.Arriving || slices.Contains(r.Untrusted, g.Slot)
	})
}
