package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Flow control, for each group.
const (
	appendBytes   = 1 << 20 // in one message
	inflightBytes = 4 << 20 // sent to a follower and unacknowledged
	inflightCount = 512
	applyingBytes = 8 << 20 // handed to the applier and unapplied
)

// Those limits hold only once the leader knows where a follower's log ends. Until then Raft probes,
// with a full message for every heartbeat that is answered. Heartbeats have a lane of their own, so on
// a slow link the copies would queue faster than they leave, in front of every other group's entries.
// So a probe goes without its entries.

func (g *group) probing(follower uint64) (probing bool) {
	g.node.WithProgress(func(node uint64, _ raft.ProgressType, pr tracker.Progress) {
		probing = probing || node == follower && pr.State == tracker.StateProbe
	})
	return probing
}

// stepHeartbeatResp keeps Raft from reading more than one entry for the probe that it may send.
func (g *group) stepHeartbeatResp(m *pb.Message) {
	g.skimming = g.probing(m.GetFrom())
	g.step(m)
	g.skimming = false
}

func (s storage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if s.g.skimming {
		maxSize = 0
	}
	return s.Group.Entries(lo, hi, maxSize)
}

// lighten takes from an append what its follower has no use for yet, and reports whether to send the rest.
func (g *group) lighten(m *pb.Message) (send bool) {
	switch {
	case len(m.Entries) == 0:
	case g.full(g.host.peer(m.GetTo()).flags.Load()) && !g.needsReserveOf(m.GetTo()):
		// It gets no writes. An empty probe would succeed, and let them flow.
		if i := slices.IndexFunc(m.Entries, isProposal); i >= 0 {
			m.Entries = m.Entries[:i]
		}
		return len(m.Entries) > 0
	case g.probing(m.GetTo()):
		m.Entries = nil
	}
	return true
}

// A change of members is the cure for full disks, and commits only after the writes before it in the log.
// So while the voters with room are no quorum, the leader adds no writes, and sends those that it has
// to as few full voters as a quorum takes.

// hasRoom reports whether a voter stores what this leader appends.
func (g *group) hasRoom(node uint64) bool {
	return node == g.host.id || g.host.Live(node) && !g.full(g.host.peer(node).flags.Load())
}

func (g *group) shortOfRoom() bool {
	full := func(node uint64) bool { return node != g.host.id && g.full(g.host.peer(node).flags.Load()) }
	return (slices.ContainsFunc(g.members.Voters, full) || slices.ContainsFunc(g.members.Outgoing, full)) && !g.members.quorum(g.hasRoom)
}

// needsReserveOf reports whether a full node is one of those. The least behind are chosen.
func (g *group) needsReserveOf(node uint64) bool {
	if g.members.quorum(g.hasRoom) {
		return false
	}
	followers := g.followers()
	able := slices.DeleteFunc(g.members.allVoters(), func(voter uint64) bool {
		return g.hasRoom(voter) || !g.host.Live(voter) || g.brimming(g.host.peer(voter).flags.Load())
	})
	slices.SortStableFunc(able, func(a, b uint64) int { return cmp.Compare(mayHave(followers[b]), mayHave(followers[a])) })
	i := slices.Index(able, node)
	return i >= 0 && !g.members.quorum(func(voter uint64) bool { return g.hasRoom(voter) || slices.Contains(able[:i], voter) })
}

// mayHave is how far a follower's log agrees with the leader's, at best. A new leader has no match for any.
func mayHave(pr tracker.Progress) uint64 {
	if pr.State == tracker.StateProbe {
		return max(pr.Next, 1) - 1
	}
	return pr.Match
}
