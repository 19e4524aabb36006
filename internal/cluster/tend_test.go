package cluster

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func (m *model) rounds(n int) {
	for range n {
		m.round()
	}
}

// Nodes go away while replicas are moving, and return before they are taken for dead.
func TestANodeThatIsAwayKeepsItsVotes(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 3))
			replicas := []int{3, 3, 5}[seed%3]
			m := newModel(t, seed, replicas+rng.IntN(3), 8, replicas)
			m.patient = true
			for range 3 {
				m.join("")
				m.rounds(rng.IntN(4))
				for range replicas / 2 {
					m.down[m.layout.Nodes[rng.IntN(len(m.layout.Nodes))].ID] = true
				}
				m.rounds(30)
				for _, g := range m.groups {
					require.Greater(t, len(g.Voters)/2+1, replicas/2, "a write would rest on a minority of the copies: %+v", g)
					require.GreaterOrEqual(t, len(g.Voters), replicas, "the return of a node would not make up for the loss of another: %+v", g)
				}
				clear(m.down)
				require.True(t, m.settle().Balanced)
			}
		})
	}
}

func TestACopyThatIsBeingMovedAwayIsKeptThroughItsNodesAbsence(t *testing.T) {
	l := newModel(t, 1, 4, 1, 3).layout
	l.Place[0] = []NodeID{1, 2, 4}
	g := &ledGroup{Leader: 1, Voters: []NodeID{1, 2}, Learners: []NodeID{3, 4}, Live: []NodeID{1, 2, 4}, CaughtUp: []NodeID{1, 2}, Away: []NodeID{3}}
	require.Equal(t, step{kind: stepWait}, nextStep(l, g))
	g.Live, g.Whole, g.Away = []NodeID{1, 2, 3, 4}, []NodeID{2, 3}, nil
	require.Equal(t, step{kind: stepPromote, node: 3}, nextStep(l, g), "it need not catch up first")
}

func TestAMoveToANodeThatDiesNeverLeavesOneVoter(t *testing.T) {
	m := inZones(t, "aabbcc", 1, 3)
	m.setZone("c", true)
	m.settle()
	g := m.groups[0]
	follower := without(g.Voters, g.Leader)[0]
	m.layout.Place[0] = []NodeID{g.Leader, 5, 6}
	require.Equal(t, step{kind: stepWait}, nextStep(m.layout, g))
	m.settle()
	require.True(t, slices.Contains(m.layout.Place[0], follower) && slices.Contains(g.Voters, follower))
}

// A node takes only so many replicas at a time, so a disk that is copied during growth has shards with no second place.
func TestASoleVoterHearsEveryMemberThatMayHaveGotItsShardSince(t *testing.T) {
	m := newModel(t, 1, 1, 1, 3)
	m.join("")
	c := New(Config{})
	c.publish(m.layout)
	require.Equal(t, []uint64{1, 2}, c.placed(0))
}

func TestNoLossOfNodesLeavesAWriteOnAMinorityOfTheCopies(t *testing.T) {
	for seed := range uint64(90) {
		replicas, spare := []int{4, 5, 7}[seed%3], int(seed/3%3)
		m := newModel(t, seed, replicas+spare, 4, replicas)
		m.patient = seed%5 == 0
		for _, i := range m.rng.Perm(replicas + spare)[:min(2, (replicas-1)/2)] {
			n := m.layout.Nodes[i]
			if m.down[n.ID] = true; m.rng.IntN(3) == 0 {
				m.join(n.Addr)
			}
		}
		for range 60 {
			m.round()
			for _, g := range m.groups[:m.layout.Shards] {
				require.Greater(t, len(g.Voters)/2+1, replicas/2, "seed %d: %+v", seed, g)
			}
		}
		for _, g := range m.groups[:m.layout.Shards] {
			require.True(t, m.patient || m.good(g) == min(replicas, len(m.picture().reports)), "seed %d: not rebuilt: %+v", seed, g)
		}
		for _, n := range m.layout.Nodes {
			if m.down[n.ID] {
				m.apply(change{Kind: changeRemove, Node: n.ID})
			}
		}
		require.True(t, m.settle().Balanced, "seed %d", seed)
	}
}

func TestStatusNamesTheCureIfOnlyTheMembershipGroupWaits(t *testing.T) {
	m := newModel(t, 1, 6, 1, 3)
	m.down[5], m.groups[1].Leader = true, 0
	p := m.picture()
	p.reports[1].Awaited = []NodeID{5}
	require.Contains(t, p.status().Problems, "n1:1 has restarted, and does not vote until it hears from n5:1, or is told to trust its disk: start that node, or run "+trustOrRecover)
}
