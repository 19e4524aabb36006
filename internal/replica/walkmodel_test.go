package replica

import (
	"slices"

	"github.com/larkfeed/atmirror/internal/replica/raftlog"
)

// This model has what the exhaustive one in model_test.go cannot afford: five voters, moves, snapshots, seals, copies that run, empty
// disks, messages that come late or twice, and any number of faults. It restates the rules, and shares the quorum arithmetic.
// walkstart_test.go has its starts, and walk_test.go drives it.

const walkIDs = 7 // from 1: the copies, and one node to spare

// walkRules are the real ones if only copies is set.
type walkRules struct {
	copies int
	// Mistakes.
	excusesSilent, takesOldAnswers, takesOldSnapshots, shrinksToMajority bool
	needsNoVouch, anyVouches, outranksWhenSealed, believesBlanks         bool
}

type walkEntry struct {
	term    uint64
	serial  int
	members *members
}

type walkLog []walkEntry

func (l walkLog) end() raftlog.Position {
	return raftlog.Position{Term: l[len(l)-1].term, Index: uint64(len(l))}
}

func (l walkLog) startsWith(other walkLog) bool {
	return len(l) >= len(other) && slices.Equal(l[:len(other)], other)
}

func (l walkLog) members() members {
	for l[len(l)-1].members == nil {
		l = l[:len(l)-1]
	}
	m := *l[len(l)-1].members
	m.Since = uint64(len(l))
	return m
}

// walkDisk can be copied, since no log is changed in place.
type walkDisk struct {
	term, vote uint64
	log        walkLog
	commit     int
	hollow     bool
	blank      bool
	pins       [walkIDs]Incarnation
}

func (d walkDisk) members() members { return d.log[:d.commit].members() }

type walkNode struct {
	walkDisk
	walkSeal
	id               uint64
	resumed, shutOut bool
	stayed           [walkIDs]bool
	verdicts         [walkIDs]verdict
	leads, hearing   bool
	votes            map[uint64]bool // while it campaigns
	match            map[uint64]int
	answers          map[uint64]walkMessage
}

func (n *walkNode) follow(term uint64) {
	if term > n.term {
		n.term, n.vote, n.leads, n.votes = term, 0, false, nil
	}
}

// walkMessage has its sender's state as it was.
type walkMessage struct {
	walkDisk
	from, to      uint64
	arrive        func(*walk, *walkNode, walkMessage)
	number        int // of the entries that are acknowledged
	asker         Incarnation
	vouched, sure bool
	past          []Incarnation
	verdict       verdict
}

type walk struct {
	walkRules
	ids       []uint64
	nodes     map[uint64]*walkNode
	apart     []uint64 // one side of a partition
	flying    []walkMessage
	serial    int
	committed walkLog
	broken    string
}

func newWalk(rules walkRules) *walk {
	w := &walk{walkRules: rules, ids: []uint64{1, 2, 3, 4, 5, 6}[:rules.copies+1], nodes: map[uint64]*walkNode{}}
	w.committed = walkLog{{term: 1, members: &members{Voters: w.ids[:rules.copies]}}}
	for _, id := range w.ids {
		n := w.start(id, walkDisk{term: 1, log: w.committed, commit: 1}, nil, true)
		n.hearing, n.heard, n.known = false, true, true
	}
	return w
}

func (w *walk) reaches(a, b uint64) bool {
	return slices.Contains(w.apart, a) == slices.Contains(w.apart, b)
}

func (w *walk) reply(n *walkNode, to walkMessage, m walkMessage) {
	m.walkDisk, m.from, m.to = n.walkDisk, n.id, to.from
	w.flying = append(w.flying, m)
}

func (w *walk) broadcast(n *walkNode, arrive func(*walk, *walkNode, walkMessage)) {
	for _, id := range w.ids {
		if id != n.id && !n.shutOut {
			w.flying = append(w.flying, walkMessage{walkDisk: n.walkDisk, from: n.id, to: id, arrive: arrive, past: n.past})
		}
	}
}

// heeds reports whether a message is of the node's term, once that has caught up.
func (n *walkNode) heeds(m walkMessage) bool {
	if !n.hearing {
		n.follow(m.term)
	}
	return !n.hearing && m.term == n.term
}

func (w *walk) campaign(n *walkNode) {
	if !n.inDoubt() && !n.hollow && !n.shutOut && slices.Contains(n.members().allVoters(), n.id) {
		n.follow(n.term + 1)
		n.vote, n.votes = n.id, map[uint64]bool{n.id: true}
		w.broadcast(n, (*walk).askedToVote)
	}
}

func (w *walk) askedToVote(n *walkNode, m walkMessage) {
	if end := m.log.end(); n.heeds(m) && n.vote == 0 && m.term > n.forgottenTerm && !end.Before(n.log.end()) && !end.Before(n.floor) {
		n.vote = m.from
		w.reply(n, m, walkMessage{arrive: (*walk).votedFor})
	}
}

func (w *walk) votedFor(n *walkNode, m walkMessage) {
	if !n.heeds(m) || n.votes == nil {
		return
	}
	if n.votes[m.from] = true; n.members().quorum(func(id uint64) bool { return n.votes[id] }) {
		n.leads, n.votes, n.match = true, nil, map[uint64]int{}
		w.add(n, nil)
	}
}

func (w *walk) add(n *walkNode, change *members) {
	w.serial++
	n.log = append(slices.Clip(n.log), walkEntry{n.term, w.serial, change})
	w.replicate(n)
}

func (w *walk) replicate(n *walkNode) {
	if n.leads {
		w.broadcast(n, (*walk).appended)
	}
}

func (w *walk) appended(n *walkNode, m walkMessage) {
	if !n.heeds(m) || n.hollow {
		return
	}
	if n.votes = nil; !n.log.startsWith(m.log) {
		w.replaceLog(n, m.log)
	}
	w.commitTo(n, m.commit)
	w.reply(n, m, walkMessage{arrive: (*walk).acknowledged, number: len(m.log)})
}

func (w *walk) replaceLog(n *walkNode, log walkLog) {
	if !log.startsWith(n.log[:n.commit]) {
		w.broken = "a replica has given up committed entries"
	}
	n.log, n.commit = log, min(n.commit, len(log))
}

func (w *walk) acknowledged(n *walkNode, m walkMessage) {
	if !n.heeds(m) || !n.leads || m.number > len(n.log) {
		return
	}
	n.match[m.from] = max(n.match[m.from], m.number)
	has := func(id uint64) bool { return id == n.id || n.match[id] >= m.number }
	if m.number <= n.commit || !n.members().quorum(has) {
		return
	}
	if 2*(len(w.ids)-len(slices.DeleteFunc(slices.Clone(w.ids), has))) < w.copies {
		w.broken = "a write rests on too few copies"
	}
	if w.commitTo(n, m.number); n.members().joint() && n.log.members().joint() {
		w.add(n, &members{Voters: n.members().Voters})
	}
}

func (w *walk) commitTo(n *walkNode, index int) {
	n.commit = max(n.commit, index)
	if own := n.log[:n.commit]; own.startsWith(w.committed) {
		w.committed = own
	} else if !w.committed.startsWith(own) {
		w.broken = "a committed entry is lost"
	}
}

// toggleVotes has a leader take the votes of those nodes that have one, and give one to the others.
func (w *walk) toggleVotes(n *walkNode, ids ...uint64) {
	m, fewest := n.members(), w.copies-1
	if w.shrinksToMajority {
		fewest = w.copies/2 + 1
	}
	voters := slices.DeleteFunc(union(m.Voters, ids), func(id uint64) bool { return slices.Contains(m.Voters, id) && slices.Contains(ids, id) })
	if n.leads && !slices.Contains(ids, n.id) && fewest <= len(voters) && len(voters) <= w.copies &&
		!m.joint() && n.log.members().Since == m.Since && n.log[n.commit-1].term == n.term {
		w.add(n, &members{Voters: voters, Outgoing: m.Voters})
	}
}

// offered is a leader's word that its log starts after its commit index.
func (w *walk) offered(n *walkNode, m walkMessage) {
	if n.heeds(m) && !n.log.startsWith(m.log[:m.commit]) {
		n.hollow, n.votes = true, nil
	}
}

// fetched is a snapshot from any replica.
func (w *walk) fetched(n *walkNode, m walkMessage) {
	if !n.hollow || m.hollow || n.hearing || m.commit < n.commit && !w.takesOldSnapshots {
		return
	}
	n.follow(m.log[m.commit-1].term)
	if n.hollow = false; !n.log.startsWith(m.log[:m.commit]) || m.commit < n.commit {
		w.replaceLog(n, m.log[:m.commit])
	}
	w.commitTo(n, m.commit)
}
