package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/atmirror/internal/replica/raftlog"
)

// If a disk that was trusted is old after all, its group goes on without writes that a silent voter has applied. Raft
// would take that voter's log for a part of the leader's, and give it the rest of another history. So the group skips
// the terms that the voter may know, which makes the two histories differ, and a replica that sees them differ stops.

// TrustedTerms is more terms than a group gets through between a copy of a disk and its return.
const TrustedTerms = 1 << 20

// termsToSkip is for the end of a hearing.
func (g *group) termsToSkip() uint64 {
	unheard := func(node uint64) bool { return node != g.host.id && g.excused(node) && !g.heard(node) }
	if g.vouchedFor() || !slices.ContainsFunc(g.latestMembers().allVoters(), unheard) {
		return 0
	}
	return TrustedTerms
}

// contradicts reports whether a leader's append, snapshot or read index has another entry where this replica has applied one.
func (g *group) contradicts(m *pb.Message) bool {
	if m.GetIndex() > g.applied.Index || g.hollow || m.GetTerm() < g.hard.Term {
		return false
	}
	differs := func(p raftlog.Position) bool { return p.Index <= g.applied.Index && p.Term > g.applied.Term }
	if m.GetType() == pb.MsgReadIndexResp { // It is of the leader's term. An idle group sends nothing else that would show it.
		return differs(raftlog.Position{Term: m.GetTerm(), Index: m.GetIndex()})
	}
	return differs(raftlog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}) ||
		slices.ContainsFunc(m.Entries, func(e *pb.Entry) bool { return differs(raftlog.Position{Term: e.GetTerm(), Index: e.GetIndex()}) })
}

func (g *group) standAside() {
	g.logger.Error("this replica has writes that the others have gone on without, and takes no further part")
	g.reload(func() {}) // After a pause it may still lead.
	g.doubt.givenUp, g.doubt.over, g.rounds = true, false, rounds{}
	g.publish()
}
