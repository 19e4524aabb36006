package replica

import pb "go.etcd.io/raft/v3/raftpb"

// Raft tells a follower of each commit by an append with no entries, and has that acknowledged like any other.
// That is a quarter of all messages, and repeats what the follower has said. So it goes unanswered. A leader that
// has missed the first answer asks again after the next heartbeat, with the same commit index, and is answered then.

// notices is a follower's state for that.
type notices struct {
	acked      struct{ term, index uint64 } // the last acknowledgement that was sent
	unanswered int                          // repeats of it that are not to be sent
}

// noteAppend comes before Raft sees m.
func (g *group) noteAppend(m *pb.Message) {
	n := &g.notices
	if len(m.Entries) == 0 && m.GetCommit() > g.hard.Commit && m.GetTerm() == n.acked.term && m.GetIndex() == n.acked.index {
		n.unanswered++
	}
}

// wanted reports whether to send an acknowledgement.
func (n *notices) wanted(ack *pb.Message) bool {
	if n.unanswered > 0 && ack.GetTerm() == n.acked.term && ack.GetIndex() == n.acked.index {
		n.unanswered--
		return false
	}
	n.acked.term, n.acked.index, n.unanswered = ack.GetTerm(), ack.GetIndex(), 0
	return true
}
