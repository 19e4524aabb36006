package cluster

import (
	"cmp"
	"slices"
)

// maxIncoming bounds the replicas that one node is being given at a time. It copies two at once, and the rest
// wait their turn. Adding and promoting one takes most of a second, which a shorter queue would leave idle.
const maxIncoming = 32

// planner decides where replicas should move next. It does no I/O.
type planner struct {
	*picture
	zones    zoning
	place    [][]NodeID     // the plan so far
	load     map[NodeID]int // shards in it, by node
	incoming map[NodeID]int // replicas in it that do not vote yet
	staying  int            // nodes that can hold a replica, now or when they return
}

// plan returns the next placement. Repairs come before drains, those before zones, and those before
// balance, since all share each node's allowance of incoming replicas.
// Only a group with a leader is touched: nobody could act for the others, and
// their old replicas may be the only ones.
func (p *picture) plan() [][]NodeID {
	pl := planner{picture: p, zones: p.zoning(), place: p.clone().Place, load: map[NodeID]int{}, incoming: map[NodeID]int{}}
	for _, m := range p.Nodes {
		if !m.Leaving && !m.Dead {
			pl.staying++
		}
	}
	for slot, place := range p.Place {
		for _, id := range place {
			pl.count(slot, id, 1)
			if g := p.groups[slot]; g != nil && !slices.Contains(g.Voters, id) {
				pl.incoming[id]++
			}
		}
	}
	for _, pass := range []func(slot int){pl.callOff, pl.repair, pl.makeRoom, pl.drain, pl.spread, pl.balance} {
		for slot := p.metaSlot(); slot >= 0; slot-- {
			if p.groups[slot] != nil {
				pass(slot)
			}
		}
	}
	return pl.place
}

func (pl *planner) count(slot int, id NodeID, n int) {
	if slot != pl.metaSlot() {
		pl.load[id] += n
	}
}

// lost reports whether a node is silent, and the operator has asked to remove it, or another member has its address.
func (p *picture) lost(id NodeID) bool {
	m := p.member(id)
	return m != nil && p.reports[id] == nil && (m.Leaving || m.Dead && m.Addr == "")
}

// callOff ends the moves to a node that is dead, or down and being removed, which would keep their groups from
// ever being calm. The replica that it was to replace stays.
func (pl *planner) callOff(slot int) {
	g := pl.groups[slot]
	for _, id := range slices.Clone(pl.place[slot]) {
		votes := slices.Contains(g.Voters, id)
		if !pl.lost(id) && !pl.dead(id) || votes && len(g.Voters) > 2 && !g.Changing {
			continue
		}
		if voter := pl.unplacedVoter(slot); voter != 0 {
			pl.place[slot][slices.Index(pl.place[slot], id)] = voter
			pl.count(slot, id, -1)
			pl.count(slot, voter, 1)
		} else if !votes && !pl.dead(id) && !pl.shed(slot, id) {
			pl.move(slot, id, pl.candidate(slot, id, true))
		}
	}
}

// repair replaces dead replicas and adds missing ones.
func (pl *planner) repair(slot int) {
	for _, id := range slices.Clone(pl.place[slot]) {
		if m := pl.member(id); m.Dead && !m.Expected && (m.Addr != "" || !pl.shed(slot, id)) {
			pl.move(slot, id, pl.candidate(slot, id, true))
		}
	}
	for len(pl.place[slot]) < pl.copies(slot, pl.staying) && pl.move(slot, 0, cmp.Or(pl.unplacedVoter(slot), pl.candidate(slot, 0, true))) {
	}
}

// unplacedVoter returns a voter that was to leave a group and could stay, or 0.
func (pl *planner) unplacedVoter(slot int) NodeID {
	for _, voter := range pl.groups[slot].Voters {
		if !pl.dead(voter) && !pl.leaving(voter) && !slices.Contains(pl.place[slot], voter) {
			return voter
		}
	}
	return 0
}

// makeRoom moves one replica off a full disk, if those with room are too few to commit.
func (pl *planner) makeRoom(slot int) {
	full := slices.DeleteFunc(slices.Clone(pl.place[slot]), func(id NodeID) bool { return !pl.up(id) || !pl.reports[id].Health.DiskFull })
	if slot == pl.metaSlot() || 2*len(full) < len(pl.place[slot]) || !pl.calm(slot, 0) {
		return
	}
	// The move itself needs the leader, and the followers that keep up.
	g, from := pl.groups[slot], full[0]
	for _, id := range full {
		if from == g.Leader || !slices.Contains(g.CaughtUp, id) {
			from = id
		}
	}
	pl.move(slot, from, pl.candidate(slot, from, false))
}

// drain moves one replica off a draining node.
func (pl *planner) drain(slot int) {
	for _, id := range pl.place[slot] {
		if pl.holdsUpRemoval(slot, id) && pl.shed(slot, id) {
			return
		}
		if m := pl.member(id); m.Draining && pl.calm(slot, id) &&
			(m.Leaving && pl.shed(slot, id) || pl.move(slot, id, pl.candidate(slot, id, m.Leaving))) {
			return
		}
	}
}

// holdsUpRemoval reports whether a live voter's removal waits for a lost one to catch up, so that the group will never be calm.
func (pl *planner) holdsUpRemoval(slot int, id NodeID) bool {
	return pl.lost(id) && pl.leaving(id) && slices.ContainsFunc(pl.groups[slot].Voters, func(voter NodeID) bool {
		return pl.up(voter) && !pl.dead(voter) && pl.leaving(voter) && !slices.Contains(pl.place[slot], voter)
	})
}

// shed gives up a replica if the cluster has become too small to replace it.
func (pl *planner) shed(slot int, id NodeID) bool {
	rest := without(pl.place[slot], id)
	if len(slices.DeleteFunc(slices.Clone(rest), pl.dead)) < max(pl.copies(slot, pl.staying), 1) {
		return false
	}
	pl.place[slot] = rest
	pl.count(slot, id, -1)
	return true
}

// balance moves a shard to a node that holds at least two fewer, if it stays as well spread over the zones.
func (pl *planner) balance(slot int) {
	if slot == pl.metaSlot() || !pl.calm(slot, 0) {
		return
	}
	for _, from := range pl.fullestFirst(slot) {
		to := pl.candidate(slot, from, false)
		if to != 0 && pl.load[from]-pl.load[to] >= 2 && pl.zones.neighbours(to, pl.place[slot], from) <= pl.zones.neighbours(from, pl.place[slot], 0) {
			pl.move(slot, from, to)
			return
		}
	}
}

// fullestFirst lists a slot's nodes. Of equals, a follower is the cheaper to move.
func (pl *planner) fullestFirst(slot int) []NodeID {
	leader := pl.groups[slot].Leader
	return slices.SortedStableFunc(slices.Values(pl.place[slot]), func(a, b NodeID) int {
		return cmp.Or(pl.load[b]-pl.load[a], oneIf(a == leader)-oneIf(b == leader))
	})
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

// calm reports whether a group can afford a move: none is under way or planned,
// and its replicas, but for the one that is to go, are up or given up on. A lost node's copy is no use even if they are not.
func (pl *planner) calm(slot int, going NodeID) bool {
	return pl.still(slot) && slices.Equal(pl.place[slot], pl.Place[slot]) &&
		(pl.lost(going) || !slices.ContainsFunc(pl.place[slot], func(id NodeID) bool { return id != going && !pl.up(id) && (going == 0 || !pl.dead(id) && !pl.lost(id)) }))
}

// candidate is the node that should take slot in place of from, or 0: of those with room, the emptiest in the zones that
// have least of the group. The slot waits rather than move twice, if that node is busy receiving or one in a better
// zone will soon do. Where a copy is at stake, a node that is short of room or draining will do if there is no other.
func (pl *planner) candidate(slot int, from NodeID, needed bool) (best NodeID) {
	lastResort := needed && !pl.hasRoom(pl.place[slot])
	ordered := from != 0 && pl.member(from).Draining
	var bestRank []int
	soon := len(pl.place[slot]) // the fewest neighbours of a node that cannot take it just now
	for _, m := range pl.Nodes {
		if m.Dead && (!m.Expected || ordered) || m.Leaving || m.Draining && !lastResort || slices.Contains(pl.place[slot], m.ID) {
			continue
		}
		crowd := pl.zones.neighbours(m.ID, pl.place[slot], from)
		switch {
		case !pl.up(m.ID) || m.Dead:
			soon = min(soon, crowd)
		case slices.Contains(pl.reports[m.ID].Held, slot): // A leftover replica may be being dropped just now, so it must be gone first.
			if !needed {
				soon = min(soon, crowd)
			}
		case pl.accepts(slot, m.ID, needed):
			rank := []int{oneIf(needed && !pl.fits(slot, m.ID)), crowd, pl.load[m.ID]}
			if best == 0 || slices.Compare(rank, bestRank) < 0 {
				best, bestRank = m.ID, rank
			}
		}
	}
	if pl.incoming[best] >= maxIncoming || soon < pl.zones.neighbours(best, pl.place[slot], from) {
		return 0
	}
	return best
}

// accepts reports whether a node's disk allows a move to it. One that is needed takes any disk that is not full.
func (pl *planner) accepts(slot int, to NodeID, needed bool) bool {
	return !pl.reports[to].Health.DiskFull && (needed || pl.fits(slot, to))
}

// fits reports whether a node's disk can take a shard, beside those on their way to it.
// The size is the least of its holders' averages, since a disk keeps deleted copies for a while.
func (pl *planner) fits(slot int, to NodeID) bool {
	var sizes []int64
	for _, id := range pl.Place[slot] {
		if r := pl.reports[id]; r != nil && r.shards(pl.layout) > r.Arriving {
			sizes = append(sizes, r.Space.Used/int64(r.shards(pl.layout)-r.Arriving))
		}
	}
	return slot == pl.metaSlot() || len(sizes) == 0 || int64(pl.incoming[to]+1)*slices.Min(sizes) <= pl.reports[to].Space.Spare
}

// hasRoom reports whether a node outside place could take a replica, now or when it returns.
func (l *layout) hasRoom(place []NodeID) bool {
	return slices.ContainsFunc(l.Nodes, func(m member) bool { return !m.Draining && !m.Dead && !slices.Contains(place, m.ID) })
}

// move plans a replica on to, in place of the one on from if that is not 0.
func (pl *planner) move(slot int, from, to NodeID) bool {
	if to == 0 {
		return false
	}
	if i := slices.Index(pl.place[slot], from); i >= 0 {
		pl.place[slot][i] = to
		pl.count(slot, from, -1)
	} else {
		pl.place[slot] = append(pl.place[slot], to)
	}
	pl.count(slot, to, 1)
	pl.incoming[to]++
	return true
}

// leftovers lists a node's replicas that their groups have finished removing, and replacing.
// A node that was taken for dead is not ready while it has one.
func (p *picture) leftovers(id NodeID) (slots []int) {
	for _, slot := range p.reports[id].Held {
		g := p.groups[slot]
		if g != nil && !g.Changing && p.reports[g.Leader].Version >= p.Version &&
			!slices.Contains(p.Place[slot], id) && !g.has(id) && !p.shortOfVoters(g) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// shortOfVoters reports whether a led group has fewer voters than it is about to get.
func (l *layout) shortOfVoters(g *ledGroup) bool {
	return len(g.Voters) < len(slices.DeleteFunc(slices.Clone(l.Place[g.Slot]), l.dead))
}

func (g *ledGroup) has(id NodeID) bool {
	return slices.Contains(g.Voters, id) || slices.Contains(g.Learners, id)
}

// unneeded reports whether every group is known to do without a node.
func (p *picture) unneeded(id NodeID) bool {
	for slot, g := range p.groups {
		if g == nil || g.has(id) || slices.Contains(p.Place[slot], id) {
			return false
		}
	}
	return true
}
