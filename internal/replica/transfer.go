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
	return ok && !pr.IsLearner && g.caughtUp(node, pr) && g.hasMembers(node) && g.willing(g.host.peer(node).flags.Load())
}

// fitPeer reports whether a node is another, and one that should lead.
func (g *group) fitPeer(node uint64) bool {
	if node == g.host.id {
		return false
	}
	flags := g.host.peer(node).flags.Load()
	return g.host.Live(node) && g.willing(flags) && flags&flagUnfit == 0
}

// successor picks a voter that could lead at once, and a fit one if it can, or returns 0.
func (g *group) successor() uint64 {
	fit := func(node uint64) bool { return g.ableToLead(node) && g.fitPeer(node) }
	return cmp.Or(g.pick(g.members.Voters, fit), g.pick(g.members.Voters, g.ableToLead))
}

// pick returns one of the nodes that pass a test, or 0. Groups pick differently, so that a node's leads spread.
// So does each decline, or two damaged replicas would pass a lead between them for ever.
func (g *group) pick(nodes []uint64, passes func(uint64) bool) uint64 {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node uint64) bool { return !passes(node) })
	if len(nodes) == 0 {
		return 0
	}
	return nodes[(int(g.id)+g.declines)%len(nodes)]
}

// Transfer hands the lead to another voter, and returns once another node leads. Proposals wait meanwhile. It fails within
// two seconds if the voter does not take over. If to is 0, any is better than this replica, which is then Declining for a while.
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
			if to == 0 {
				g.declinesUntil = h.now() + declineTicks
				g.declines++
			}
			asked, to, deadline = true, next, h.now()+quorumTicks+staggerTicks
			g.node.TransferLeader(to)
		} else if h.now() > deadline || !slices.ContainsFunc(g.members.Voters, func(node uint64) bool {
			return node != h.id && (to == 0 || node == to) && h.Live(node) && g.willing(h.peer(node).flags.Load())
		}) {
			return false, errors.New("replica: no such voter is up, caught up and able to lead")
		}
		g.touch()
		return false, nil
	})
}

// shedLead passes on a lead that another voter should have, and reports whether it is at that.
func (g *group) shedLead(now int64) bool {
	flags := g.host.flags.Load()
	// A stall counts only as a flaw, since the other disks may be no faster.
	unwilling := !g.willing(flags &^ flagStalled)
	unfit := flags&flagUnfit != 0 && g.lastResort != g.hard.Term && slices.ContainsFunc(g.members.Voters, g.fitPeer)
	if !unwilling && !unfit {
		g.giveUpAt = 0
		return false
	}
	if to := g.successor(); to != 0 && !g.transferring() && (unwilling || g.fitPeer(to)) {
		g.node.TransferLeader(to)
	}
	if unfit && now >= g.giveUpAt {
		if g.giveUpAt != 0 {
			g.giveUp()
		}
		g.giveUpAt = now + retryTicks
	}
	return unfit
}

// giveUp has the follower with the longest log call an election, if it is fit and can win one without this leader.
// It is for a leader whose links are too slow for anyone to catch up. What has not left it is dropped, as after a crash.
func (g *group) giveUp() {
	other := func(node uint64) bool { return node != g.host.id && g.whole(node) }
	if !g.members.quorum(other) {
		return
	}
	followers := g.followers()
	voters := slices.DeleteFunc(slices.Clone(g.members.Voters), func(node uint64) bool { return !other(node) })
	longest := slices.MaxFunc(voters, func(a, b uint64) int { return cmp.Compare(followers[a].Match, followers[b].Match) })
	to := g.pick(voters, func(node uint64) bool { return followers[node].Match == followers[longest].Match && g.fitPeer(node) })
	if to != 0 {
		g.send(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), To: &to, Term: new(g.hard.Term)})
	}
}
