package replica

import (
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Each run introduces itself to its peers, and its seal names those that have answered and are in reach. A sealed start
// claims to continue that run, and takes no part until most of the named peers have vouched that they have met no other
// since. So a seal works only once, even if it is copied. One of them must have stayed up, and so rests on no seal itself.
//
// A claim that fails costs the run its rank. It then hears every voter, like a start without a seal.

// meeting is what a node remembers of a peer's last run.
type meeting struct {
	Run Incarnation
	// Follows is set if the run continued the one met before it, and Forks if that one was a rival.
	Follows, Forks bool
}

// verdict answers an introduction.
type verdict struct {
	meeting
	OnClaim bool // the introduction had one
	Stayed  bool // this process has met the run that took part
}

type vouching struct {
	met      map[uint64]bool // the nodes whose runs this process has met while they took part
	verdicts map[uint64]verdict
	answered map[uint64]uint64 // the boot of each peer that has had this run's present introduction
	vouched  bool
	// needlessAt is the tick at which a replica first had heard enough to do without the claim, or 0.
	needlessAt int64
}

func (s *seal) claims() bool { return len(s.Past) > 0 }

// dropClaim goes with a new rank.
func (s *seal) dropClaim() {
	s.Past, s.Named, s.verdicts, s.answered = nil, nil, nil, nil
	for group, heard := range s.Groups {
		heard.Stale = true
		s.Groups[group] = heard
	}
}

// claim reports whether the run's claim is still open, and whether it was granted.
func (h *Host) claim() (open, granted bool) {
	h.seal.mu.Lock()
	defer h.seal.mu.Unlock()
	return h.seal.claims(), h.seal.vouched
}

// noteClaimNeedless gives the claim a moment more, since other replicas may need it.
func (h *Host) noteClaimNeedless() {
	h.seal.mu.Lock()
	defer h.seal.mu.Unlock()
	if h.seal.needlessAt == 0 {
		h.seal.needlessAt = h.now() + 1
	}
}

// introduce runs at every tick.
func (h *Host) introduce() {
	s := &h.seal
	var live []uint64
	h.eachPeer(func(p *peer) {
		if p.live() {
			live = append(live, p.id)
		}
	})
	slices.Sort(live)
	on := h.cfg.Sealing != nil && h.cfg.Sealing()

	s.mu.Lock()
	if on && !s.writes {
		s.writes = true
		h.saveSeal()
	}
	if !s.writes {
		s.mu.Unlock()
		return
	}
	peers, past := live, s.Past
	giveUp := s.claims() && s.needlessAt != 0 && h.now()-s.needlessAt >= silentTicks
	if s.claims() {
		peers = union(live, s.Named)
	} else if named := slices.DeleteFunc(slices.Clone(live), func(node uint64) bool { return s.verdicts[node].Run.Boot == 0 }); len(named) > 0 && !slices.Equal(named, s.Named) {
		s.Named = named
		h.saveSeal()
	}
	peers = slices.DeleteFunc(peers, func(node uint64) bool { return s.answered[node] != 0 && s.answered[node] == h.Incarnation(node).Boot })
	s.mu.Unlock()

	for _, node := range peers {
		h.introduceTo(node, past)
	}
	if giveUp {
		h.giveUpClaim(false)
	}
}

func (h *Host) introduceTo(node uint64, past []uint64) {
	h.send(0, &pb.Message{Type: msgIntroduce.Enum(), To: &node, Context: encode(past)})
}

// judge answers the introduction of a peer's pinned run.
func (h *Host) judge(m *pb.Message, run Incarnation) {
	var past []uint64
	if cbor.Unmarshal(m.Context, &past) != nil {
		return
	}
	s, node := &h.seal, m.GetFrom()
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := s.Met[node]; last.Run != run {
		now := meeting{Run: run}
		if len(past) > 0 && last.Run.Rank == run.Rank {
			now.Follows = last.Run.Boot == past[0] || last.Follows && slices.Contains(past, last.Run.Boot)
			now.Forks = !now.Follows && (last.Forks || last.Run.Boot > past[0] && !slices.Contains(past, last.Run.Boot))
		}
		s.Met = maps.Collect(maps.All(s.Met))
		s.Met[node] = now
		h.saveSeal()
		if s.writes { // Ahead of the verdict, so that the peer can vouch for this run by the time that it takes part.
			h.introduceTo(node, s.Past)
		}
	}
	if len(past) == 0 {
		s.met = maps.Collect(maps.All(s.met))
		s.met[node] = true
	}
	h.send(0, &pb.Message{Type: msgVerdict.Enum(), To: m.From, Context: encode(verdict{s.Met[node], len(past) > 0, s.met[node]})})
}

// hearVerdict takes an answer from a peer's run, and reports whether the claim has failed, and whether that was over a rival.
func (h *Host) hearVerdict(m *pb.Message, from Incarnation) (failed, rival bool) {
	var v verdict
	s := &h.seal
	s.mu.Lock()
	defer s.mu.Unlock()
	if cbor.Unmarshal(m.Context, &v) != nil || v.Run != s.Run || v.OnClaim != s.claims() {
		return false, false
	}
	s.verdicts, s.answered = maps.Collect(maps.All(s.verdicts)), maps.Collect(maps.All(s.answered))
	s.verdicts[m.GetFrom()], s.answered[m.GetFrom()] = v, from.Boot
	if !s.claims() || v.Forks {
		return s.claims(), v.Forks
	}
	stayed := slices.ContainsFunc(s.Named, func(node uint64) bool { return s.verdicts[node].Follows && s.verdicts[node].Stayed })
	if !stayed || !mostOf(s.Named, func(node uint64) bool { return s.verdicts[node].Follows }) {
		return !slices.ContainsFunc(s.Named, func(node uint64) bool { return s.answered[node] == 0 }), false
	}
	s.Past, s.Named, s.answered, s.vouched = nil, slices.Sorted(maps.Keys(s.verdicts)), nil, true
	h.saveSeal()
	for _, node := range s.Named { // A peer can vouch only for a run that it has met with no claim open.
		h.introduceTo(node, nil)
	}
	for _, g := range h.allGroups() {
		g.wake.Raise()
	}
	return false, false
}

// mostOf holds for no two sets that have no node in common. The first node breaks a tie.
func mostOf(nodes []uint64, in func(uint64) bool) bool {
	out := len(slices.DeleteFunc(slices.Clone(nodes), in))
	return 2*out < len(nodes) || len(nodes) > 0 && 2*out == len(nodes) && in(nodes[0])
}

// giveUpClaim takes a new rank. If there was a rival, the disk is an old one after all.
func (h *Host) giveUpClaim(rival bool) {
	r := &h.roster
	r.mu.Lock()
	defer r.mu.Unlock()
	run, open := h.Incarnation(h.id), false
	run.Rank++
	h.editSeal(func(s *seal) {
		if open = s.claims(); open {
			s.Run = run
			if s.dropClaim(); rival {
				clear(s.Groups)
			}
		}
	})
	if open {
		r.pin(h.id, run)
		h.alarm.Store(true)
	}
}
