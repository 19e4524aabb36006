package cluster

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// standstillLimit outlasts a restart.
const standstillLimit = 20 * time.Second

// standstill tells when a drain or a removal has stopped getting on, whatever the cause.
type standstill struct {
	least int       // the fewest steps that have been left
	since time.Time // when that last fell, or a copy was on its way
}

// standsStill is an [ErrStillNeeded] in words that also suit a node which is down.
type standsStill string

func (s standsStill) Error() string      { return string(s) }
func (standsStill) Is(target error) bool { return target == ErrStillNeeded }

// check takes each survey, and fails once the move of a node has stood still for long while the cluster has problems.
func (s *standstill) check(p *picture, id NodeID, now time.Time) error {
	if left := p.stepsLeft(id); s.since.IsZero() || left < s.least || p.copying() {
		s.least, s.since = left, now
	}
	if now.Sub(s.since) < standstillLimit {
		return nil
	}
	if problems := p.status().Problems; len(problems) > 0 {
		return standsStill(fmt.Sprintf("the work of %s has stopped moving to other nodes, so it is still needed. The order holds, and goes on once this is mended: %s",
			p.names(id)[0], strings.Join(problems, "; ")))
	}
	return nil
}

// stepsLeft counts a node's places, copies and leads. It may have both of the last in a group without a leader.
func (p *picture) stepsLeft(id NodeID) (steps int) {
	for slot, g := range p.groups {
		steps += oneIf(slices.Contains(p.Place[slot], id)) + oneIf(g == nil || g.has(id)) + oneIf(g == nil || g.Leader == id)
	}
	return steps
}

// copying reports whether some replica is being built, which can take hours.
func (p *picture) copying() bool {
	return slices.ContainsFunc(p.groups, func(g *ledGroup) bool {
		return g != nil && slices.ContainsFunc(g.Live, func(id NodeID) bool {
			r := p.reports[id]
			return !slices.Contains(g.CaughtUp, id) && r != nil && !r.Health.DiskFull && !r.Fitness.Failing
		})
	})
}
