package replica

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/atmirror/internal/store/bulk"
)

const (
	// pieceBytes is about the most that is read, sent and written at a time.
	pieceBytes = 512 << 10
	// unusedTicks is how long bodies that were announced wait for their entry. One that comes later pulls them again.
	unusedTicks = 600
)

// arrivals is a follower's account of one leader's bodies, and of the appends that wait for them. All of it may be
// given up at any time: that is a loss of messages, and Raft sends again.
type arrivals struct {
	from, term uint64

	pieceOf map[bulk.Ref]*piece // by the leader's ref
	pieces  []*piece
	waiting []*pb.Message
	bytes   int // of waiting
}

// piece is some bodies that lie side by side, in the leader's file and then in the follower's.
type piece struct {
	bodyRequest
	group  *group
	theirs bulk.Ref // all of it
	answer *answer  // if the leader has announced it

	own    *ownPiece // once it is durable here
	unused int       // bodies that no entry has taken
	since  int64
}

type ownPiece struct {
	file    bulk.File
	offset  uint32
	release func()
}

// answer is what an announcement has yet to get.
type answer struct {
	name   uint64
	pieces int
	failed bool
}

// expect reports whether a message is from the latest leader, and turns to that one.
func (g *group) expect(m *pb.Message) bool {
	a := &g.arrivals
	if m.GetTerm() < max(a.term, g.hard.Term) {
		return false
	} else if m.GetTerm() != a.term || m.GetFrom() != a.from {
		g.dropArrivals()
		a.from, a.term, a.pieceOf = m.GetFrom(), m.GetTerm(), map[bulk.Ref]*piece{}
	}
	return true
}

func (g *group) dropArrivals() {
	for _, p := range g.arrivals.pieces {
		p.end()
	}
	g.arrivals = arrivals{}
}

func (a *arrivals) drop(p *piece) {
	for row := range refRows(p.Rows) {
		if a.pieceOf[row.Ref] == p {
			delete(a.pieceOf, row.Ref)
		}
	}
	p.end()
}

func (p *piece) end() {
	if p.unused = 0; p.own != nil {
		p.own.release()
		p.own = nil
	}
}

// announced pulls bodies whose entry is to come. If they are on their way already, the earlier announcement gets the answer.
func (g *group) announced(m *pb.Message) {
	a := &answer{name: m.GetIndex()}
	if a.failed = g.hollow || g.diskFull() || g.host.pulling.Load() > logBacklogBytes || !g.expect(m); a.failed || g.want(m.Context, 0, a) {
		g.answerIfDone(a, m.GetFrom(), m.GetTerm())
	}
}

func (g *group) answerIfDone(a *answer, leader, term uint64) {
	if a.pieces == 0 {
		g.host.send(g.id, &pb.Message{Type: msgHasBodies.Enum(), To: &leader, Term: &term, Index: &a.name, Reject: &a.failed})
	}
}

// want pulls those of a batch's bodies that are neither here nor on their way, and reports whether all are here.
func (g *group) want(repr []byte, index uint64, answer *answer) (here bool) {
	type draft struct {
		*piece
		rows pebble.Batch
	}
	var drafts []*draft
	a, here := &g.arrivals, true
	for row := range refRows(repr) {
		if p := a.pieceOf[row.Ref]; p != nil {
			here = here && p.own != nil
			continue
		}
		i := slices.IndexFunc(drafts, func(d *draft) bool {
			return d.theirs.File == row.File && d.theirs.Offset+d.theirs.Len == row.Offset && d.theirs.Len < pieceBytes
		})
		if i < 0 {
			p := &piece{bodyRequest: bodyRequest{Group: g.id, Term: a.term, Index: index}, group: g, answer: answer}
			p.theirs = bulk.Ref{File: row.File, Offset: row.Offset}
			i, drafts = len(drafts), append(drafts, &draft{piece: p})
		}
		d := drafts[i]
		must(d.rows.Set(row.key, row.value, nil))
		d.theirs.Len, d.unused, a.pieceOf[row.Ref], here = d.theirs.Len+row.Len, d.unused+1, d.piece, false
	}
	for _, d := range drafts {
		if d.Rows, a.pieces = d.rows.Repr(), append(a.pieces, d.piece); answer != nil {
			answer.pieces++
		}
		g.host.peer(a.from).pull(d.piece)
	}
	return here
}

// arrived takes a piece's place in this node's files, or nil if it could not be had.
func (g *group) arrived(p *piece, from uint64, own *ownPiece) {
	a := &g.arrivals
	if p.answer != nil {
		p.answer.pieces, p.answer.failed = p.answer.pieces-1, p.answer.failed || own == nil
		g.answerIfDone(p.answer, from, p.Term)
	}
	switch p.own, p.since = own, g.host.now(); {
	case p.unused == 0: // It has been given up.
		p.end()
	case own == nil:
		a.drop(p)
		a.waiting, a.bytes = nil, 0
	default:
		g.stepArrived()
	}
}

// receiveAppend lets Raft see a leader's appends in order, each once its bodies are durable here.
func (g *group) receiveAppend(m *pb.Message) {
	a := &g.arrivals
	if len(a.waiting) == 0 && !slices.ContainsFunc(m.Entries, sideLoaded) {
		g.step(m)
		return
	}
	if g.advance(); !g.expect(m) {
		m.Entries = nil
		g.step(m)
		return
	}
	end := g.last.Index
	if n := len(a.waiting); n > 0 {
		end = a.waiting[n-1].GetIndex() + uint64(len(a.waiting[n-1].Entries))
	}
	if m.GetIndex() > end || a.bytes > 2*inflightBytes { // An earlier one is lost, or the leader has begun again.
		if m.Entries = nil; len(a.waiting) == 0 {
			g.step(m)
		}
		return
	}
	a.waiting, a.bytes = append(a.waiting, m), a.bytes+sizeOf(m)
	for _, e := range m.Entries {
		if sideLoaded(e) {
			g.want(e.Data, e.GetIndex(), nil)
		}
	}
	if len(a.waiting) == 1 {
		g.stepArrived()
	}
}

func sizeOf(m *pb.Message) int { return message{Message: m}.size() }

// stepArrived passes on as many of the waiting entries as have their bodies.
func (g *group) stepArrived() {
	a := &g.arrivals
	for len(a.waiting) > 0 {
		m, ready := a.waiting[0], 0
		for ready < len(m.Entries) && g.makeOwn(m.Entries[ready]) {
			ready++
		}
		if ready == 0 && len(m.Entries) > 0 {
			return
		}
		if a.bytes -= sizeOf(m); ready == len(m.Entries) {
			a.waiting[0], a.waiting = nil, a.waiting[1:]
		} else {
			last := m.Entries[ready-1]
			rest := &pb.Message{Type: m.Type, From: m.From, To: m.To, Term: m.Term, Commit: m.Commit, LogTerm: last.Term, Index: last.Index, Entries: m.Entries[ready:]}
			a.waiting[0], a.bytes, m.Entries = rest, a.bytes+sizeOf(rest), m.Entries[:ready:ready]
		}
		g.step(m)
	}
}

// makeOwn gives an entry this node's refs, and reports whether it could.
func (g *group) makeOwn(e *pb.Entry) bool {
	if !sideLoaded(e) {
		return true
	} else if !g.want(e.Data, e.GetIndex(), nil) {
		return false
	}
	pieceOf := g.arrivals.pieceOf
	var taken []bulk.Ref
	for row := range refRows(e.Data) {
		p, own := pieceOf[row.Ref], row.Ref
		own.File, own.Offset = p.own.file, p.own.offset+(row.Offset-p.theirs.Offset)
		own.Put(row.value)
		taken = append(taken, row.Ref)
	}
	for _, ref := range taken {
		if p := pieceOf[ref]; p != nil {
			delete(pieceOf, ref)
			if p.unused--; p.unused == 0 {
				p.end()
			}
		}
	}
	return true
}

// expireArrivals gives up what no entry has come for.
func (g *group) expireArrivals(now int64) {
	a := &g.arrivals
	if a.term != 0 && a.term < g.hard.Term {
		g.dropArrivals()
	}
	a.pieces = slices.DeleteFunc(a.pieces, func(p *piece) bool {
		if p.own != nil && len(a.waiting) == 0 && now-p.since >= unusedTicks {
			a.drop(p)
		}
		return p.unused == 0
	})
}
