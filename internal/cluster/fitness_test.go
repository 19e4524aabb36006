package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyANodeThatIsFurtherThanMostIsDistant(t *testing.T) {
	for _, tt := range []struct {
		millis []time.Duration
		want   []NodeID
	}{
		{[]time.Duration{1, 1, 80}, []NodeID{3}},
		{[]time.Duration{10, 10, 1, 1, 1}, []NodeID{1, 2}},
		{[]time.Duration{1, 1, 4}, nil},
		{[]time.Duration{60, 80, 90}, nil},
		{[]time.Duration{0, 0, 80}, nil}, // The others have yet to measure.
	} {
		p := newModel(t, 1, len(tt.millis), 4, 3).picture()
		for i, millis := range tt.millis {
			p.reports[NodeID(i+1)].Distance = millis * 1e6
		}
		var got []NodeID
		for _, m := range p.Nodes {
			if p.distant(m.ID) {
				got = append(got, m.ID)
			}
		}
		require.Equal(t, tt.want, got, "%d", tt.millis)
	}
}

func TestAFlawThatComesAndGoesChangesTheVerdictOnce(t *testing.T) {
	var f fitness
	verdict, changes, now := "", 0, time.Now()
	pass := func(d time.Duration, flaw string) {
		for end := now.Add(d); now.Before(end); now = now.Add(surveyEvery) {
			if next := f.judge(verdict, flaw, now); next != verdict {
				verdict, changes = next, changes+1
			}
		}
	}
	for range 10 {
		pass(20*time.Second, "")
		pass(5*time.Second, "distant")
	}
	require.Equal(t, 1, changes)
	pass(time.Minute, "")
	require.Empty(t, verdict)
}

func TestAnUnfitNodeWorksOnlyWhereNoOtherCan(t *testing.T) {
	p := newModel(t, 1, 3, 6, 3).picture()
	p.member(1).Unfit = "distant"
	holder, _ := p.onDuty(0, nil)
	require.Equal(t, NodeID(2), holder)
	holder, _ = p.onDuty(0, []NodeID{2, 3})
	require.Equal(t, NodeID(1), holder)

	require.Len(t, p.planLeads(p.up)[1], 2)
	p.reports[2].Work.Relieved, p.reports[3].Work.Relieved = true, true
	require.Empty(t, p.planLeads(p.up), "the near nodes have no cores to spare")
}
