package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDutiesAreEvenAndOnlyAnAbsentMembersMove(t *testing.T) {
	l := &layout{Nodes: []member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}}
	holders := func(silent ...NodeID) (ids []NodeID) {
		answers := rollCall{}
		for _, id := range silent {
			answers[id] = absent
		}
		for job := range 12 {
			id, _ := l.onDuty(job, answers)
			ids = append(ids, id)
		}
		return ids
	}
	require.Equal(t, []NodeID{1, 2, 3, 4, 1, 2, 3, 4, 1, 2, 3, 4}, holders())
	require.Equal(t, []NodeID{1, 3, 3, 4, 1, 4, 3, 4, 1, 1, 3, 4}, holders(2))
	require.Equal(t, make([]NodeID, 12), holders(1, 2, 3, 4))

	l.Nodes[0].Draining, l.Nodes[2].Dead = true, true
	holder, passed := l.onDuty(0, rollCall{2: absent})
	require.Equal(t, NodeID(4), holder)
	require.Equal(t, []NodeID{2}, passed, "only a node that may come back is asked again")
}
