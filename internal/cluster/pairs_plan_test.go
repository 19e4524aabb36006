package cluster

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/version"
)

// midMove has one shard of two copies on its way from node 2 to node 3, when node 4 has replaced the disk of its other holder.
func midMove(t *testing.T) *model {
	m := newModel(t, 1, 3, 1, 2)
	m.layout.Active, m.layout.Place[0] = version.Sixth, []NodeID{1, 3}
	m.groups[0] = &ledGroup{Leader: 2, Voters: []NodeID{1, 2}, Learners: []NodeID{3}}
	m.held[3][0], m.down[1] = true, true
	m.join("n1:1")
	return m
}

// The leader has yet to notice the loss. It can be told to go on only if it is in the place.
func TestARepairKeepsTheOnlyVoterThatCanOutliveALostOne(t *testing.T) {
	require.ElementsMatch(t, []NodeID{2, 3}, midMove(t).picture().plan()[0])
}

// Only node 2 can show that it has committed nothing more with node 1.
func TestTheHeirInTheMiddleOfAChangeIsTheThirdVoter(t *testing.T) {
	m := midMove(t)
	m.layout.Place[0], m.layout.member(1).Outlived, m.groups[0].Leader = []NodeID{3, 4}, true, 0
	p := m.picture()
	p.reports[3].Pairs = p.pairsOf(replica.Status{Voters: []uint64{1, 2, 3}, Changing: true, Partners: []uint64{1}}, 3)
	require.Equal(t, []pair{{Other: 1, Heir: 2}}, p.survivals(3))
}

func TestStatusNamesTheCureIfOnlyTheMembershipGroupWaits(t *testing.T) {
	m := newModel(t, 1, 6, 1, 3)
	m.down[5], m.groups[1].Leader = true, 0
	p := m.picture()
	p.reports[1].Awaited = []NodeID{5}
	require.True(t, slices.Contains(p.status().Problems, "n1:1 has restarted, and does not vote until it hears from n5:1, or is told to trust its disk"))
}
