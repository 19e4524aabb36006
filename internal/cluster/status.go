package cluster

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/version"
)

// Status is the cluster as one node finds it by asking all the others.
type Status struct {
	Cluster  string `json:"cluster"`
	Node     string `json:"node"` // the one that asked
	Replicas int    `json:"replicas"`
	// Balanced is set when every shard has all its replicas, live, and nothing is left to move.
	Balanced bool `json:"balanced"`
	// Controller leads the membership group. Without one, shards serve but nothing moves.
	Controller string `json:"controller,omitempty"`
	// Problems are sentences for an operator.
	Problems []string      `json:"problems,omitempty"`
	Nodes    []NodeStatus  `json:"nodes"`
	Zones    []ZoneStatus  `json:"zones,omitempty"`
	Shards   []ShardStatus `json:"shards"`
	// Barred has the addresses of removed nodes, at which none joins until it is resumed.
	Barred []string `json:"barred,omitempty"`

	Version VersionStatus `json:"version"`
}

// NodeStatus is one member.
type NodeStatus struct {
	ID   NodeID `json:"id"`
	Name string `json:"name"`
	Zone string `json:"zone,omitempty"`
	// State is up, stopping, draining, leaving, down or dead.
	State string `json:"state"`
	Error string `json:"error,omitempty"` // why it did not answer
	// Unfit says why it leads only where no other node can.
	Unfit string `json:"unfit,omitempty"`
	// Distant says that nearer nodes lead in its place while they have cores to spare.
	Distant bool `json:"distant,omitempty"`
	// RoundTripMillis is the time in which it reaches half of its peers.
	RoundTripMillis float64  `json:"roundTripMillis,omitempty"`
	Apps            []string `json:"apps,omitempty"`
	Replicas        int      `json:"replicas"`
	Leads           int      `json:"leads"`
	// Lacks names the live versions of apps for want of which it cannot lead. The engine fills it in.
	Lacks []string `json:"lacks,omitempty"`
	// Needed counts the groups that are not known to have a working majority without the node.
	Needed int             `json:"needed,omitempty"`
	Health *replica.Health `json:"health,omitempty"`
	// Versions are those of its program. OldSecret is set while it accepts a second secret.
	Versions  version.Range `json:"versions,omitzero"`
	OldSecret bool          `json:"oldSecret,omitempty"`
}

// ShardStatus is one shard, with nodes by name. Without a leader only Wanted is known.
type ShardStatus struct {
	Shard    int      `json:"shard"`
	Leader   string   `json:"leader,omitempty"`
	Term     uint64   `json:"term,omitempty"`
	Wanted   []string `json:"wanted"`
	Voters   []string `json:"voters,omitempty"`
	Learners []string `json:"learners,omitempty"`
	Behind   []string `json:"behind,omitempty"` // those of them that are down or catching up
}

// Status surveys the cluster. It needs no leader, and waits at most 1.5 s for a silent node.
func (c *Cluster) Status(ctx context.Context) (Status, error) {
	if err := c.usable(); err != nil {
		return Status{}, err
	}
	p := c.survey(ctx, c.view.Load().layout, noBriefing)
	if own := p.reports[c.id]; own != nil {
		own.GivenUp = c.givenUp() // at any version
	}
	s := p.status()
	s.Node = c.Name()
	if err := c.whyNotAlone(); err != nil {
		s.Problems = append(s.Problems, err.Error())
	}
	return s, nil
}

func (p *picture) status() Status {
	s := Status{Cluster: p.Cluster, Replicas: p.Replicas, Zones: p.zoneStatuses(), Barred: p.Barred}
	s.Version, s.Problems = p.versionStatus(), p.versionProblems()
	problem := func(format string, args ...any) { s.Problems = append(s.Problems, fmt.Sprintf(format, args...)) }
	if p.Restoring {
		problem("%v", errRestoring)
	}
	if g := p.groups[p.metaSlot()]; g != nil {
		s.Controller = p.names(g.Leader)[0]
	} else {
		problem("the membership group has no leader, so no node can join and nothing is rebalanced")
	}

	staying := p.staying()
	leads, held := map[NodeID]int{}, map[NodeID]int{}
	var leaderless, short, moving int
	for slot, g := range p.groups {
		if !p.settled(slot) {
			moving++
		}
		if slot == p.metaSlot() {
			break
		}
		shard := ShardStatus{Shard: slot, Wanted: p.names(p.Place[slot]...)}
		if g == nil {
			leaderless++
		} else {
			leads[g.Leader]++
			shard.Leader, shard.Term = p.names(g.Leader)[0], g.Term
			shard.Voters, shard.Learners = p.names(g.Voters...), p.names(g.Learners...)
			good := 0
			for _, id := range slices.Concat(g.Voters, g.Learners) {
				held[id]++
				if !slices.Contains(g.CaughtUp, id) || p.reports[id] == nil {
					shard.Behind = append(shard.Behind, p.names(id)...)
				}
				if slices.Contains(g.Voters, id) && slices.Contains(g.Live, id) && p.hasCopy(id, slot) {
					good++
				}
			}
			if good < p.copies(slot, staying) {
				short++
			}
		}
		s.Shards = append(s.Shards, shard)
	}
	if leaderless > 0 {
		problem("%d of %d shards have no leader", leaderless, p.Shards)
	}
	s.Problems = slices.Concat(s.Problems, p.givenUpProblems(), p.waitProblems(), p.recoveryProblems())
	if short > 0 {
		problem("%d of %d shards have fewer than %d live copies", short, p.Shards, min(p.Replicas, staying))
	}
	for _, z := range s.Zones {
		if slices.ContainsFunc(p.Nodes, func(m member) bool { return m.Zone == z.Name && m.Addr != "" && !m.Draining && p.zoneOut(m) }) {
			problem("zone %s is out, and its copies are not rebuilt elsewhere: if it will not return, remove its nodes", z.Name)
		}
	}
	if cramped := p.cramped(); cramped > 0 {
		problem("%d of %d shards have too many copies in one zone, since no disk in another has room", cramped, p.Shards)
	}

	unready := 0
	for _, m := range p.Nodes {
		n := NodeStatus{ID: m.ID, Name: m.name(), Zone: m.Zone, State: p.state(m), Replicas: held[m.ID], Leads: leads[m.ID], Needed: p.needing(m.ID)}
		if r := p.reports[m.ID]; r != nil {
			n.Apps, n.Health, n.Unfit, n.RoundTripMillis = r.Apps, &r.Health, r.Fitness.Unfit, float64(r.Distance.Microseconds())/1000
			n.Versions, n.OldSecret = r.Program, r.OldSecret
			// Its own word, which also covers shards that have no leader.
			n.Replicas = r.shards(p.layout)
			unready += r.Unready + oneIf(r.Blank)
			if n.Distant = r.Fitness.Distant; n.Unfit != "" {
				problem("%s is unfit, so others do its work where they can: %s", n.Name, n.Unfit)
			}
			if r.Rival != "" {
				problem("%s is also called by %s, which is in another cluster and expects a member there", n.Name, r.Rival)
			}
			if behind := r.Unready - r.Arriving - len(r.GivenUp); behind > 0 {
				problem("%s has %d copies that are catching up", n.Name, behind)
			}
			if stuck := p.stuckOn(m); stuck > 0 {
				problem("%s is being drained, but no other disk has room for %d of its copies", n.Name, stuck)
			}
			if r.Health.DiskFull {
				problem("%s has a full disk", n.Name)
			}
		} else if err := p.errs[m.ID]; err != nil {
			n.Error = err.Error()
			if !m.Dead {
				problem("%s is down", n.Name)
			}
		}
		s.Nodes = append(s.Nodes, n)
	}
	slices.SortFunc(s.Nodes, func(a, b NodeStatus) int { return strings.Compare(a.Name, b.Name) })

	s.Balanced = len(s.Problems) == 0 && moving == 0 && unready == 0 && p.atRest()
	s.Problems = slices.Concat(s.Problems, p.detourProblems(), p.lossProblems())
	return s
}

// stuckOn counts the copies that a draining node could hand to others, if their disks had room.
func (p *picture) stuckOn(m member) (copies int) {
	pl := planner{picture: p}
	for slot, place := range p.Place[:p.Shards] {
		if !m.Draining || !slices.Contains(place, m.ID) {
			continue
		}
		takers := slices.DeleteFunc(slices.Clone(p.Nodes), func(to member) bool { return to.Draining || !p.up(to.ID) || slices.Contains(place, to.ID) })
		if len(takers) > 0 && !slices.ContainsFunc(takers, func(to member) bool { return pl.accepts(slot, to.ID, m.Leaving) }) {
			copies++
		}
	}
	return copies
}

// needing counts the groups that might stop if a node did. Drained nodes may be stopped together.
func (p *picture) needing(id NodeID) (groups int) {
	drained := func(id NodeID) bool { m := p.member(id); return m != nil && m.Draining }
	gone := func(other NodeID) bool { return other == id || drained(id) && drained(other) }
	for _, g := range p.groups {
		if g == nil { // Its voters are unknown: a node leaves the place when a move begins.
			groups++
			continue
		}
		if slices.Contains(g.Voters, id) {
			groups += oneIf(g.Changing || !p.goesOn(g, gone))
		} else { // It may carry a detour.
			groups += oneIf(!p.goesOn(g, gone) && p.goesOn(g, func(other NodeID) bool { return other != id && gone(other) }))
		}
	}
	return groups
}

// atRest reports whether the controller would have nothing to do once every replica had caught up.
func (p *picture) atRest() bool {
	hopeful := *p
	hopeful.groups = nil
	for _, g := range p.groups {
		caughtUp := *g
		caughtUp.CaughtUp = g.Live
		hopeful.groups = append(hopeful.groups, &caughtUp)
	}
	for id := range p.reports {
		if len(p.leftovers(id)) > 0 {
			return false
		}
	}
	going := slices.ContainsFunc(p.Nodes, func(m member) bool { return m.Leaving || m.Dead && m.Addr == "" })
	return !going && len(hopeful.planLeads(p.up)) == 0 && slices.EqualFunc(p.plan(), p.Place, slices.Equal)
}

func (p *picture) state(m member) string {
	switch r := p.reports[m.ID]; {
	case r == nil && m.Dead:
		return "dead"
	case r == nil:
		return "down"
	case r.Stopping:
		return "stopping"
	case m.Leaving:
		return "leaving"
	case m.Draining:
		return "draining"
	}
	return "up"
}

func (l *layout) names(ids ...NodeID) (names []string) {
	for _, id := range ids {
		if m := l.member(id); m != nil {
			names = append(names, m.name())
		} else {
			names = append(names, id.String())
		}
	}
	return names
}
