package cluster

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADrainThatWaitsForTheOtherNodeOfItsZoneSaysSo(t *testing.T) {
	m := foundModel(t, 1, zoning{1: "a", 2: "b", 3: "c", 4: "a", 5: "b", 6: "c"}, 6, 4, 3)
	// It shares no group with the drained node.
	down := m.layout.Nodes[slices.IndexFunc(m.layout.Nodes, func(n member) bool { return !slices.Contains(m.layout.Place[m.layout.metaSlot()], n.ID) })]
	drained := (down.ID+2)%6 + 1
	m.apply(change{Kind: changeDrain, Node: drained})
	require.Empty(t, m.picture().whyUndrainable(drained))
	m.down[down.ID] = true
	require.Contains(t, m.picture().whyUndrainable(drained), down.Addr)
}
