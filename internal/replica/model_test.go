package replica

import (
	"flag"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// This model tries every order of elections, appends, commits and changes of members among three nodes, of
// which the third loses its vote and gets it back. One disk is rolled back at any moment, perhaps to an empty one.
// Any message may be lost. One that arrives does so at once, but a leader counts an acknowledgement for ever.

var (
	modelTerms   = flag.Int("model.terms", 1, "the model's highest term")
	modelEntries = flag.Int("model.entries", 5, "the model's longest log, up to 8")
)

type entryKind int8

const (
	noEntry entryKind = iota
	firstOfTerm
	aWrite
	beginDemotion
	endDemotion
	beginPromotion
	endPromotion
)

var modelNodes = []int{1, 2, 3}

var everyone = members{Voters: []uint64{1, 2, 3}}

var membersAfter = [...]members{
	noEntry:        everyone,
	beginDemotion:  {Voters: []uint64{1, 2}, Outgoing: everyone.Voters},
	endDemotion:    {Voters: []uint64{1, 2}},
	beginPromotion: {Voters: everyone.Voters, Outgoing: []uint64{1, 2}},
	endPromotion:   everyone,
}

type modelEntry struct {
	term, author int8
	kind         entryKind
}

// lastChange is a change of members, and its index.
type lastChange struct {
	at   int8
	kind entryKind
}

type modelNode struct {
	log            [8]modelEntry
	length, commit int8
	term           int8
	leads, hearing bool
	match          [4]int8
	heard          [4]bool
	told           lastChange
	floor          int8 // compared with end
}

func (n *modelNode) changeUpTo(index int8) lastChange {
	for ; index > 0; index-- {
		if kind := n.log[index-1].kind; kind >= beginDemotion {
			return lastChange{index, kind}
		}
	}
	return lastChange{}
}

func (n *modelNode) members() members { return membersAfter[n.changeUpTo(n.commit).kind] }

func (n *modelNode) termAt(index int8) int8 {
	if index == 0 {
		return 1
	}
	return n.log[index-1].term
}

// end orders logs as Raft does.
func (n *modelNode) end() int8 { return n.termAt(n.length)*10 + n.length }

func (n *modelNode) follow(term int8) { n.term, n.leads, n.match = term, false, [4]int8{} }

func (n *modelNode) add(author int, kind entryKind) {
	n.log[n.length] = modelEntry{n.term, int8(author), kind}
	n.length++
}

type modelState struct {
	nodes       [4]modelNode // from 1
	written     bool
	confirmed   modelEntry
	confirmedAt int8
	struck      bool // the one fault has happened
	broken      bool
}

// modelRules can plant a mistake.
type modelRules struct {
	terms int

	excusesThird, namesOldMembers bool
}

type modelChecker struct {
	modelRules
	seen  map[modelState]struct{}
	queue []modelState

	broken, restartedWithoutThird bool
}

func checkModel(rules modelRules) *modelChecker {
	c := &modelChecker{modelRules: rules, seen: map[modelState]struct{}{}}
	for leader := 1; leader <= 3; leader++ {
		var s modelState
		for id := 1; id <= 3; id++ {
			s.nodes[id] = modelNode{term: 1, leads: id == leader}
		}
		c.reach(s)
	}
	for len(c.queue) > 0 && !c.broken {
		s := c.queue[len(c.queue)-1]
		c.queue = c.queue[:len(c.queue)-1]
		for _, id := range modelNodes {
			c.campaign(s, id)
			c.propose(s, id)
			c.commit(s, id)
			c.rollBack(s, id)
			for _, other := range modelNodes {
				if other != id {
					c.replicate(s, id, other)
					c.hear(s, id, other)
				}
			}
		}
	}
	return c
}

func (c *modelChecker) reach(s modelState) {
	for _, n := range s.nodes {
		s.broken = s.broken || s.confirmedAt > 0 && n.commit >= s.confirmedAt && n.log[s.confirmedAt-1] != s.confirmed
	}
	if _, seen := c.seen[s]; !seen {
		c.seen[s], c.queue, c.broken = struct{}{}, append(c.queue, s), c.broken || s.broken
	}
}

// campaign asks each set of the others for their votes.
func (c *modelChecker) campaign(from modelState, id int) {
	n := &from.nodes[id]
	if n.hearing || n.end() < n.floor || int(n.term) >= c.terms || int(n.length) >= *modelEntries || !slices.Contains(n.members().allVoters(), uint64(id)) {
		return
	}
	for asked := 0; asked < 16; asked += 2 {
		s := from
		var votes [4]bool
		for _, other := range modelNodes {
			if v := &s.nodes[other]; (other == id || asked>>other&1 == 1) && !v.hearing && v.term <= n.term {
				v.follow(n.term + 1)
				votes[other] = n.end() >= max(v.end(), v.floor)
			}
		}
		if n.members().quorum(func(node uint64) bool { return votes[node] }) {
			s.nodes[id].leads = true
			s.nodes[id].add(id, firstOfTerm)
		}
		c.reach(s)
	}
}

func (c *modelChecker) propose(s modelState, id int) {
	n := &s.nodes[id]
	if !n.leads || n.termAt(n.commit) != n.term || int(n.length) >= *modelEntries {
		return
	}
	if next := s; !s.written {
		next.written = true
		next.nodes[id].add(id, aWrite)
		c.reach(next)
	}
	if last := n.changeUpTo(n.length); last.at <= n.commit && last.kind < endPromotion && (id != 3 || last.kind != noEntry) {
		n.add(id, max(last.kind+1, beginDemotion))
		c.reach(s)
	}
}

func (c *modelChecker) replicate(s modelState, id, to int) {
	n, f := &s.nodes[id], &s.nodes[to]
	if !n.leads || f.hearing || f.term > n.term {
		return
	}
	f.follow(n.term)
	index := int8(0)
	for index < n.length && f.log[index] == n.log[index] {
		index++
	}
	if index < n.length {
		s.broken = index < f.commit
		clear(f.log[index:])
		f.log[index], f.length = n.log[index], index+1
		index++
	}
	f.commit, n.match[to] = max(f.commit, min(n.commit, index)), max(n.match[to], index)
	c.reach(s)
}

func (c *modelChecker) commit(from modelState, id int) {
	for index := from.nodes[id].commit + 1; from.nodes[id].leads && index <= from.nodes[id].length; index++ {
		s := from
		n := &s.nodes[id]
		if n.termAt(index) != n.term || !n.members().quorum(func(node uint64) bool { return int(node) == id || n.match[node] >= index }) {
			continue
		}
		n.commit, s.broken = index, slices.Max(n.match[:]) < index // One copy is never enough.
		if at := slices.IndexFunc(n.log[:index], func(e modelEntry) bool { return e.kind == aWrite }); at >= 0 {
			s.confirmed, s.confirmedAt = n.log[at], int8(at+1)
		}
		n.leads = slices.Contains(n.members().allVoters(), uint64(id))
		c.reach(s)
	}
}

// rollBack restarts a node with each beginning of its log, and the least that it can have known then.
func (c *modelChecker) rollBack(s modelState, id int) {
	if s.struck {
		return
	}
	s.struck = true
	for n := s.nodes[id]; n.length >= 0; n.length-- {
		clear(n.log[n.length:])
		s.nodes[id] = modelNode{log: n.log, length: n.length, term: n.termAt(n.length), commit: n.changeUpTo(n.changeUpTo(n.length).at - 1).at, hearing: true}
		c.reach(s)
	}
}

// hear is the rule of doubt.go.
func (c *modelChecker) hear(s modelState, id, from int) {
	n, peer := &s.nodes[id], &s.nodes[from]
	if !n.hearing || n.heard[from] {
		return
	}
	told := peer.changeUpTo(peer.commit)
	if c.namesOldMembers {
		told = peer.changeUpTo(told.at - 1)
	}
	n.told = slices.MaxFunc([]lastChange{n.told, n.changeUpTo(n.commit), told}, func(a, b lastChange) int { return int(a.at - b.at) })
	n.heard[from], n.term, n.floor = true, max(n.term, peer.term), max(n.floor, peer.end())
	if !slices.ContainsFunc(membersAfter[n.told.kind].allVoters(), func(voter uint64) bool {
		return int(voter) != id && !n.heard[voter] && (voter != 3 || !c.excusesThird)
	}) {
		c.restartedWithoutThird = c.restartedWithoutThird || id != 3 && !n.heard[3]
		n.hearing, n.heard, n.told = false, [4]bool{}, lastChange{}
	}
	c.reach(s)
}

func TestNoOrderOfEventsLosesAWriteWhileAVoteGoesAndReturns(t *testing.T) {
	t.Parallel()
	c := checkModel(modelRules{terms: *modelTerms})
	t.Logf("%d states with an old disk", len(c.seen))
	require.False(t, c.broken)
	require.True(t, c.restartedWithoutThird)

	for _, mistake := range []modelRules{{terms: 2, excusesThird: true}, {terms: 2, namesOldMembers: true}} {
		require.True(t, checkModel(mistake).broken, "%+v", mistake)
	}
}
