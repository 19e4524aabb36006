package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/atmirror/internal/replica/raftlog"
)

// A leader tells its followers of each commit with an empty append. Their answers would repeat the last, and
// be a quarter of a busy group's messages. If that last one was lost, the next heartbeat brings another
// empty append. That has no new commit, and so is answered.

func (g *group) noteCommitNotice(m *pb.Message) {
	if len(m.Entries) == 0 && m.GetCommit() == m.GetIndex() && m.GetCommit() > g.hard.Commit {
		g.committedTo = raftlog.Position{Term: m.GetTerm(), Index: m.GetIndex()}
	}
}

// needless reports whether an acknowledgement answers such a notice, and has been sent before.
func (g *group) needless(ack *pb.Message) bool {
	p := raftlog.Position{Term: ack.GetTerm(), Index: ack.GetIndex()}
	if p != g.committedTo || p != g.doubt.acked {
		return false
	}
	g.committedTo = raftlog.Position{}
	return true
}
