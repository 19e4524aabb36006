package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

var errOwnVote = errors.New("replica: the leader cannot give up its own vote; transfer the lead first")

func change(kind pb.ConfChangeType, node uint64) *pb.ConfChangeSingle {
	return &pb.ConfChangeSingle{Type: &kind, NodeId: &node}
}

// AddLearner adds a replica that does not vote. Like every change of members, it runs on the leader
// (else ErrNotLeader), returns once the change is applied there, and does nothing if it already holds.
func (h *Host) AddLearner(ctx context.Context, group uint16, node uint64) error {
	if node == 0 {
		return errors.New("replica: 0 is not a node")
	}
	return h.reconfigure(ctx, group, func(m members) ([]*pb.ConfChangeSingle, error) {
		if m.has(node) {
			return nil, nil
		}
		return []*pb.ConfChangeSingle{change(pb.ConfChangeAddLearnerNode, node)}, nil
	})
}

// Promote waits until a learner has caught up and makes it a voter. If replace is not 0, that node
// is removed in the same step. One more beside an even number of voters makes no quorum larger,
// so then it is enough that the learner is whole.
func (h *Host) Promote(ctx context.Context, group uint16, node, replace uint64) error {
	return h.reconfigure(ctx, group, func(m members) (changes []*pb.ConfChangeSingle, err error) {
		if !m.has(node) || node == replace {
			return nil, fmt.Errorf("replica: node %d is not a learner of group %d", node, group)
		}
		if slices.Contains(m.Learners, node) {
			changes = append(changes, change(pb.ConfChangeAddNode, node))
		}
		if m.has(replace) {
			changes = append(changes, change(pb.ConfChangeRemoveNode, replace))
		}
		return changes, nil
	})
}

// Demote makes a voter a learner. The leader cannot demote or remove itself: Transfer first.
func (h *Host) Demote(ctx context.Context, group uint16, node uint64) error {
	return h.reconfigure(ctx, group, func(m members) ([]*pb.ConfChangeSingle, error) {
		if !slices.Contains(m.Voters, node) {
			return nil, nil
		}
		return []*pb.ConfChangeSingle{change(pb.ConfChangeAddLearnerNode, node)}, nil
	})
}

// Remove takes a voter or a learner out of the group.
func (h *Host) Remove(ctx context.Context, group uint16, node uint64) error {
	return h.reconfigure(ctx, group, func(m members) ([]*pb.ConfChangeSingle, error) {
		if !m.has(node) {
			return nil, nil
		}
		return []*pb.ConfChangeSingle{change(pb.ConfChangeRemoveNode, node)}, nil
	})
}

func (m members) has(node uint64) bool {
	return slices.Contains(m.Voters, node) || slices.Contains(m.Learners, node)
}

// reconfigure proposes what plan asks for, until it asks for nothing.
func (h *Host) reconfigure(ctx context.Context, group uint16, plan func(members) ([]*pb.ConfChangeSingle, error)) error {
	g, err := h.find(group)
	if err != nil {
		return err
	}
	return g.await(ctx, func() (bool, error) {
		if g.advance(); !g.leading() {
			return false, ErrNotLeader
		}
		// A change is checked against the members that it will apply to, so one goes at a time.
		if !g.established() || g.members.joint() || g.applied.Index < max(g.changingAt, g.members.Since) || g.transferring() {
			return false, nil
		}
		changes, err := plan(g.members)
		if err != nil || len(changes) == 0 {
			return true, err
		}
		return false, g.proposeChanges(changes)
	})
}

// proposeChanges does nothing while a node to be promoted is still catching up.
func (g *group) proposeChanges(changes []*pb.ConfChangeSingle) error {
	voters := slices.Clone(g.members.Voters)
	for _, c := range changes {
		node := c.GetNodeId()
		switch {
		case node == g.host.id:
			return errOwnVote
		case c.GetType() != pb.ConfChangeAddNode:
			voters = slices.DeleteFunc(voters, func(v uint64) bool { return v == node })
		case !g.caughtUp(node, g.followers()[node]) && (len(changes) > 1 || len(voters)%2 == 1 || !g.whole(node)):
			return nil
		default:
			voters = append(voters, node)
		}
	}
	cc := &pb.ConfChangeV2{Changes: changes}
	if !slices.Equal(voters, g.members.Voters) {
		if !(members{Voters: voters}).quorum(g.host.Live) {
			return fmt.Errorf("replica: most of group %d's voters would be out of reach after the change", g.id)
		}
		cc.Transition = pb.ConfChangeTransitionJointImplicit.Enum()
	}
	if err := g.node.ProposeConfChange(cc); err != nil {
		return fmt.Errorf("%w: %w", ErrNotLeader, err)
	}
	g.advance()
	g.changingAt = g.last.Index
	return nil
}
