package cluster

// Relief moves leads from a node that cannot do their work to nodes that can. journal/relief.md has the reasons.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/fitness"
)

const (
	// A node that is reliefBacklog behind keeps the leads with which it would catch up in catchUpTime.
	reliefBacklog = 1500 * time.Millisecond
	catchUpTime   = 5 * time.Second
	// leastSpeed is assumed at first of a node that gets nowhere, which may be a passing stall.
	leastSpeed = 0.25
	// A node without cores to spare gives up a third of its leads after lateFor if some are late, and otherwise after fullFor.
	lateFor, fullFor = 3 * time.Second, 5 * time.Second
	// A node is filled up to liveTarget of its cores with late commits, and up to bulkTarget with work that can wait.
	liveTarget, bulkTarget = 0.95, 0.75
	// reliefSpacing is how long a move takes to show in the workloads of both nodes.
	reliefSpacing = 1500 * time.Millisecond
	// restTime is how long a shard stays where it is, once further moves would do more harm than good.
	restTime = 10 * time.Minute
)

// need is what a node should give up.
type need struct {
	leads int
	// urgent says that commits are late. Otherwise only work that can wait would gain.
	urgent bool
	// calm is how long events may lately have waited on a node that takes them.
	calm time.Duration
}

func (t *trend) need(leads int, now time.Time) need {
	third := (leads + 2) / 3
	// The latest shards are the ones that stay, so they count, unless they are a case apart.
	w := t.last()
	switch backlog := max(w.Backlog, min(w.Worst, w.Backlog*3/2)); {
	case now.Sub(t.movedAt) < reliefSpacing:
	case backlog > reliefBacklog:
		if speed, known := t.speed(now); known {
			if backlog < 2*reliefBacklog {
				speed = max(speed, leastSpeed)
			}
			keep := float64(leads) * max(speed, 0) / (1 + float64(backlog)/float64(catchUpTime))
			// While all nodes fall behind together, the first to get here has no better place for its leads.
			return need{leads: leads - int(keep), urgent: true, calm: min(backlog/5, fitness.Behind)}
		}
	case t.always(lateFor, now, func(w workload) bool { return len(w.Late) > 0 && w.Busy >= fullBusy }):
		return need{leads: third, urgent: true, calm: LateAge}
	case t.always(fullFor, now, func(w workload) bool { return w.Wanted >= wantedFull }):
		return need{leads: third, calm: LateAge}
	}
	return need{}
}

// room is how many of a giver's leads a node can take besides its own.
func (t *trend) room(n need, leads, givers int, now time.Time) int {
	if now.Sub(t.movedAt) < reliefSpacing || !t.calm(n.calm, now) {
		return 0
	}
	used, target := t.last().Busy, liveTarget
	if !n.urgent {
		used, target = t.mostUsed(), bulkTarget
	}
	// Charging all of its work to its leads errs high, and very much so if it has few. On a sound node, one costs no more than it got of the giver.
	most, cost := max(leads, leadsPerRound, (givers-leads)/2), used/float64(max(leads, 1))
	if t.last().Relieved {
		most = leads/2 + 1 // What held it up may not show in its cores.
	} else {
		cost = min(cost, 1/float64(givers))
	}
	if cost == 0 {
		return most
	}
	return min(most, int(math.Round((target-used)/cost)))
}

// relieve returns the moves of the node that is furthest behind, of those that need and can have any.
// They go together, so that their new leaders read one backlog for all of them.
func (m *mover) relieve(p *picture, ready func(NodeID) bool, now time.Time) (from NodeID, moves []leadMove) {
	led := map[NodeID][]*ledGroup{}
	for _, g := range p.groups[:p.Shards] {
		if g != nil {
			led[g.Leader] = append(led[g.Leader], g)
		}
	}
	nodes := slices.Clone(p.Nodes)
	slices.SortStableFunc(nodes, func(a, b member) int { return cmp.Compare(p.work(b.ID).Backlog, p.work(a.ID).Backlog) })
	for _, giver := range nodes {
		own := led[giver.ID]
		if len(own) == 0 || giver.Draining || !p.up(giver.ID) || p.reluctance(giver.ID) == unfit {
			continue
		}
		n := m.trends[giver.ID].need(len(own), now)
		if n.leads <= 0 {
			continue
		}
		room := map[NodeID]int{}
		for id, r := range p.reports {
			// A node that was relieved takes work that can wait only from one that has more leads.
			if ready(id) && p.reluctance(id) == eager && (n.urgent || !r.Work.Relieved || len(own)-len(led[id]) >= 2) {
				room[id] = m.trends[id].room(n, len(led[id]), len(own), now)
			}
		}
		if moves = m.share(p, own, n, room, now); len(moves) > 0 {
			return giver.ID, moves
		}
	}
	return 0, nil
}

// share deals out some of one node's leads.
func (m *mover) share(p *picture, own []*ledGroup, n need, room map[NodeID]int, now time.Time) (moves []leadMove) {
	// A shard that is on time takes no backlog along. Then go those that have moved least, or one that holds up any node would go round for ever.
	w := p.work(own[0].Leader)
	slices.SortStableFunc(own, func(a, b *ledGroup) int {
		return cmp.Or(oneIf(p.still(b.Slot))-oneIf(p.still(a.Slot)), w.lateness(a.Slot)-w.lateness(b.Slot), cmp.Compare(a.Term, b.Term))
	})
	for _, g := range own {
		if len(moves) == n.leads || g.Changing || !n.urgent && !p.still(g.Slot) || !m.shards[g.Slot].mayLeave(g.Leader, n, len(moves) == len(own)-1, now) {
			continue
		}
		var to NodeID
		for _, id := range g.Voters {
			if room[id] > 0 && p.canTakeOver(id, g) &&
				(to == 0 || cmp.Or(oneIf(p.work(id).Relieved)-oneIf(p.work(to).Relieved), room[to]-room[id]) < 0) {
				to = id
			}
		}
		if to == 0 {
			continue
		}
		room[to]--
		moves = append(moves, leadMove{Slot: g.Slot, To: to, Relief: true})
		m.shards[g.Slot].left(g.Leader, n, len(moves) == len(own), now)
	}
	return moves
}

// travels is what relief has lately done with a shard.
type travels struct {
	onTimeAt time.Time // when it last moved although its node was on time
	// alone is the node that could not keep up with it and no other, as of aloneAt.
	alone   NodeID
	aloneAt time.Time
}

// mayLeave is told whether the shard is the node's last. A move breaks off its downloads, and one that is too much for two nodes is so for any.
func (s *travels) mayLeave(from NodeID, n need, last bool, now time.Time) bool {
	if last && s.alone != from && now.Sub(s.aloneAt) < restTime {
		s.aloneAt = now
		return false
	}
	return n.urgent || now.Sub(s.onTimeAt) >= restTime
}

func (s *travels) left(from NodeID, n need, last bool, now time.Time) {
	if last {
		s.alone, s.aloneAt = from, now
	}
	if !n.urgent {
		s.onTimeAt = now
	}
}
