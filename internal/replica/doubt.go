package replica

import (
	"math/rand/v2"
	"slices"

	"github.com/fxamacker/cbor/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/atmirror/internal/replica/raftlog"
)

// witnessTicks is how long a witness that has gone silent is waited for.
const witnessTicks = 50

// doubt keeps a replica whose disk may be an old copy from going back on what it has forgotten.
//
// It may have voted, and acknowledged entries, that it no longer knows of. Each such vote was asked
// for, and each such entry sent, by another voter. So it starts by hearing: it steps no message at
// all, since even an answer to a heartbeat could prop up a deposed leader, until
//
//   - every other voter has told it its term and the end of its log, or
//   - a leader has told it so, after confirming its lead with a quorum that left this replica out,
//     and so many voters have answered that every quorum has one of them (see roster).
//
// From then on it does not vote in any term that it was told of, and neither votes for nor becomes a
// candidate whose log ends before the furthest that it was told of. Of a node that is no voter, only
// what is committed counts: a leader sends entries before it has written them, so the rest may be
// in no log that could ever lead.
//
// The voters are those of the latest configuration that anyone reports: an old disk has old members.
// Every change of voters is joint, so some old voter always knows of the new ones.
//
// A run that continues an earlier one (seal.go) takes over how that one's hearing ended, and hears nobody.
type doubt struct {
	hearing   bool
	warned    bool        // that a quorum has forgotten
	givenUp   bool        // see givenup.go
	resumed   bool        // its term and floor are an earlier run's
	over      bool        // it has caught up with all that it was told of
	run       Incarnation // of this node, as the questions named it
	nonce     uint64      // answers to questions asked before the restart are worthless
	replay    uint64      // the stored commit index; the members are not known until it is reached
	witnesses []uint64
	contacts  []uint64 // nodes that have written to the replica
	standings map[uint64]standing

	term  uint64           // no vote up to this term
	floor raftlog.Position // no vote for a log that ends before this

	acked raftlog.Position // the highest index acknowledged since the start, in the latest term
}

// standing is one replica's answer to msgAsk.
type standing struct {
	_       struct{} `cbor:",toarray"`
	Term    uint64
	Last    raftlog.Position
	Members members
	Vouched bool // it leads, as a quorum confirmed after the question arrived
	Run     Incarnation
	Forgot  bool // its log was damaged, and it has not caught up since
	Commit  raftlog.Position

	blank, sure bool // see blank.go; they travel as marks
}

const (
	markBlank = 1 << iota
	markSure
)

func (s standing) marks() (marks uint64) {
	if s.blank {
		marks |= markBlank
	}
	if s.sure {
		marks |= markSure
	}
	return marks
}

func (d *doubt) begin(commit uint64, run Incarnation) {
	*d = doubt{hearing: true, run: run, witnesses: d.witnesses, nonce: rand.Uint64(), replay: commit, standings: map[uint64]standing{}}
}

func (d *doubt) mayVoteFor(m *pb.Message) bool {
	return m.GetTerm() > d.term && !raftlog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}.Before(d.floor)
}

func (d *doubt) noteAck(m *pb.Message) {
	if ack := (raftlog.Position{Term: m.GetTerm(), Index: m.GetIndex()}); d.acked.Before(ack) {
		d.acked = ack
	}
}

// TrustDisk is the operator's override: until the node next starts, its replicas do not wait for dead
// peers before they vote. If this disk is an old copy, acknowledged writes may be lost.
func (h *Host) TrustDisk() {
	h.cfg.Logger.Warn("trusting this disk without hearing every voter; if it is an old copy, acknowledged writes may be lost")
	h.trusted.Store(true)
}

// NoteMoved says that the node has another address than its disk knows, so that it may be a copy whose original still runs.
// One peer that knows of it is then too few, since that peer's disk may go back. Call it before Start.
func (h *Host) NoteMoved() { h.moved.Store(true) }

func (g *group) replayed() bool { return g.applying >= g.doubt.replay }

// excused reports whether the operator has given up on a node.
func (g *group) excused(node uint64) bool {
	return g.host.trusted.Load() && g.host.peer(node).silence() >= silentTicks
}

func (g *group) latestMembers() members {
	latest := g.members
	for _, s := range g.doubt.standings {
		if s.Members.Since > latest.Since {
			latest = s.Members
		}
	}
	return latest
}

// toHear lists the nodes whose standing matters, and reports whether any voters are known at all.
func (g *group) toHear() (nodes []uint64, known bool) {
	latest := g.latestMembers()
	nodes = latest.allVoters()
	if g.host.soleVoter(nodes) {
		nodes = append(nodes, g.host.placed(g.id)...)
	}
	if len(nodes) == 2 && g.host.moved.Load() && !g.sure() {
		nodes = append(nodes, latest.Learners...)
	}
	for _, node := range g.doubt.witnesses {
		if node != g.host.id && g.host.peer(node).silence() < witnessTicks {
			nodes = append(nodes, node)
		}
	}
	return slices.DeleteFunc(union(nodes), func(node uint64) bool { return node == g.host.id || g.excused(node) }), len(latest.Voters) > 0
}

// unheard lists the nodes that the replica still waits for.
func (g *group) unheard() (nodes []uint64, known bool) {
	nodes, known = g.toHear()
	return slices.DeleteFunc(nodes, g.heard), known
}

// awaited says what a replica without a leader waits for.
func (g *group) awaited() (nodes []uint64, forgotten bool) {
	d := &g.doubt
	nodes, known := g.unheard()
	switch {
	case d.hearing && !known && g.blank():
		nodes = slices.DeleteFunc(g.host.placed(g.id), func(node uint64) bool { return node == g.host.id || g.heard(node) })
		return nodes, len(nodes) == 0
	case d.hearing:
		return nodes, len(nodes) == 0 && (d.warned && !g.host.trusted.Load() || g.mostlyBlank())
	case !g.last.Before(d.floor):
		return nil, false
	}
	for node, s := range d.standings {
		if !s.Last.Before(d.floor) {
			nodes = append(nodes, node)
		}
	}
	return union(nodes), len(nodes) == 0 && g.mostlyBlank()
}

// heard reports whether a node has answered. An answer is void once another run has taken its place.
func (g *group) heard(node uint64) bool {
	s, ok := g.doubt.standings[node]
	return ok && s.Run.Boot == g.host.Incarnation(node).Boot
}

func (g *group) vouchedFor() bool {
	for node, s := range g.doubt.standings {
		if s.Vouched && g.heard(node) {
			return !g.latestMembers().quorum(func(node uint64) bool { return !g.heard(node) })
		}
	}
	return false
}

// meet asks a node that wrote to the replica: it may be a leader that the disk has never heard of.
func (g *group) meet(node uint64) {
	if !slices.Contains(g.doubt.contacts, node) {
		g.doubt.contacts = append(g.doubt.contacts, node)
		g.askNode(node)
	}
}

// ask asks all who matter, again. A later answer may lower an earlier one: a log's uncommitted end may
// since have been lost, and then no candidate could ever reach it.
func (g *group) ask() {
	nodes, _ := g.toHear()
	if g.host.blank.Load() {
		nodes = append(nodes, g.host.placed(g.id)...)
	}
	for _, node := range union(nodes, g.doubt.contacts) {
		if node != g.host.id {
			g.askNode(node)
		}
	}
}

func (g *group) askNode(node uint64) {
	g.send(&pb.Message{Type: msgAsk.Enum(), To: &node, Index: new(g.doubt.nonce)})
}

func (g *group) standing() standing {
	return standing{Term: g.hard.Term, Last: g.last, Members: g.members, Forgot: g.forgot(), Commit: g.lastCommitted(), blank: g.blank(), sure: g.sure()}
}

// answer tells a peer where this replica stands, even while it is in doubt itself: otherwise nodes
// that restart together would wait for each other.
func (g *group) answer(question *pb.Message) {
	// An only voter has nobody else to learn of its commits from, and its writes here are about to end.
	if !g.replayed() || g.writing > 0 && slices.Equal(g.members.allVoters(), []uint64{question.GetFrom()}) {
		return
	}
	// Once it has stored the end of a change, the new voters may commit without it. It must name them.
	if g.applying < g.membersDue {
		return
	}
	g.host.tell(g.id, question, g.standing())
	if lead := g.lead; lead != nil {
		g.afterBarrier(question.GetFrom(), func() {
			if g.lead == lead {
				s := g.standing()
				s.Vouched = true
				g.host.tell(g.id, question, s)
			}
		})
	}
}

func (g *group) told(m *pb.Message) {
	var s standing
	if m.GetIndex() != g.doubt.nonce || cbor.Unmarshal(m.Context, &s) != nil {
		return
	}
	if !g.doubt.hearing && g.leader == 0 && s.Members.Since > g.members.Since {
		g.learnCommit(s.Commit) // A voter that has left may have the longest log, and refuse its vote for ever.
	}
	if g.doubt.over {
		return
	}
	s.blank, s.sure = m.GetRejectHint()&markBlank != 0, m.GetRejectHint()&markSure != 0
	before, _ := g.toHear()
	if first := g.doubt.standings[m.GetFrom()]; first.Run == s.Run && (first.Vouched || !s.Vouched) {
		if s.Vouched = first.Vouched; first.Last.Before(s.Last) {
			s.Last = first.Last // What it has gained since is nothing that this replica forgot.
		}
	}
	g.doubt.standings[m.GetFrom()] = s
	g.stale = true
	if !g.doubt.hearing {
		g.setFloor()
	} else if g.vouchedFor() {
		g.endHearing()
	} else if after, _ := g.toHear(); !slices.Equal(before, after) {
		g.ask()
	}
}

func (g *group) resolveDoubt() {
	if !g.doubt.hearing || !g.replayed() {
		return
	}
	if run := g.host.Incarnation(g.host.id); run != g.doubt.run {
		g.doubt.begin(g.doubt.replay, run)
		g.ask()
	}
	if heard, known := g.host.hearsayOf(g.id); known && !heard.Stale {
		if _, granted := g.host.claim(); granted {
			g.resume(heard)
			return
		}
	}
	// This comes first: by the time that it is false, Placed names whom to hear.
	if grown := g.host.cfg.MayHaveGrown; grown != nil && grown() && g.host.soleVoter(g.latestMembers().allVoters()) {
		return
	}
	if nodes, known := g.unheard(); !known || len(nodes) > 0 || g.quorumForgot() || g.mostlyBlank() {
		return
	}
	// Others may act on a change of members that this replica holds, and does not know to be committed.
	for _, s := range g.doubt.standings {
		if s.Members.Since > g.members.Since && g.learnCommit(s.Commit) {
			g.doubt.replay = g.hard.Commit
			return
		}
	}
	g.endHearing()
}

func (g *group) endHearing() {
	d := &g.doubt
	if open, _ := g.host.claim(); open {
		g.host.noteClaimNeedless()
		return
	} else if !g.host.settleAs(d.run) {
		return
	}
	d.term = g.hard.Term
	for _, s := range d.standings {
		d.term = max(d.term, s.Term)
	}
	d.term += g.termsToSkip()
	g.setFloor()
	g.takePart()
}

func (g *group) resume(heard hearsay) {
	if d := &g.doubt; g.host.settleAs(d.run) {
		d.term, d.floor, d.resumed = heard.Term, heard.Floor, true
		g.takePart()
	}
}

func (g *group) takePart() {
	d := &g.doubt
	d.hearing, g.stale, g.leaderAt = false, true, g.host.now()
	if d.term > g.hard.Term {
		g.step(local(pb.MsgHeartbeatResp, d.term)) // From now on Raft turns away the leaders of earlier terms.
		g.advance()
	}
	g.publishHardState()
	g.scheduleCampaign(0)
}

// endDoubt notes that the replica's own log has reached the floor, which Raft then enforces by itself.
func (g *group) endDoubt() {
	if d := &g.doubt; !d.over && !d.hearing && g.ready && !g.last.Before(d.floor) {
		d.over, g.stale = true, true
	}
}

// setFloor also puts the outcome of the hearing in the seal.
func (g *group) setFloor() {
	d := &g.doubt
	var floor raftlog.Position
	voters := g.latestMembers().allVoters()
	for node, s := range d.standings {
		if !slices.Contains(voters, node) && s.Commit.Before(s.Last) {
			s.Last = s.Commit
		}
		if floor.Before(s.Last) && !g.excused(node) {
			floor = s.Last
		}
	}
	if unheard, known := g.unheard(); d.resumed && (!known || len(unheard) > 0 || d.floor.Before(floor)) {
		return // Only all the answers together can lower an earlier run's floor.
	} else if floor.Before(d.floor) && g.mostlyBlank() {
		return // The entries were lost with a disk, and may have been committed.
	}
	d.floor = floor
	g.host.noteHearsay(g.id, hearsay{Term: d.term, Floor: floor, Sure: g.sure()})
}

// checkHeartbeat keeps Raft from believing a commit index that rests on entries this replica has
// forgotten: it would panic if its log is shorter, and apply the wrong entries if it is not.
func (g *group) checkHeartbeat(m *pb.Message) {
	if m.GetTerm() < g.hard.Term {
		return
	}
	g.replicated.Store(m.GetIndex())
	claim := raftlog.Position{Term: m.GetTerm(), Index: m.GetCommit()}
	covers := func(p raftlog.Position) bool { return p.Term == claim.Term && p.Index >= claim.Index }
	switch {
	case g.hollow:
		m.Commit = nil
	case claim.Index <= g.hard.Commit, covers(g.last), covers(g.doubt.acked):
	default:
		m.Commit = nil
		// A leader never lowers what it believes a follower has. Only a new term does.
		g.send(&pb.Message{Type: msgForgot.Enum(), To: m.From, Term: m.Term})
	}
}
