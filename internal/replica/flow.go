package replica

import (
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
	case g.full(g.host.peer(m.GetTo()).flags.Load()):
		// It would refuse writes. An empty probe would succeed, and let them flow.
		if i := slices.IndexFunc(m.Entries, isProposal); i >= 0 {
			m.Entries = m.Entries[:i]
		}
		return len(m.Entries) > 0
	case g.probing(m.GetTo()):
		m.Entries = nil
	}
	return true
}
