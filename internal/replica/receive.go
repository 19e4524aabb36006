package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/atmirror/internal/replica/raftlog"
)

// logBacklogBytes is how much may wait for the log before entries from leaders are dropped.
const logBacklogBytes = 512 << 20

// receive checks a peer's message against all that Raft does not know, and then steps it.
func (g *group) receive(m *pb.Message) {
	kind := m.GetType()
	if kind != pb.MsgApp && kind != pb.MsgAppResp {
		g.advance() // The checks below read the term and the log's end as they are now.
	}
	switch {
	case g.doubt.givenUp:
		return
	case (kind == pb.MsgApp || kind == pb.MsgSnap || kind == pb.MsgReadIndexResp) && g.contradicts(m):
		g.standAside()
		return
	case kind == msgAsk:
		if m.GetFrom() == g.arrivals.from { // What it sent before it restarted must not follow the answer.
			g.dropArrivals()
		}
		g.answer(m)
		return
	case kind == msgTell:
		g.told(m)
		return
	case g.doubt.hearing:
		g.meet(m.GetFrom())
		return
	}
	switch kind {
	case pb.MsgApp:
		if g.heardLeader(m); g.takes(m) {
			g.noteCommitNotice(m)
			g.receiveAppend(m)
		}
		return
	case msgBodies:
		g.announced(m)
		return
	case msgHasBodies:
		g.heardOfBodies(m)
		return
	case pb.MsgHeartbeat:
		g.heardLeader(m)
		g.checkHeartbeat(m)
	case pb.MsgSnap:
		g.heardLeader(m)
		g.offered(m)
		return
	case pb.MsgVote, pb.MsgPreVote:
		if !g.doubt.mayVoteFor(m) || len(g.donors()) > 0 {
			if kind == pb.MsgPreVote && m.GetTerm() <= g.hard.Term {
				// The only log that can lead may have missed this term, and would ask for it for ever.
				g.send(&pb.Message{Type: pb.MsgPreVoteResp.Enum(), To: m.From, Term: new(g.hard.Term), Reject: new(true)})
			}
			return
		}
		if m.GetFrom() == g.leader || g.leaderRefuses() {
			g.forgetLeader() // It has stepped down, or ended.
		} else if kind == pb.MsgPreVote {
			g.earlyPreVote = m
		}
	case pb.MsgTimeoutNow:
		if !g.mayLead() {
			return
		}
		if g.host.flags.Load()&flagUnfit != 0 {
			g.lastResort = m.GetTerm() + 1
		}
	case pb.MsgReadIndex:
		// A sole voter answers at once, even with the commit index that it restarted with.
		if !g.established() {
			return
		}
	case msgForgot:
		if g.leading() && m.GetTerm() == g.hard.Term {
			g.logger.Warn("a replica has lost entries that it acknowledged; its disk may be an old copy", "node", m.GetFrom())
			g.reelect()
		}
		return
	case pb.MsgAppResp:
		// A replica that was forked answers with its own commit index. Raft would panic when it looks for that entry.
		if m.GetTerm() == g.hard.Term && m.GetIndex() > g.last.Index {
			return
		}
		g.touch()
	case pb.MsgVoteResp:
		// With five voters, a run may be shut out by others while its vote for this candidate stands.
		if g.pinsAtStart != g.host.roster.current.Load() && len(g.members.allVoters()) > 3 {
			return
		}
	case pb.MsgHeartbeatResp:
		g.appliedBy[m.GetFrom()] = m.GetCommit()
		if g.established() || !g.learnCommit(raftlog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}) {
			g.stepHeartbeatResp(m)
		}
		return
	case pb.MsgPreVoteResp, pb.MsgReadIndexResp:
	default:
		return
	}
	g.step(m)
}

// takes reports whether the replica can store an append now. The leader sends again what is dropped.
func (g *group) takes(m *pb.Message) bool {
	if g.hollow || g.host.log.Backlog() > logBacklogBytes {
		return false
	}
	if g.brimming(g.host.flags.Load()) { // Short of that, the leader decides (flow.go).
		// Elections and changes of members go on, so that reads work and a full node can be relieved.
		for _, e := range m.Entries {
			if isProposal(e) {
				return false
			}
		}
	}
	return true
}

func (g *group) diskFull() bool { return g.full(g.host.flags.Load()) }

// full reports whether a node with these flags takes none of the group's writes.
func (g *group) full(flags uint64) bool { return g.id != MetaGroup && flags&flagFull != 0 }

// brimming is full, for a node that cannot even help to commit the writes that are under way.
func (g *group) brimming(flags uint64) bool { return g.id != MetaGroup && flags&flagBrim != 0 }

// offered handles a leader's notice that its log starts after the entry that m names.
func (g *group) offered(m *pb.Message) {
	// Waiting for the disk below would keep the replica from answering those that restart.
	if g.hollow || m.GetTerm() < g.hard.Term || g.host.flags.Load()&flagBrim != 0 {
		return
	}
	if m.GetIndex() > g.hard.Commit && !g.holds(raftlog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}) {
		g.logger.Debug("too far behind the leader's log: fetching a snapshot", "last", g.last.Index, "needed", m.GetIndex())
		g.hollowOut()
		m.Type = pb.MsgHeartbeat.Enum()
	} else {
		m.Type = pb.MsgApp.Enum() // With no entries: acknowledging it tells the leader where to go on.
	}
	g.step(m)
}

// holds reports whether the log has an entry, once all that Raft has accepted is written.
func (g *group) holds(p raftlog.Position) bool {
	if g.writing > 0 {
		g.log.Write(g.hard)
	}
	return g.log.Has(p)
}
