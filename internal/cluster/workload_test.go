package cluster

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/fitness"
)

// loadedModel gives a model's nodes the workload that their leads make. A shard's backlog moves with its lead.
type loadedModel struct {
	*model
	mover   mover
	backlog [64]time.Duration
	// bulk is the work that can wait, in seconds of a sound node. speed is a node's share of such a node's CPU, if it is not 1.
	bulk   [64]float64
	speed  map[NodeID]float64
	gauges map[NodeID]*gauge
	now    time.Time
	// These add up over runs.
	moves, lateMoves, lateBatches int
	worst                         time.Duration
}

func newLoadedModel(t *testing.T, nodes int) *loadedModel {
	m := &loadedModel{model: newModel(t, 0, nodes, 64, 3), gauges: map[NodeID]*gauge{}, speed: map[NodeID]float64{}, now: time.Now()}
	m.settle()
	for _, n := range m.layout.Nodes {
		m.gauges[n.ID], m.speed[n.ID] = &gauge{}, 1
	}
	return m
}

// costs are what a lead takes of a sound node.
type costs func(id NodeID, slot int) float64

func each(cost float64) costs { return func(NodeID, int) float64 { return cost } }

// run surveys and moves for a time. It returns the last picture.
func (m *loadedModel) run(d time.Duration, cost costs) (p *picture) {
	for end := m.now.Add(d); m.now.Before(end); m.now = m.now.Add(surveyEvery) {
		p = m.picture()
		for id, r := range p.reports {
			r.Work = m.work(id, cost)
		}
		for from, moves := range m.mover.plan(p, p.up, m.now) {
			takers := map[NodeID]bool{}
			for _, move := range moves {
				if move.Relief {
					m.gauges[from].relieved(m.now)
				}
				if move.Slot < len(m.backlog) && m.backlog[move.Slot] > LateAge {
					takers[move.To] = true
					m.lateMoves++
				}
				m.groups[move.Slot].Leader = move.To
				m.groups[move.Slot].Term++
				m.moves++
			}
			m.lateBatches += len(takers)
		}
	}
	return p
}

// work has a node take the oldest events first, and then do what can wait.
func (m *loadedModel) work(id NodeID, cost costs) (w workload) {
	const tick = surveyEvery / 10
	own := m.led(id)
	for _, slot := range own {
		m.backlog[slot] += surveyEvery
	}
	whole := surveyEvery.Seconds() * m.speed[id]
	left := whole
	for left > 0 && len(own) > 0 {
		oldest := slices.MaxFunc(own, func(a, b int) int { return int(m.backlog[a] - m.backlog[b]) })
		if m.backlog[oldest] == 0 {
			break
		}
		m.backlog[oldest] -= tick
		left -= cost(id, oldest) * tick.Seconds()
	}
	left = max(left, 0)
	w.Busy = 1 - left/whole
	loading := slices.DeleteFunc(slices.Clone(own), func(slot int) bool { return m.bulk[slot] <= 0 })
	if w.Wanted = w.Busy; len(loading) > 0 {
		w.Wanted = 1
	}
	for _, slot := range loading {
		m.bulk[slot] -= left / float64(len(loading))
	}
	var waits []time.Duration
	w.Late = map[int]time.Duration{}
	for _, slot := range own {
		waits, w.Worst = append(waits, m.backlog[slot]), max(w.Worst, m.backlog[slot])
		if m.backlog[slot] > LateAge {
			w.Late[slot] = m.backlog[slot]
		}
	}
	w.Backlog, m.worst = max(0, fitness.Median(waits)), max(m.worst, w.Worst)
	return m.gauges[id].read(w, len(own), m.now)
}

func (m *loadedModel) led(id NodeID) (slots []int) {
	for slot := range m.layout.Shards {
		if m.groups[slot].Leader == id {
			slots = append(slots, slot)
		}
	}
	return slots
}

func TestASlowNodeSoonHasTheLeadsThatItCanCarryAndKeepsThem(t *testing.T) {
	for _, nodes := range []int{3, 12} {
		for _, speed := range []float64{0.02, 0.1, 1.0 / 3, 0.45} {
			m := newLoadedModel(t, nodes)
			cost := 0.5 * float64(nodes) / 64
			m.speed[1] = speed
			p := m.run(20*time.Second, each(cost))
			require.False(t, p.anyBehind(), "%d nodes, speed %v", nodes, speed)
			require.Less(t, m.worst, 5*time.Second, "%d nodes, speed %v", nodes, speed)
			require.GreaterOrEqual(t, len(m.led(1)), int(speed/cost/3), "%d nodes, speed %v", nodes, speed)

			m.run(10*time.Second, each(cost))
			moves := m.moves
			require.True(t, m.run(time.Second, each(cost)).status().Balanced)
			m.run(4*calmAfter, each(cost))
			if speed > 0.1 {
				require.Equal(t, moves, m.moves, "nothing moves while the work stays the same: %d nodes, speed %v", nodes, speed)
			}
			require.LessOrEqual(t, m.moves-moves, 4*leadsPerRound, "a node with no lead is tried once more: %d nodes, speed %v", nodes, speed)
			require.Less(t, m.worst, 5*time.Second, "%d nodes, speed %v", nodes, speed)

			m.speed[1] = 1
			m.run(time.Duration(2+3*oneIf(m.moves > moves))*calmAfter, each(cost/10))
			require.GreaterOrEqual(t, len(m.led(1)), 64/nodes-1)
		}
	}
}

func TestNothingMovesWithoutCoresToSpareOrForAMoment(t *testing.T) {
	m := newLoadedModel(t, 3)
	for range 10 {
		m.run(lateFor, each(0))
		m.run(2*time.Second, func(id NodeID, _ int) float64 { return map[NodeID]float64{1: 0.1}[id] })
	}
	m.run(time.Minute, func(id NodeID, _ int) float64 { return map[bool]float64{true: 0.1, false: 0.045}[id == 1] })
	m.run(time.Minute, each(0.1))
	require.Zero(t, m.moves)
}

func TestAShardThatFillsAnyNodeIsLeftToWork(t *testing.T) {
	m := newLoadedModel(t, 3)
	changes := func(seconds int) (n int) {
		for range seconds {
			leader := m.groups[0].Leader
			m.run(time.Second, func(_ NodeID, slot int) float64 { return map[int]float64{0: 1.2}[slot] })
			n += oneIf(m.groups[0].Leader != leader)
		}
		return n
	}
	require.LessOrEqual(t, changes(300), 4)
	require.Zero(t, changes(900))
}

// Each batch of late shards costs its taker one replay of the whole stream.
func TestAfterAnOverloadAllCoresWorkAndFewBacklogsAreReadAgain(t *testing.T) {
	m := newLoadedModel(t, 3)
	const cost = 0.018
	m.speed[1] = 0.6
	m.run(40*time.Second, each(4*cost))
	var owed float64
	for _, backlog := range m.backlog {
		owed += cost * backlog.Seconds()
	}
	least := time.Duration(owed / (2.6 - 64*cost) * float64(time.Second))
	require.False(t, m.run(least*5/4, each(cost)).anyBehind(), "the least is %s", least)
	require.LessOrEqual(t, m.lateBatches, 4)
}

func TestANodeWithNoLeadsTakesItsShareOfABacklogAtOnce(t *testing.T) {
	m := newLoadedModel(t, 3)
	for slot := range m.layout.Shards {
		m.groups[slot].Leader = NodeID(1 + slot%2)
	}
	p := m.picture()
	p.reports[1].Work = workload{Busy: 1, Backlog: time.Minute}
	p.reports[2].Work, p.reports[3].Work = p.reports[1].Work, workload{Busy: 0.45}
	m.mover.plan(p, func(NodeID) bool { return false }, m.now)
	require.GreaterOrEqual(t, len(m.mover.plan(p, p.up, m.now.Add(time.Second))[1]), 15)
}

func TestASoundNodeGetsItsLeadsBackUnderLoadAfterAStall(t *testing.T) {
	m := newLoadedModel(t, 3)
	m.speed[1] = 0.01
	m.run(3*time.Second, each(0.025))
	require.Less(t, len(m.led(1)), 10)
	m.speed[1] = 1
	m.run(calmAfter+30*time.Second, each(0.025))
	require.GreaterOrEqual(t, len(m.led(1)), 21)
}

func TestAFewLateShardsOnAFullNodeKeepTheirPlaceAndGetItsCores(t *testing.T) {
	m := newLoadedModel(t, 3)
	late := map[int]time.Duration{}
	for _, slot := range m.led(1)[:3] {
		late[slot] = time.Minute
	}
	p := m.picture()
	for range (lateFor + surveyEvery) / surveyEvery {
		p.reports[1].Work = workload{Busy: 1, Worst: time.Minute, Late: late}
		moves := m.mover.plan(p, p.up, m.now)[1]
		m.now, m.moves = m.now.Add(surveyEvery), m.moves+len(moves)
		require.False(t, slices.ContainsFunc(moves, func(move leadMove) bool { return late[move.Slot] > 0 }))
	}
	require.GreaterOrEqual(t, m.moves, 7)
}

func TestALoadDoesNotWaitForASlowNodeWhoseCommitsAreOnTime(t *testing.T) {
	const cost, work = 0.005, 5.0
	for _, speed := range []float64{1.0 / 3, 1} {
		m := newLoadedModel(t, 3)
		m.speed[1] = speed
		for slot := range m.bulk {
			m.bulk[slot] = work
		}
		least := time.Duration(64 * work / (2 + speed - 64*cost) * float64(time.Second))
		m.run(least*6/5, each(cost))
		require.LessOrEqual(t, slices.Max(m.bulk[:]), 0.0, "speed %v", speed)
		require.True(t, speed < 1 || m.moves <= 8, "%d moves among equals", m.moves)
	}
}

func TestWorkThatWouldYieldKeepsNoNodeFromTakingLateCommits(t *testing.T) {
	m := newLoadedModel(t, 3)
	for slot := range m.bulk {
		m.bulk[slot] = 1000
	}
	m.speed[1] = 0.2
	require.False(t, m.run(20*time.Second, each(0.02)).anyBehind())
	require.Less(t, m.worst, 5*time.Second)
}

func TestWhileANodeIsBehindLeadsMoveOneAtATimeForBalance(t *testing.T) {
	m := newLoadedModel(t, 3)
	for slot := range m.layout.Shards {
		m.groups[slot].Leader = NodeID(1 + slot%2)
	}
	p := m.picture()
	p.reports[2].Work.Backlog = reliefBacklog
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
	require.False(t, m.run(time.Minute, each(0.04)).anyBehind())
	require.Less(t, m.worst, 5*time.Second)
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

func TestAReturningNodeGetsNoLeadsUntilItWouldServeThemAtOnce(t *testing.T) {
	m := newLoadedModel(t, 3)
	for slot := range m.layout.Shards {
		m.groups[slot].Leader = NodeID(1 + slot%2)
	}
	p := m.picture()
	count := func(d time.Duration, w workload) (moves int) {
		p.reports[3].Work = w
		for end := m.now.Add(d); m.now.Before(end); m.now = m.now.Add(surveyEvery) {
			for _, own := range m.mover.plan(p, p.up, m.now) {
				moves += len(own)
			}
		}
		return moves
	}
	require.Zero(t, count(time.Minute, workload{Worst: LateAge}))
	require.Zero(t, count(steadyAfter, workload{}))
	require.Equal(t, 3, count(3*moveSpacing, workload{Busy: 0.5}), "it is busier than those that lead")
	require.Equal(t, leadsPerRound, count(surveyEvery, workload{}))
}

func TestADrainSparesTheNodeThatWasRelieved(t *testing.T) {
	m := newLoadedModel(t, 3)
	m.speed[1] = 0.2
	p := m.run(time.Minute, each(0.02))
	p.member(2).Draining = true
	moves := p.planLeads(p.up)[2]
	require.NotEmpty(t, moves)
	require.False(t, slices.ContainsFunc(moves, func(move leadMove) bool { return move.To == 1 }))
}
