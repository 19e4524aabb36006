package cluster

// Leads are spread by number, but machines differ in speed and shards in their traffic, and the
// busiest node sets the pace of all. So a node whose cores are full hands leads to nodes with cores
// to spare, and is given none back for number's sake until it has been calm for a while.

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/machine"
)

const (
	// A node with fullBusy of its cores in use is relieved by one that has spareGap less. The gap is
	// more than a usual shard's lead takes, so that the two do not just change places.
	fullBusy, spareGap = 0.8, 0.2
	// That must have been so for reliefAfter, which is also the time between a node's moves.
	reliefAfter = 3 * time.Second
	// A move breaks off the shard's downloads, and one shard may fill any node. So each moves this seldom.
	reliefRest = 10 * time.Minute
	// A relieved node counts as such until it has been under calmBusy for calmAfter.
	calmBusy  = 0.6
	calmAfter = time.Minute
)

// workload is a node's part of its report.
type workload struct {
	Busy     float64 // the share of its cores in use
	Relieved bool
}

// gauge is what a node keeps to know its workload.
type gauge struct {
	meter  machine.Meter
	calmAt atomic.Pointer[time.Time] // when it stops counting as relieved
}

func (g *gauge) relieved(now time.Time) { g.calmAt.Store(new(now.Add(calmAfter))) }

func (g *gauge) read(busy float64, now time.Time) workload {
	calmAt := g.calmAt.Load()
	w := workload{Busy: busy, Relieved: calmAt != nil && now.Before(*calmAt)}
	if w.Relieved && busy >= calmBusy {
		g.relieved(now)
	}
	return w
}

func (c *Cluster) workload() workload {
	if c.cfg.Net != machine.TCP {
		return workload{} // A simulated machine has no cores of its own.
	}
	busy := c.cfg.Busy
	if busy == nil {
		busy = c.gauge.meter.Busy
	}
	return c.gauge.read(busy(), time.Now())
}

// relief is the controller's memory for this. The zero value is ready.
type relief struct {
	wanted map[NodeID]time.Time // since when a node could have been relieved
	moved  map[int]time.Time    // by slot
}

// plan returns at most one move from each node, and one to each.
func (r *relief) plan(p *picture, ready func(NodeID) bool, now time.Time) map[NodeID][]leadMove {
	if r.moved == nil {
		r.moved = map[int]time.Time{}
	}
	moves, wanted, takers := map[NodeID][]leadMove{}, map[NodeID]time.Time{}, map[NodeID]bool{}
	for _, m := range p.Nodes {
		move, found := r.best(p, m.ID, ready, now)
		if !found {
			continue
		}
		since, waiting := r.wanted[m.ID]
		switch {
		case !waiting:
			wanted[m.ID] = now
		case now.Sub(since) < reliefAfter:
			wanted[m.ID] = since
		case takers[move.To]: // It waits again, until that node's load shows what it has taken.
		default:
			moves[m.ID], takers[move.To], r.moved[move.Slot] = []leadMove{move}, true, now
		}
	}
	r.wanted = wanted
	return moves
}

// best returns the move from a full node to the least busy one that can take any of its leads.
func (r *relief) best(p *picture, from NodeID, ready func(NodeID) bool, now time.Time) (move leadMove, found bool) {
	full := p.reports[from]
	if full == nil || full.Work.Busy < fullBusy {
		return move, false
	}
	shards := slices.DeleteFunc(slices.Clone(p.groups[:p.Shards]), func(g *ledGroup) bool { return g == nil || g.Leader != from })
	if len(shards) < 2 {
		return move, false // Its only lead would fill the next node just as well.
	}
	least := full.Work.Busy - spareGap
	for _, g := range shards {
		if at, moved := r.moved[g.Slot]; moved && now.Sub(at) < reliefRest || !p.still(g.Slot) {
			continue
		}
		for _, id := range g.Voters {
			if p.canTakeOver(id, g) && ready(id) && p.reluctance(id) < unfit && p.reports[id].Work.Busy < least {
				move, found, least = leadMove{Slot: g.Slot, To: id, Relief: true}, true, p.reports[id].Work.Busy
			}
		}
	}
	return move, found
}
