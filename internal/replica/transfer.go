package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

func (g *group) transferring() bool { return g.node.BasicStatus().LeadTransferee != 0 }

// hasMembers reports whether a follower has applied every change of members, and none is to come. Until then Raft
// has it ignore an offer of the lead, and the leader would hold its proposals for quorumTicks.
func (g *group) hasMembers(node uint64) bool {
	return !g.members.joint() && g.appliedBy[node] >= max(g.changingAt, g.members.Since)
}

func (g *group) ableToLead(node uint64) bool {
	pr, ok := g.followers()[node]
	return ok && !pr.IsLearner && g.caughtUp(node, pr) && g.hasMembers(node) && g.fit(g.host.peer(node).flags.Load())
}

// successor picks a voter that could lead at once, or returns 0.
func (g *group) successor() uint64 {
	able := slices.DeleteFunc(slices.Clone(g.members.Voters), func(node uint64) bool { return !g.ableToLead(node) })
	if len(able) == 0 {
		return 0
	}
	return able[int(g.id)%len(able)]
}

// Transfer hands the lead to another voter, or to the best one if to is 0, and returns once another
// node leads. Proposals wait meanwhile. It fails within two seconds if the voter does not take over.
func (h *Host) Transfer(ctx context.Context, group uint16, to uint64) error {
	g, err := h.find(group)
	if err != nil {
		return err
	}
	asked, deadline := false, h.now()+silentTicks
	return g.await(ctx, func() (bool, error) {
		switch {
		case asked && g.leader != 0 && g.leader != h.id:
			return true, nil
		case asked && h.now() > deadline:
			return false, fmt.Errorf("replica: node %d did not take over the lead of group %d", to, group)
		case asked:
			return false, nil
		case !g.leading():
			return false, ErrNotLeader
		case to == h.id:
			return true, nil
		}
		// Handing the lead to a voter that is behind would hold up proposals while it catches up.
		if next := cmp.Or(to, g.successor()); g.ableToLead(next) {
			asked, to, deadline = true, next, h.now()+quorumTicks+staggerTicks
			g.node.TransferLeader(to)
		} else if h.now() > deadline || !slices.ContainsFunc(g.members.Voters, func(node uint64) bool {
			return node != h.id && (to == 0 || node == to) && h.Live(node) && g.fit(h.peer(node).flags.Load())
		}) {
			return false, errors.New("replica: no such voter is up, caught up and able to lead")
		}
		g.touch()
		return false, nil
	})
}

// GiveUp has the follower with the longest log call an election, if it can win one without this leader.
// It is for a leader whose links are too slow for anyone to catch up. What has not left it is dropped, as after a crash.
func (h *Host) GiveUp(group uint16) {
	g := h.group(group)
	if g == nil {
		return
	}
	g.call(func() {
		other := func(node uint64) bool { return node != h.id && h.Live(node) }
		if g.advance(); !g.leading() || !g.members.quorum(other) {
			return
		}
		followers := g.followers()
		voters := slices.DeleteFunc(slices.Clone(g.members.Voters), func(node uint64) bool { return !other(node) })
		best := slices.MaxFunc(voters, func(a, b uint64) int { return cmp.Compare(followers[a].Match, followers[b].Match) })
		if g.fit(h.peer(best).flags.Load()) {
			g.send(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), To: &best, Term: new(g.hard.Term)})
		}
	})
}
