package replica

import (
	"maps"
	"slices"

	"github.com/larkfeed/atmirror/internal/replica/raftlog"
)

// This model has what the exhaustive one in model_test.go cannot afford: five voters, snapshots, messages that come
// late or twice, and any number of faults. It restates the rules, and shares the quorum arithmetic. walk_test.go drives it.

// walkRules are the real ones if only copies is set.
type walkRules struct {
	copies int
	// Rules that were proposed. See journal/absent-votes.md.
	outlivesSilent, hearsLearners, excusesSilent bool
	// Mistakes.
	takesOldAnswers, takesOldSnapshots, shrinksToMajority bool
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
	pins       [6]int
}

func (d walkDisk) members() members { return d.log[:d.commit].members() }

type walkNode struct {
	walkDisk
	id             uint64
	leads, hearing bool
	votes          map[uint64]bool // while it campaigns
	match          map[uint64]int
	answers        map[uint64]walkMessage
	forgottenTerm  uint64
	floor          raftlog.Position
}

func (n *walkNode) inDoubt() bool { return n.hearing || n.log.end().Before(n.floor) }

func (n *walkNode) follow(term uint64) {
	if term > n.term {
		n.term, n.vote, n.leads, n.votes = term, 0, false, nil
	}
}

// walkMessage has its sender's state as it was.
type walkMessage struct {
	walkDisk
	from, to uint64
	arrive   func(*walk, *walkNode, walkMessage)
	number   int // the run that asked, or the entries that are acknowledged
	vouched  bool
}

type walk struct {
	walkRules
	ids       []uint64
	nodes     map[uint64]*walkNode
	apart     []uint64 // one side of a partition
	flying    []walkMessage
	serial    int
	committed walkLog
	outlived  map[uint64]bool // pairs, by their index, of which one has gone on
	broken    string
}

func newWalk(rules walkRules) *walk {
	w := &walk{walkRules: rules, ids: []uint64{1, 2, 3, 4, 5}[:rules.copies], nodes: map[uint64]*walkNode{}, outlived: map[uint64]bool{}}
	w.committed = walkLog{{term: 1, members: &members{Voters: w.ids}}}
	for _, id := range w.ids {
		w.nodes[id] = &walkNode{id: id, walkDisk: walkDisk{term: 1, log: w.committed, commit: 1}}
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

func (w *walk) broadcast(from uint64, d walkDisk, arrive func(*walk, *walkNode, walkMessage)) {
	for _, id := range w.ids {
		if id != from {
			w.flying = append(w.flying, walkMessage{walkDisk: d, from: from, to: id, arrive: arrive})
		}
	}
}

// deliver is the rule of incarnation.go.
func (w *walk) deliver(m walkMessage) {
	n := w.nodes[m.to]
	for _, id := range w.ids {
		if m.pins[id] > n.pins[id] {
			if n.pins[id] = m.pins[id]; len(n.members().allVoters()) > 3 {
				n.votes = nil
			}
		}
	}
	if m.pins[m.from] == n.pins[m.from] {
		m.arrive(w, n, m)
	}
}

func (w *walk) restart(id uint64, d walkDisk) {
	w.serial++
	d.pins[id] = w.serial
	w.nodes[id] = &walkNode{id: id, walkDisk: d, hearing: true, answers: map[uint64]walkMessage{}}
}

func (w *walk) asked(n *walkNode, m walkMessage) {
	confirmed := n.members().quorum(func(id uint64) bool {
		return id != m.from && w.reaches(n.id, id) && !w.nodes[id].hearing && w.nodes[id].term == n.term
	})
	w.reply(n, m, walkMessage{arrive: (*walk).told, number: m.pins[m.from], vouched: n.leads && confirmed})
}

// told is the rule of doubt.go.
func (w *walk) told(n *walkNode, m walkMessage) {
	if !n.inDoubt() || m.number != n.pins[n.id] && !w.takesOldAnswers {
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
	awaited := func(id uint64) bool {
		return id != n.id && unheard(id) && (w.hearsLearners || slices.Contains(latest.allVoters(), id)) && (!w.excusesSilent || w.reaches(n.id, id))
	}
	if n.hearing && slices.ContainsFunc(w.ids, awaited) && (!vouched || latest.quorum(unheard)) {
		return
	}
	n.floor = raftlog.Position{}
	for id, a := range n.answers {
		if !slices.Contains(latest.allVoters(), id) {
			a.log = a.log[:a.commit]
		}
		if n.floor.Before(a.log.end()) {
			n.floor = a.log.end()
		}
		if n.hearing {
			n.follow(a.term)
			n.forgottenTerm = n.term
		}
	}
	n.hearing = false
}

// heeds reports whether a message is of the node's term, once that has caught up.
func (n *walkNode) heeds(m walkMessage) bool {
	if !n.hearing {
		n.follow(m.term)
	}
	return !n.hearing && m.term == n.term
}

func (w *walk) campaign(n *walkNode) {
	if !n.inDoubt() && !n.hollow && slices.Contains(n.members().allVoters(), n.id) {
		n.follow(n.term + 1)
		n.vote, n.votes = n.id, map[uint64]bool{n.id: true}
		w.broadcast(n.id, n.walkDisk, (*walk).askedToVote)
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
		w.broadcast(n.id, n.walkDisk, (*walk).appended)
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
	if 2*len(slices.DeleteFunc(slices.Clone(w.ids), has)) > w.copies {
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

// toggleVote has a leader demote a voter, or promote a learner.
func (w *walk) toggleVote(n *walkNode, id uint64) {
	m, fewest := n.members(), w.copies-1
	if w.shrinksToMajority {
		fewest = w.copies/2 + 1
	}
	voters := slices.DeleteFunc(slices.Clone(m.Voters), func(voter uint64) bool { return voter == id })
	if len(voters) == len(m.Voters) {
		voters = union(voters, []uint64{id})
	}
	if n.leads && id != n.id && len(voters) >= fewest && !m.joint() && n.log.members().Since == m.Since && n.log[n.commit-1].term == n.term {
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
	if n.hollow = false; !n.log.startsWith(m.log[:m.commit]) || m.commit < n.commit {
		w.replaceLog(n, m.log[:m.commit])
	}
	w.commitTo(n, m.commit)
}

// outlive gives a silent partner's vote to the third node. That node has a perfect memory, and lets only one of a pair do so.
func (w *walk) outlive(n *walkNode) {
	m := n.members()
	partners := m.partners(n.id)
	if !w.outlivesSilent || m.joint() || partners == nil || n.log.members().Since != m.Since || n.inDoubt() || n.hollow || w.outlived[m.Since] {
		return
	}
	if heir := w.nodes[6-n.id-partners[0]]; !w.reaches(n.id, partners[0]) && w.reaches(n.id, heir.id) && !heir.hearing {
		w.outlived[m.Since] = true
		n.follow(max(n.term, heir.term) + 1)
		w.add(n, &members{Voters: union([]uint64{n.id, heir.id})})
		w.commitTo(n, len(n.log))
		heir.follow(n.term)
		heir.log, heir.commit, heir.hollow = n.log, n.commit, false
	}
}
