package replica

import (
	"cmp"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A snapshot is of use only if the log after it is still there when it has arrived, which can be an hour
// later and under another leader. So its receiver keeps telling every voter which entries it needs.

// need is what a replica that is being rebuilt asks its voters to keep.
type need struct {
	after  uint64 // the entry at which its snapshot was taken
	voters []uint64
}

// needer is a replica on another node that has said so.
type needer struct {
	group uint16
	node  uint64
}

// pin keeps the entries after one, unless it expires first.
type pin struct {
	after     uint64
	expiresAt int64
}

// tellNeeds renews this node's pins on the others, and lifts those of replicas that have caught up.
// A full disk lifts them too: it could last for ever.
func (h *Host) tellNeeds() {
	for _, g := range h.allGroups() {
		n := g.need.Load()
		if n == nil {
			continue
		}
		status := g.status.Load()
		after := n.after
		if status.Ready || g.diskFull() {
			after = 0
			g.need.CompareAndSwap(n, nil)
		} else if !status.Installing {
			after = max(after, status.Applied)
		}
		for _, voter := range n.voters {
			if voter != h.id {
				h.send(g.id, &pb.Message{Type: msgNeed.Enum(), To: &voter, Index: &after})
			}
		}
	}
}

func (s *snapshots) noteNeed(of needer, after uint64, now int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if after == 0 {
		delete(s.needs, of)
	} else {
		s.needs[of] = pin{after, now + sessionTicks}
	}
}

// pins returns, for each group, the earliest entry from which a snapshot's receiver has to go on.
func (s *snapshots) pins() map[uint16]uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	pins := map[uint16]uint64{}
	keep := func(group uint16, after uint64) { pins[group] = min(cmp.Or(pins[group], after), after) }
	for of, p := range s.needs {
		keep(of.group, p.after)
	}
	for _, session := range s.sessions {
		keep(session.group, session.state.Index)
	}
	return pins
}
