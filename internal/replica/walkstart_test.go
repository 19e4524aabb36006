package replica

import (
	"maps"
	"slices"

	"github.com/larkfeed/atmirror/internal/replica/raftlog"
)

// The model's starts: the rules of incarnation.go, seal.go, vouch.go, doubt.go and blank.go.

// walkSeal is what outlasts a process in its machine's memory.
type walkSeal struct {
	past    []Incarnation
	named   []uint64
	met     [walkIDs]meeting
	heard   bool // under this rank
	known   bool // under any
	wasSure bool

	forgottenTerm uint64
	floor         raftlog.Position
}

func (n *walkNode) sure() bool { return n.known && (n.wasSure || !n.log.end().Before(n.floor)) }

func (n *walkNode) inDoubt() bool { return n.hearing || n.log.end().Before(n.floor) }

// start runs a disk, with the seal that matches it if there is one. A clock may give it the highest rank at once.
func (w *walk) start(id uint64, d walkDisk, s *walkSeal, byClock bool) *walkNode {
	w.serial++
	n := &walkNode{id: id, walkDisk: d, hearing: true, answers: map[uint64]walkMessage{}}
	run := Incarnation{d.pins[id].Rank + 1, uint64(w.serial)}
	if s != nil {
		n.walkSeal, n.past = *s, append(slices.Clip(s.past), d.pins[id])
		run.Rank--
	} else if byClock {
		run.Rank = uint64(w.serial) << 8
	}
	n.pins[id], w.nodes[id] = run, n
	if s != nil && len(s.named) == 0 {
		w.newRank(n, run)
	} else if s != nil && w.outranksWhenSealed {
		n.pins[id].Rank = uint64(w.serial) << 8
	} else if s != nil && w.needsNoVouch {
		n.resume()
	}
	return n
}

func (w *walk) newRank(n *walkNode, above Incarnation) {
	n.pins[n.id].Rank = above.Rank + 1
	n.past, n.named, n.heard, n.verdicts = nil, nil, false, [walkIDs]verdict{}
	clear(n.answers)
}

func (n *walkNode) breakSeal() { n.known, n.wasSure, n.floor = false, false, raftlog.Position{} }

func (n *walkNode) resume() { n.past, n.hearing, n.resumed = nil, !n.heard, n.heard }

// deliver is the rule of incarnation.go.
func (w *walk) deliver(m walkMessage) {
	n := w.nodes[m.to]
	for _, id := range w.ids {
		switch {
		case !n.pins[id].Before(m.pins[id]):
		case id != n.id:
			if n.pins[id] = m.pins[id]; len(n.members().allVoters()) > 3 {
				n.votes = nil
			}
		case n.hearing:
			n.breakSeal()
			w.newRank(n, m.pins[id])
		default:
			n.shutOut, n.leads = true, false
		}
	}
	if m.pins[m.from] == n.pins[m.from] && !n.shutOut {
		m.arrive(w, n, m)
	}
}

func (w *walk) introduced(n *walkNode, m walkMessage) {
	last, run := n.met[m.from], m.pins[m.from]
	if last.Run != run {
		now := meeting{Run: run}
		if len(m.past) > 0 && (last.Run.Rank == run.Rank || w.outranksWhenSealed) {
			now.Follows = last.Run == m.past[0] || last.Follows && slices.Contains(m.past, last.Run)
			now.Forks = !now.Follows && (last.Forks || m.past[0].Before(last.Run) && !slices.Contains(m.past, last.Run))
		}
		n.met[m.from] = now
	}
	n.stayed[m.from] = n.stayed[m.from] || len(m.past) == 0
	w.reply(n, m, walkMessage{arrive: (*walk).judged, verdict: verdict{n.met[m.from], len(m.past) > 0, n.stayed[m.from]}})
}

func (w *walk) judged(n *walkNode, m walkMessage) {
	if m.verdict.Run != n.pins[n.id] || m.verdict.OnClaim != (len(n.past) > 0) {
		return
	}
	n.verdicts[m.from] = m.verdict
	follows := func(id uint64) bool { return n.verdicts[id].Follows }
	switch {
	case len(n.past) == 0:
		n.named = slices.DeleteFunc(slices.Clone(w.ids), func(id uint64) bool {
			return id != m.from && (n.verdicts[id].Run.Boot == 0 || !w.reaches(n.id, id))
		})
	case m.verdict.Forks:
		n.breakSeal()
		w.newRank(n, n.pins[n.id])
	case w.anyVouches && follows(m.from),
		mostOf(n.named, follows) && slices.ContainsFunc(n.named, func(id uint64) bool { return follows(id) && n.verdicts[id].Stayed }):
		n.resume()
	}
}

func (w *walk) asked(n *walkNode, m walkMessage) {
	confirmed := n.members().quorum(func(id uint64) bool {
		other := w.nodes[id]
		return id != m.from && w.reaches(n.id, id) && !other.hearing && other.term == n.term && !other.shutOut &&
			other.pins[n.id] == n.pins[n.id] && other.pins[id] == n.pins[id]
	})
	w.reply(n, m, walkMessage{arrive: (*walk).told, asker: m.pins[m.from], vouched: n.leads && confirmed, sure: n.sure()})
}

// mostlyBlank is the rule of blank.go.
func (w *walk) mostlyBlank(n *walkNode, latest members) bool {
	unsure := func(id uint64) bool { a, ok := n.answers[id]; return id == n.id && !n.sure() || ok && !a.sure }
	blank := func(id uint64) bool { return unsure(id) && (id == n.id && n.blank || n.answers[id].blank) }
	return !w.believesBlanks && slices.ContainsFunc([][]uint64{latest.Voters, latest.Outgoing}, func(voters []uint64) bool {
		return slices.ContainsFunc(voters, blank) && members{Voters: voters}.quorum(unsure)
	})
}

// told is the rule of doubt.go.
func (w *walk) told(n *walkNode, m walkMessage) {
	if !n.hearing && !n.leads && !n.hollow && m.members().Since > n.members().Since && n.log.startsWith(m.log[:m.commit]) {
		w.commitTo(n, m.commit)
	}
	if !n.inDoubt() || m.asker != n.pins[n.id] && !w.takesOldAnswers {
		return
	}
	n.answers[m.from] = m
	latest, vouched := n.members(), false
	unheard := func(id uint64) bool { a, ok := n.answers[id]; return !ok || a.pins[id] != n.pins[id] }
	for _, id := range slices.Sorted(maps.Keys(n.answers)) {
		a := n.answers[id]
		if vouched = vouched || a.vouched && !unheard(id); a.members().Since > latest.Since {
			latest = a.members()
		}
	}
	waits := slices.ContainsFunc(latest.allVoters(), func(id uint64) bool {
		return id != n.id && unheard(id) && (!w.excusesSilent || w.reaches(n.id, id))
	})
	if n.hearing && (waits || w.mostlyBlank(n, latest)) && (!vouched || latest.quorum(unheard)) {
		return
	} else if len(n.past) > 0 {
		w.newRank(n, n.pins[n.id])
		return
	}
	var floor raftlog.Position
	for id, a := range n.answers {
		if !slices.Contains(latest.allVoters(), id) {
			a.log = a.log[:a.commit]
		}
		if floor.Before(a.log.end()) {
			floor = a.log.end()
		}
		if n.hearing {
			n.follow(a.term)
			n.forgottenTerm = n.term
		}
	}
	if n.resumed && (waits || n.floor.Before(floor)) || !n.hearing && floor.Before(n.floor) && w.mostlyBlank(n, latest) {
		return
	}
	n.wasSure, n.floor, n.hearing, n.heard, n.known = n.sure(), floor, false, true, true
}
