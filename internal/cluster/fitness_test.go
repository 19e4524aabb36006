package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAReluctantNodeWorksOnlyWhereNoOtherCan(t *testing.T) {
	p := newModel(t, 1, 3, 6, 3).picture()
	for want, answers := range map[NodeID]rollCall{1: {1: unfit, 2: absent, 3: absent}, 2: {1: distant}, 3: {1: unfit, 2: absent, 3: distant}} {
		holder, _ := p.onDuty(0, answers)
		require.Equal(t, want, holder)
	}

	p.reports[2].Fitness.Distant = true
	require.Len(t, p.planLeads(p.up)[2], 2)
	p.reports[1].Work.Relieved, p.reports[3].Work.Relieved = true, true
	require.Empty(t, p.planLeads(p.up), "the near nodes have no cores to spare")
	p.reports[2].Fitness.Unfit = "its disk is slow"
	require.Len(t, p.planLeads(p.up)[2], 2, "full cores are better than an unfit node")
}
