package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/tracker"
)

// How far behind a follower may be, in entries. A busy group makes about 200 a second.
const (
	caughtUpEntries = 200
	strainedEntries = 1000
)

// Status describes the local replica of a group, and reports whether there is one.
func (h *Host) Status(group uint16) (Status, bool) {
	g := h.group(group)
	if g == nil {
		return Status{}, false
	}
	s := g.status.Load().Status
	s.Leading = h.Lead(group) != nil
	s.Voters, s.Learners, s.WaitingFor, s.Peers = slices.Clone(s.Voters), slices.Clone(s.Learners), slices.Clone(s.WaitingFor), slices.Clone(s.Peers)
	return s, true
}

// Statuses describes every local replica, in group order.
func (h *Host) Statuses() (all []Status) {
	for _, g := range h.allGroups() {
		if s, ok := h.Status(g.id); ok {
			all = append(all, s)
		}
	}
	return all
}

// Ready reports whether View would answer. It is cheap.
func (h *Host) Ready(group uint16) bool {
	g := h.group(group)
	return g != nil && g.status.Load().Ready
}

// Leader returns the group's leader as the local replica knows it, or 0. It is cheap.
func (h *Host) Leader(group uint16) uint64 {
	if g := h.group(group); g != nil {
		return g.status.Load().Leader
	}
	return 0
}

type published struct {
	Status
	members     members
	appliedTerm uint64
}

// publish lets other goroutines see the group's state. Indexes are up to a tick old.
func (g *group) publish() {
	s := &Status{
		Group: g.id, Leader: g.leader, Term: g.hard.Term, Commit: g.hard.Commit, Applied: g.applied.Index, Last: g.last,
		Voters: g.members.allVoters(), Learners: g.members.Learners, Changing: g.members.joint(), Partners: g.members.partners(g.host.id),
		Ready: g.ready, Trusted: g.doubt.over, GivenUp: g.doubt.givenUp, Installing: g.hollow, Declining: g.host.now() < g.declinesUntil,
	}
	if s.Blank = g.blank(); !g.doubt.over && !g.doubt.givenUp && g.leader == 0 && g.host.started.Load() {
		s.WaitingFor, s.Forgotten = g.awaited()
	}
	if g.leading() {
		for node, pr := range g.followers() {
			s.Peers = append(s.Peers, Progress{Node: node, Match: pr.Match, Learner: pr.IsLearner, Live: g.host.Live(node), Whole: g.whole(node), CaughtUp: g.caughtUp(node, pr)})
		}
		slices.SortFunc(s.Peers, func(a, b Progress) int { return cmp.Compare(a.Node, b.Node) })
	}
	g.status.Store(&published{*s, g.members, g.applied.Term})
	g.stale = false
}

func (g *group) whole(node uint64) bool { return g.host.Live(node) && g.appliedBy[node] > 0 }

func (g *group) caughtUp(node uint64, pr tracker.Progress) bool {
	return g.host.Live(node) && pr.State == tracker.StateReplicate && pr.Match+caughtUpEntries >= g.hard.Commit
}

// Strain is that of Health. It takes no lock.
func (h *Host) Strain() string {
	if last := h.gauges.health.Load(); last != nil {
		return last.Strain
	}
	return ""
}
