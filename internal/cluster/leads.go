package cluster

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// leadsPerRound bounds the leads that one node gets for balance's sake in a
	// round, since each new leader has a backlog to work off.
	leadsPerRound = 4
	// A move costs its shard a moment's work. So while any node is behind, the whole cluster makes one in moveSpacing.
	// A node gets no more than that either, if it has busierBy of its cores more in use than one with more leads.
	moveSpacing = time.Second
	busierBy    = 0.1
	// yieldTime bounds the wait for a voter with newer apps that is slow to take a lead.
	yieldTime = 8 * time.Second
	// yieldToAbsent bounds it while that voter is down. With the election before it, commits stay within five seconds.
	yieldToAbsent = 2 * time.Second
	// handOverTime bounds a graceful stop's wait for successors. Docker waits 10 s before it kills.
	handOverTime   = 8 * time.Second
	handOverSurvey = 300 * time.Millisecond
)

// leadMove asks a group's leader to step aside for To.
type leadMove struct {
	Slot   int
	To     NodeID
	Relief bool `cbor:",omitempty"` // it leaves because its leader cannot do its work
	// optional says that its leader could go on with it.
	optional bool
}

// mover makes the controller's moves, which also depend on what it has seen before. The zero value is ready.
type mover struct {
	movedAt time.Time
	trends  map[NodeID]*trend
	shards  []travels // by slot
}

func (m *mover) plan(p *picture, ready func(NodeID) bool, now time.Time) map[NodeID][]leadMove {
	m.note(p, now)
	moves := p.planLeadsTo(ready, func(id NodeID) bool { return m.trends[id].calm(LateAge, now) })
	giver, relief := m.relieve(p, ready, now)
	waits := len(relief) > 0 || p.anyBehind() && now.Sub(m.movedAt) < moveSpacing
	for _, from := range slices.Sorted(maps.Keys(moves)) {
		moves[from] = slices.DeleteFunc(moves[from], func(move leadMove) bool {
			if !move.optional {
				return false
			}
			taker := m.trends[move.To]
			if waits || p.work(move.To).Busy > p.work(from).Busy+busierBy && now.Sub(taker.givenAt) < moveSpacing {
				return true
			}
			taker.givenAt, m.movedAt = now, now
			return false
		})
	}
	if len(relief) > 0 && len(moves[giver]) == 0 {
		moves[giver], m.movedAt, m.trends[giver].movedAt = relief, now, now
		for _, move := range relief {
			m.trends[move.To].movedAt = now
		}
	}
	return moves
}

func (m *mover) note(p *picture, now time.Time) {
	if m.trends == nil {
		m.trends, m.shards = map[NodeID]*trend{}, make([]travels, p.Shards)
	}
	maps.DeleteFunc(m.trends, func(id NodeID, _ *trend) bool { return p.reports[id] == nil })
	for id, r := range p.reports {
		m.trends[id] = cmp.Or(m.trends[id], new(trend))
		m.trends[id].note(r.Work, now)
	}
}

func (p *picture) anyBehind() bool {
	return slices.ContainsFunc(p.Nodes, func(m member) bool { return p.work(m.ID).behind() })
}

func (p *picture) work(id NodeID) workload { return cmp.Or(p.reports[id], new(report)).Work }

// planLeads returns the moves for each leader to make. Leads leave a node that must not have them, or is unfit, at once.
// Other moves are optional, and go to ready nodes that have not been relieved: from a node that is distant,
// or has at least two leads more. While any node is behind there is only one of those, to a node with cores to spare.
func (p *picture) planLeads(ready func(NodeID) bool) map[NodeID][]leadMove {
	return p.planLeadsTo(ready, p.up)
}

// planLeadsTo makes optional moves only to calm nodes.
func (p *picture) planLeadsTo(ready, calm func(NodeID) bool) map[NodeID][]leadMove {
	leads, given, moves := map[NodeID]int{}, map[NodeID]int{}, map[NodeID][]leadMove{}
	for _, g := range p.groups[:p.Shards] {
		if g != nil {
			leads[g.Leader]++
		}
	}
	tired := func(id NodeID) int { return oneIf(p.work(id).Relieved || p.work(id).behind()) }
	late := func(g *ledGroup) int { return p.work(g.Leader).lateness(g.Slot) }
	// Few leads move in a round, so the neediest node's go first. Of those, the ones without a backlog do, and then those that have moved least.
	led := slices.DeleteFunc(slices.Clone(p.groups), func(g *ledGroup) bool { return g == nil })
	slices.SortStableFunc(led, func(a, b *ledGroup) int {
		return cmp.Or(cmp.Compare(p.reluctance(b.Leader), p.reluctance(a.Leader)),
			leads[b.Leader]-leads[a.Leader], late(a)-late(b), cmp.Compare(a.Term, b.Term))
	})
	behind := p.anyBehind()
	for _, g := range led {
		slot := g.Slot
		forced, flawed := !p.mayLead(g.Leader, g), p.reluctance(g.Leader) == unfit
		optional := !forced && !flawed
		if optional && (slot == p.metaSlot() || !p.still(slot) || behind && len(moves) > 0) {
			continue
		}
		var to NodeID
		for _, id := range g.Voters {
			if !p.canTakeOver(id, g) {
				continue
			}
			w := p.work(id)
			spare := p.reluctance(id) == eager && !w.Relieved && calm(id) && (!behind || !w.behind() && w.Busy < fullBusy)
			if (forced || ready(id) && (spare || flawed && p.reluctance(id) < unfit)) &&
				(to == 0 || cmp.Or(cmp.Compare(p.reluctance(id), p.reluctance(to)), tired(id)-tired(to), leads[id]-leads[to]) < 0) {
				to = id
			}
		}
		even := leads[g.Leader]-leads[to] < 2 && p.reluctance(g.Leader) == eager
		if to == 0 || !forced && (even || given[to] >= leadsPerRound) {
			continue
		}
		moves[g.Leader] = append(moves[g.Leader], leadMove{Slot: slot, To: to, optional: optional})
		if slot != p.metaSlot() {
			leads[g.Leader]--
			leads[to]++
			given[to]++
		}
	}
	return moves
}

// canTakeOver reports whether one of g's voters could lead it in its leader's place.
func (p *picture) canTakeOver(id NodeID, g *ledGroup) bool {
	return id != g.Leader && slices.Contains(g.CaughtUp, id) && slices.Contains(p.Place[g.Slot], id) && p.mayLead(id, g) &&
		!slices.Contains(p.reports[id].Declined, g.Slot)
}

// mayLead reports whether a node may lead g, given the other voters.
func (p *picture) mayLead(id NodeID, g *ledGroup) bool {
	m := p.member(id)
	if m == nil || !p.up(id) || p.reports[id].Health.DiskFull {
		return false
	}
	apps, overtaken, outranks := p.reports[id].Apps, false, true
	for _, other := range g.Voters {
		if other != id && p.up(other) && g.Slot != p.metaSlot() {
			overtaken = overtaken || ahead(p.reports[other].Apps, apps)
			outranks = outranks && ahead(apps, p.reports[other].Apps)
		}
	}
	// The only node with an app's newest version leads even while it drains.
	return !overtaken && (!m.Draining || outranks && g.Slot != p.metaSlot())
}

// appsAt lists this node's apps at a cluster version.
func (c *Cluster) appsAt(v int) []string {
	if c.cfg.Apps == nil {
		return nil
	}
	return c.cfg.Apps(v)
}

// ahead reports whether a has every app of b, none older, and something more.
func ahead(a, b []string) bool { return covers(a, b) && !covers(b, a) }

func covers(a, b []string) bool {
	for _, app := range b {
		name, need, _ := strings.Cut(app, "@")
		if !slices.ContainsFunc(a, func(app string) bool {
			other, have, _ := strings.Cut(app, "@")
			// Versions are decimal numbers, so the longer is the higher.
			return other == name && cmp.Or(cmp.Compare(len(have), len(need)), cmp.Compare(have, need)) >= 0
		}) {
			return false
		}
	}
	return true
}

// Overtaken reports whether a member had apps ahead of this node's when it was last heard from.
func (c *Cluster) Overtaken() bool {
	return slices.ContainsFunc(c.view.Load().Nodes, func(m member) bool {
		ahead, _ := c.ahead.Load(m.ID)
		return ahead == true
	})
}

// yield passes on a lead that this node has just won but should not use, because
// another voter's apps are ahead. If none can take it the shard is better led here than not at all.
func (c *Cluster) yield(ctx context.Context, group uint16) bool {
	return passLead(ctx, func() []replica.Progress {
		status, _ := c.host.Status(group)
		return slices.DeleteFunc(slices.Clone(status.Peers), func(p replica.Progress) bool {
			ahead, _ := c.ahead.Load(NodeID(p.Node))
			return ahead != true || p.Learner
		})
	}, func(to uint64) error { return c.host.Transfer(ctx, group, to) })
}

// passLead reports whether one of the heirs has taken a lead in time.
func passLead(ctx context.Context, heirs func() []replica.Progress, transfer func(to uint64) error) bool {
	for began := time.Now(); time.Since(began) < yieldTime; {
		worthWaiting := false
		for _, p := range heirs() {
			if p.Live && transfer(p.Node) == nil {
				return true
			}
			worthWaiting = worthWaiting || p.Live || time.Since(began) < yieldToAbsent
		}
		if !worthWaiting || !syncx.Sleep(ctx, tendEvery) {
			break
		}
	}
	return false
}

// handOver gives away every lead that has a live successor, spreading them, and
// waits until the successors are elected: they may need this node's vote.
func (c *Cluster) handOver() {
	ctx, cancel := context.WithTimeout(c.ctx, handOverTime)
	defer cancel()
	for patience := handOverSurvey; ; {
		// A fresh survey, so that nodes which stop together do not pass leads to and fro.
		surveyCtx, cancel := context.WithTimeout(ctx, patience)
		p := c.survey(surveyCtx, c.view.Load().layout, noBriefing)
		cancel()
		// A node that is too busy to answer in time can still lead.
		stays := func(node uint64) bool {
			r := p.reports[NodeID(node)]
			return NodeID(node) != c.id && c.host.Live(node) && (r == nil || !r.Stopping)
		}
		moves := p.planLeads(func(NodeID) bool { return false })[c.id]
		if slices.ContainsFunc(p.Nodes, func(m member) bool { return p.reports[m.ID] == nil && stays(uint64(m.ID)) }) && patience < surveyTimeout {
			patience = surveyTimeout // The plan would give that node's share to the others.
			continue
		}
		electing := false
		for _, s := range c.host.Statuses() {
			slot := p.slot(s.Group)
			heirs := slices.DeleteFunc(slices.Clone(s.Voters), func(node uint64) bool { return !stays(node) })
			switch {
			case s.Leader == 0:
				electing = electing || s.Ready && len(heirs) > len(s.Voters)/2
			case NodeID(s.Leader) == c.id && len(heirs) > 0 && !slices.ContainsFunc(moves, func(m leadMove) bool { return m.Slot == slot }):
				moves = append(moves, leadMove{Slot: slot, To: NodeID(heirs[slot%len(heirs)])}) // Better a lagging or draining successor than an election.
			}
		}
		c.moveLeads(ctx, moves)
		if len(moves) == 0 && !electing || !syncx.Sleep(ctx, 10*time.Millisecond) {
			return
		}
	}
}

func noBriefing(NodeID) *briefing { return nil }

func (c *Cluster) moveLeads(ctx context.Context, moves []leadMove) {
	l := c.view.Load()
	for i, err := range syncx.Together(moves, func(m leadMove) error { return c.host.Transfer(ctx, l.group(m.Slot), uint64(m.To)) }) {
		if err != nil {
			c.log.Debug("a lead was not handed over", "group", l.group(moves[i].Slot), "to", moves[i].To, "err", err)
		}
	}
}
