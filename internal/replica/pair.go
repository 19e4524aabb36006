package replica

import (
	"context"
	"errors"
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/atmirror/internal/replica/raftlog"
)

// A group of two voters that loses one for good has no quorum to remove it with. But every quorum held
// the other, which so has all that was committed, and without which nothing more can be. It may therefore
// act as if the lost voter had elected it and stored its entries, as long as that one never does the same.

var errNoSurvivor = errors.New("replica: this replica is not known to hold all that the group has committed")

// Heir is the node that is to get a lost voter's vote, and how far its replica has come, if it has one.
type Heir struct {
	Node, Term, Commit uint64
	Last               raftlog.Position
}

// Survive takes a lost partner's vote away, and gives it to heir. Nothing is served or confirmed until
// the heir has caught up. Without an heir, this node goes on alone. The caller guarantees that the lost
// node is never told to do the same with the data that it has now.
func (h *Host) Survive(ctx context.Context, group uint16, lost uint64, heir Heir) error {
	g, err := h.find(group)
	if err != nil {
		return err
	}
	return g.await(ctx, func() (bool, error) {
		switch g.advance(); {
		case g.applied.Index < g.hard.Commit && !g.hollow:
			return false, nil
		case !slices.Contains(g.members.partners(h.id), lost):
			return true, nil
		case g.leader != 0 || h.Live(lost) || !g.holdsAll(lost, heir):
			return false, errNoSurvivor
		}
		return false, g.goOnWithout(lost, heir)
	})
}

// partners lists the voters with each of which a node makes up the old voters, or the new.
func (m members) partners(node uint64) (others []uint64) {
	for _, voters := range [...][]uint64{m.Voters, m.Outgoing} {
		if i := slices.Index(voters, node); i >= 0 && len(voters) == 2 {
			others = append(others, voters[1-i])
		}
	}
	return others
}

// holdsAll reports whether no write can have been committed without this replica, which has a partner.
func (g *group) holdsAll(lost uint64, heir Heir) bool {
	self, m := g.host.id, g.members
	switch {
	case g.hollow || g.doubt.hearing || g.last.Before(g.doubt.floor) || g.latestMembers().Since > m.Since:
		return false
	case heir.Last.Term > g.hard.Term: // The partner has gone on with that heir.
		return false
	case m.joint() && slices.Contains(m.Voters, self) != slices.Contains(m.Outgoing, self):
		return g.holdsAllMidMove(lost, heir)
	case len(m.Outgoing) <= 2:
		return true
	}
	// A third voter is on its way out. It and the lost one may have committed more before they knew.
	return slices.Equal(m.allVoters(), union([]uint64{self, lost, heir.Node})) && !g.last.Before(heir.Last)
}

// holdsAllMidMove is for a replica that is in only the old voters, or only the new. The old commit by themselves until the entry
// that ends the change is proposed, and the new once both ends of the move have stored it. So that entry decides which end goes on.
func (g *group) holdsAllMidMove(lost uint64, heir Heir) bool {
	end, err := g.nextChange()
	if err != nil {
		return false
	}
	others := slices.DeleteFunc(g.members.allVoters(), func(node uint64) bool { return node == g.host.id || node == lost })
	isOtherEnd := slices.Equal(others, []uint64{heir.Node})
	if slices.Contains(g.members.Outgoing, g.host.id) {
		return end.Index == 0 || isOtherEnd && heir.Last.Before(end)
	}
	wentOn := heir.Last.Term > g.last.Term && heir.Commit > end.Index
	return end.Index != 0 && (len(others) == 0 || isOtherEnd && !heir.Last.Before(end) && !wentOn)
}

// nextChange finds the first change of members that is not known to be committed. Its index is 0 if there is none.
func (g *group) nextChange() (raftlog.Position, error) {
	if g.log.Write(g.hard); g.hard.Commit >= g.last.Index {
		return raftlog.Position{}, nil
	}
	tail, err := g.log.Entries(g.hard.Commit+1, g.last.Index+1, math.MaxUint64)
	if i := slices.IndexFunc(tail, changesMembers); i >= 0 {
		return positionOf(tail[i]), err
	}
	return raftlog.Position{}, err
}

// goOnWithout commits the log up to its next change of members, or else adds the changes that it needs and commits those.
func (g *group) goOnWithout(lost uint64, heir Heir) error {
	next, err := g.nextChange()
	if err != nil {
		return err
	}
	steps := g.members.replacing(g.host.id, lost, heir.Node, g.host.Live)
	if next.Index != 0 {
		if slices.Contains(g.members.Voters, g.host.id) {
			g.learnCommit(next)
			return nil
		}
		// That entry would leave it no member, so it takes its vote back in the same write. No other change can follow it yet.
		steps = steps[1:]
	}
	g.logger.Warn("the group's other voter is lost, so this replica goes on without it", "lost", lost, "heir", heir.Node)
	g.reload(func() {
		g.hard = raftlog.HardState{Term: max(g.hard.Term, heir.Term) + 1, Vote: g.host.id, Commit: g.last.Index}
		var entries []*pb.Entry
		for _, cc := range steps {
			kind, data, err := pb.MarshalConfChange(cc)
			must(err)
			g.hard.Commit++
			entries = append(entries, &pb.Entry{Term: new(g.hard.Term), Index: new(g.hard.Commit), Type: &kind, Data: data})
		}
		g.log.Write(g.hard, entries...)
	})
	g.publishHardState()
	return nil
}

// replacing lists the changes that take a voter out, keep self, and put in heir unless that is 0. An empty one ends a joint change.
func (m members) replacing(self, lost, heir uint64, live func(uint64) bool) (steps []*pb.ConfChangeV2) {
	if m.joint() {
		steps = append(steps, new(pb.ConfChangeV2))
	}
	stays := slices.Contains(m.Voters, self)
	if stays && !slices.Contains(m.Voters, lost) {
		return steps
	}
	cc := &pb.ConfChangeV2{Transition: pb.ConfChangeTransitionJointImplicit.Enum()}
	for _, node := range m.Voters {
		// One that was just getting its vote may be lost too, and a restarted heir would wait for it.
		if node == lost || node != heir && !live(node) {
			cc.Changes = append(cc.Changes, change(pb.ConfChangeRemoveNode, node))
		}
	}
	if !stays {
		cc.Changes = append(cc.Changes, change(pb.ConfChangeAddNode, self))
	}
	if heir != 0 {
		cc.Changes = append(cc.Changes, change(pb.ConfChangeAddNode, heir))
	}
	return append(steps, cc, new(pb.ConfChangeV2))
}
