package replica

import (
	"context"
	"errors"
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/atmirror/internal/replica/raftlog"
)

// A group of two voters that loses one for good has no quorum to remove it with. But every quorum held
// the other, which so has all that was committed, and without which nothing more can be. It may therefore
// act as if the lost voter had elected it and stored its entries, as long as that one never does the same.

var errNoSurvivor = errors.New("replica: this replica is not known to hold all that the group has committed")

// Survive makes this node the only voter of a group whose one other voter is lost. The caller
// guarantees that the lost node is never told to do the same with the data that it has now.
func (h *Host) Survive(ctx context.Context, group uint16, lost uint64) error {
	g, err := h.find(group)
	if err != nil {
		return err
	}
	return g.await(ctx, func() (bool, error) {
		switch g.advance(); {
		case g.applied.Index < g.hard.Commit && !g.hollow:
			return false, nil
		case h.soleVoter(g.members.allVoters()):
			return true, nil
		case g.leader != 0 || h.Live(lost) || !g.inEveryQuorumWith(lost):
			return false, errNoSurvivor
		}
		var cc pb.ConfChangeV2 // An empty one ends a joint change.
		if !g.members.joint() {
			cc.Changes = append(cc.Changes, change(pb.ConfChangeRemoveNode, lost))
		}
		kind, data, err := pb.MarshalConfChange(&cc)
		if err != nil {
			return false, err
		}
		if g.hard.Commit < g.last.Index { // What is in the log comes first, as it may change the members too.
			kind, data = pb.EntryNormal, nil
		}
		g.logger.Warn("the group's other voter is lost, so this replica goes on alone", "lost", lost)
		g.reload(func() {
			next := raftlog.Position{Term: g.hard.Term + 1, Index: g.last.Index + 1}
			g.hard = raftlog.HardState{Term: next.Term, Vote: h.id, Commit: next.Index}
			g.log.Write(g.hard, &pb.Entry{Term: &next.Term, Index: &next.Index, Type: &kind, Data: data})
		})
		g.publishHardState()
		return false, nil
	})
}

// inEveryQuorumWith reports whether nothing can have been committed without this replica, and no third node has a say.
func (g *group) inEveryQuorumWith(other uint64) bool {
	self := g.host.id
	if g.hollow || g.doubt.hearing || g.last.Before(g.doubt.floor) || g.latestMembers().Since > g.members.Since ||
		!slices.Equal(g.members.allVoters(), union([]uint64{self, other})) || !slices.Contains(g.members.Voters, self) {
		return false
	}
	// An only voter commits by itself until it has applied the change that adds this one.
	if g.members.joint() && !slices.Contains(g.members.Outgoing, self) {
		return false
	}
	if g.log.Write(g.hard); g.hard.Commit == g.last.Index {
		return true
	}
	// The other may have committed any change of members that this log holds.
	entries, err := g.log.Entries(g.hard.Commit+1, g.last.Index+1, math.MaxUint64)
	return err == nil && !slices.ContainsFunc(entries, func(e *pb.Entry) bool {
		var cc pb.ConfChangeV2
		return e.GetType() == pb.EntryConfChangeV2 && (proto.Unmarshal(e.Data, &cc) != nil ||
			slices.ContainsFunc(cc.Changes, func(c *pb.ConfChangeSingle) bool { return c.GetNodeId() == self || c.GetType() == pb.ConfChangeAddNode }))
	})
}
