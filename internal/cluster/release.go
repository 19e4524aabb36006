package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// ErrStillNeeded means that a drain holds, but the node cannot be stopped.
var ErrStillNeeded = errors.New("is drained, but must keep running")

// releaseWait is how long the other nodes get to be able to do without a drained one.
const releaseWait = 5 * time.Second

// Release drains a node, and returns nil only if it can then be stopped.
func (c *Cluster) Release(ctx context.Context, node string) error {
	if err := c.Drain(ctx, node); err != nil {
		return err
	}
	for began := time.Now(); ; {
		p := c.survey(ctx, c.view.Load().layout, noBriefing)
		id, err := p.find(node)
		if err != nil {
			return fmt.Errorf("%s was removed in the meantime", node)
		}
		needed := p.needing(id)
		if needed == 0 {
			return nil
		}
		if time.Since(began) > releaseWait || !syncx.Sleep(ctx, surveyEvery) {
			return fmt.Errorf("%s %w: without it and the other drained nodes, %d replica groups would have no majority that is up, in touch, caught up and has disk space. "+
				"See `cluster status`, bring back, resume or add a node, and drain it again", node, ErrStillNeeded, needed)
		}
	}
}

// whyUndrainable says what the operator must do before a drain can end, if anything.
func (p *picture) whyUndrainable(id NodeID) string {
	for slot, g := range p.groups {
		if g == nil {
			continue
		}
		if g.Leader == id && p.mayLead(id, g) && p.member(id).Draining {
			return fmt.Sprintf("no other voter of shard %d has its newest apps. Give them to the other nodes", slot)
		}
		place := p.Place[slot]
		for _, away := range g.Away {
			if away != id && slices.Contains(place, id) && slices.Contains(place, away) && !p.up(away) && !p.dead(away) && !p.lost(away) {
				return fmt.Sprintf("its copies cannot move while %s is down. Start or remove that node", p.names(away)[0])
			}
		}
		if taker := p.awaitedTaker(slot, id); taker != 0 {
			return fmt.Sprintf("its copies are to go to %s, which is down. Start or remove that node", p.names(taker)[0])
		}
	}
	return ""
}

// awaitedTaker returns the silent node for which the planner keeps a copy waiting, as no other would spread it as well, or 0.
func (p *picture) awaitedTaker(slot int, from NodeID) NodeID {
	place, zones := p.Place[slot], p.zoning()
	takers := slices.DeleteFunc(slices.Clone(p.Nodes), func(m member) bool { return m.Dead || m.Draining || slices.Contains(place, m.ID) })
	if len(takers) == 0 || !slices.Contains(place, from) {
		return 0
	}
	rank := func(m member) int { return 2*zones.neighbours(m.ID, place, from) + oneIf(!p.up(m.ID)) }
	if best := slices.MinFunc(takers, func(a, b member) int { return rank(a) - rank(b) }); !p.up(best.ID) {
		return best.ID
	}
	return 0
}
