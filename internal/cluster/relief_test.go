package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// loadedModel gives a model's nodes the workload that their leads make.
type loadedModel struct {
	*model
	relief relief
	gauges map[NodeID]*gauge
	now    time.Time
	moves  int
}

func newLoadedModel(t *testing.T, nodes int) *loadedModel {
	m := &loadedModel{model: newModel(t, 0, nodes, 64, 3), gauges: map[NodeID]*gauge{}, now: time.Now()}
	m.settle()
	for _, n := range m.layout.Nodes {
		m.gauges[n.ID] = &gauge{}
	}
	return m
}

// run surveys and moves for a time, with cost as what a lead takes of a node. It returns the last picture.
func (m *loadedModel) run(d time.Duration, cost func(id NodeID, slot int) float64) (p *picture) {
	for end := m.now.Add(d); m.now.Before(end); m.now = m.now.Add(time.Second) {
		p = m.picture()
		busy := map[NodeID]float64{}
		for slot, g := range p.groups[:p.Shards] {
			busy[g.Leader] += cost(g.Leader, slot)
		}
		for id, r := range p.reports {
			r.Work = m.gauges[id].read(min(busy[id], 1), m.now)
		}
		for _, plan := range []map[NodeID][]leadMove{m.relief.plan(p, p.up, m.now), p.planLeads(p.up)} {
			for from, moves := range plan {
				for _, move := range moves {
					if move.Relief {
						m.gauges[from].relieved(m.now)
					}
					m.groups[move.Slot].Leader = move.To
					m.moves++
				}
			}
		}
	}
	return p
}

func TestASlowNodeIsRelievedUntilItsWorkEnds(t *testing.T) {
	m := newLoadedModel(t, 12)
	slowFirst := func(id NodeID, _ int) float64 { return map[bool]float64{true: 0.25, false: 0.1}[id == 1] }
	p := m.run(time.Minute, slowFirst)
	for id, r := range p.reports {
		require.Less(t, r.Work.Busy, fullBusy, "node %v", id)
	}
	require.True(t, p.status().Balanced)

	moves := m.moves
	m.run(2*reliefRest, slowFirst)
	require.Equal(t, moves, m.moves, "nothing moves while the work stays the same")

	p = m.run(2*calmAfter, func(NodeID, int) float64 { return 0 })
	require.GreaterOrEqual(t, p.status().Nodes[0].Leads, 4)
}

func TestNothingIsRelievedWithoutCoresToSpareOrForAMoment(t *testing.T) {
	m := newLoadedModel(t, 3)
	m.run(time.Minute, func(NodeID, int) float64 { return 0.05 })
	for range 10 {
		m.run(time.Second, func(NodeID, int) float64 { return 0 })
		m.run(reliefAfter-time.Second, func(id NodeID, _ int) float64 { return map[NodeID]float64{1: 1}[id] })
	}
	require.Zero(t, m.moves)
}

func TestAShardThatFillsAnyNodeIsLeftToWork(t *testing.T) {
	m := newLoadedModel(t, 3)
	changes, leader := 0, m.groups[0].Leader
	for range reliefRest / time.Second {
		if m.run(time.Second, func(_ NodeID, slot int) float64 { return map[int]float64{0: 1}[slot] }); m.groups[0].Leader != leader {
			changes, leader = changes+1, m.groups[0].Leader
		}
	}
	require.LessOrEqual(t, changes, 2)
}

func TestAReturningNodeTakesLeadsFromTheNodeWithMostFirst(t *testing.T) {
	m := newLoadedModel(t, 3)
	for slot := range m.layout.Shards {
		m.groups[slot].Leader = NodeID(1 + oneIf(slot >= 21))
	}
	p := m.picture()
	moves := p.planLeads(p.up)
	require.Empty(t, moves[1])
	require.NotEmpty(t, moves[2])
}
