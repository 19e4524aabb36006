package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// loadedModel gives a model's nodes the workload that their leads make.
type loadedModel struct {
	*model
	mover   mover
	backlog map[NodeID]time.Duration
	gauges  map[NodeID]*gauge
	now     time.Time
	moves   int
}

func newLoadedModel(t *testing.T, nodes int) *loadedModel {
	m := &loadedModel{model: newModel(t, 0, nodes, 64, 3), gauges: map[NodeID]*gauge{}, backlog: map[NodeID]time.Duration{}, now: time.Now()}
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
		busy, leads := map[NodeID]float64{}, map[NodeID]int{}
		for slot, g := range p.groups[:p.Shards] {
			busy[g.Leader] += cost(g.Leader, slot)
			leads[g.Leader]++
		}
		for id, r := range p.reports {
			m.backlog[id] = max(0, m.backlog[id]+time.Duration((busy[id]-1)*float64(time.Second)))
			r.Work = m.gauges[id].read(workload{Busy: min(busy[id], 1), Backlog: m.backlog[id]}, leads[id], m.now)
		}
		before := m.moves
		for from, moves := range m.mover.plan(p, p.up, m.now) {
			for _, move := range moves {
				if move.Relief {
					m.gauges[from].relieved(m.now)
				}
				m.groups[move.Slot].Leader = move.To
				m.groups[move.Slot].Term++
				m.moves++
			}
		}
		require.True(m.t, !p.anyBehind() || m.moves <= before+1, "%d leads moved at once", m.moves-before)
	}
	return p
}

func TestANodeThatIsBehindIsRelievedUntilItsWorkEnds(t *testing.T) {
	for _, slowCost := range []float64{0.25, 0.55} {
		m := newLoadedModel(t, 12)
		slowFirst := func(id NodeID, _ int) float64 { return map[bool]float64{true: slowCost, false: 0.1}[id == 1] }
		p := m.run(time.Minute, slowFirst)
		require.False(t, p.anyBehind())
		require.Less(t, p.reports[1].Work.Busy, fullBusy)
		require.True(t, p.status().Balanced)

		moves := m.moves
		m.run(20*time.Minute, slowFirst)
		require.Equal(t, moves, m.moves, "nothing moves while the work stays the same")

		p = m.run(2*calmAfter, func(NodeID, int) float64 { return 0.01 })
		require.GreaterOrEqual(t, len(p.reports[1].Led), 4)
	}
}

func TestNothingMovesWithoutCoresToSpareOrForAMoment(t *testing.T) {
	m := newLoadedModel(t, 3)
	for range 10 {
		m.run(reliefBacklog, func(NodeID, int) float64 { return 0 })
		m.run(2*time.Second, func(id NodeID, _ int) float64 { return map[NodeID]float64{1: 0.1}[id] })
	}
	m.run(time.Minute, func(id NodeID, _ int) float64 { return map[bool]float64{true: 0.1, false: 0.04}[id == 1] })
	m.run(time.Minute, func(NodeID, int) float64 { return 0.1 })
	require.Zero(t, m.moves)
}

func TestAShardThatFillsAnyNodeIsLeftToWork(t *testing.T) {
	m := newLoadedModel(t, 3)
	changes, leader := 0, m.groups[0].Leader
	for range 600 {
		if m.run(time.Second, func(_ NodeID, slot int) float64 { return map[int]float64{0: 1.2}[slot] }); m.groups[0].Leader != leader {
			changes, leader = changes+1, m.groups[0].Leader
		}
	}
	require.LessOrEqual(t, changes, 2)
}

func TestWhileANodeIsBehindLeadsMoveOneAtATime(t *testing.T) {
	m := newLoadedModel(t, 3)
	for slot := range m.layout.Shards {
		m.groups[slot].Leader = NodeID(1 + slot%2)
	}
	p := m.picture()
	p.reports[2].Work.Backlog = 2 * time.Second
	count := func(after time.Duration) (moves int) {
		for _, own := range m.mover.plan(p, p.up, m.now.Add(after)) {
			moves += len(own)
		}
		return moves
	}
	require.Equal(t, []int{1, 0, 1}, []int{count(0), count(surveyEvery), count(moveSpacing)})
	p.reports[3].Work.Busy = 0.9
	require.Zero(t, count(time.Minute), "the node without leads has no cores to spare")
	p.reports[1].Fitness.Unfit = "its disk is slow"
	require.Equal(t, leadsPerRound, count(time.Minute), "broken hardware does not wait")
}

func TestANodeThatHasTakenTooMuchGivesItBack(t *testing.T) {
	m := newLoadedModel(t, 3)
	m.run(30*time.Second, func(id NodeID, _ int) float64 { return map[bool]float64{true: 0.01, false: 0.06}[id == 1] })
	require.Greater(t, m.moves, 4)
	require.LessOrEqual(t, m.moves, int(30*time.Second/reliefBacklog), "its load must have time to show")
	require.False(t, m.run(2*time.Minute, func(NodeID, int) float64 { return 0.04 }).anyBehind())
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
