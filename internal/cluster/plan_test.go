package cluster

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/replica"
)

// model is a cluster with no I/O: Raft groups reduced to their members, driven
// by the real planner and the real steps.
type model struct {
	t       *testing.T
	rng     *rand.Rand
	layout  *layout
	groups  []*ledGroup
	held    map[NodeID]map[int]bool // true once the replica has the data
	down    map[NodeID]bool
	patient bool // no node is taken for dead
	full    map[NodeID]bool
	room    map[NodeID]int // so many shards fill its disk
	apps    map[NodeID][]string
	zones   zoning
	nextID  NodeID
	copied  int // replicas built
	refills int // those of them that left a disk full
}

func newModel(t *testing.T, seed uint64, nodes, shards, replicas int) *model {
	return foundModel(t, seed, zoning{}, nodes, shards, replicas)
}

func foundModel(t *testing.T, seed uint64, zones zoning, nodes, shards, replicas int) *model {
	m := &model{t: t, zones: zones, rng: rand.New(rand.NewPCG(seed, 1)), held: map[NodeID]map[int]bool{}, down: map[NodeID]bool{}, apps: map[NodeID][]string{}}
	var members []member
	for range nodes {
		members = append(members, m.newNode(""))
	}
	m.layout = newLayout("test", shards, replicas, members)
	for slot, place := range m.layout.Place {
		m.groups = append(m.groups, &ledGroup{Slot: slot, Leader: place[0], Voters: slices.Clone(place)})
		for _, id := range place {
			m.held[id][slot] = true
		}
	}
	return m
}

func (m *model) newNode(addr string) member {
	m.nextID++
	m.held[m.nextID] = map[int]bool{}
	if addr == "" {
		addr = fmt.Sprintf("n%d:1", m.nextID)
	}
	return member{ID: m.nextID, Addr: addr, Zone: m.zones[m.nextID]}
}

func (m *model) apply(ch change) { require.NoError(m.t, ch.apply(m.layout)) }

func (m *model) join(addr string) {
	n := m.newNode(addr)
	m.apply(change{Kind: changeJoin, Node: n.ID, Addr: n.Addr})
}

func (m *model) picture() *picture {
	p := newPicture(m.layout.clone())
	for _, n := range m.layout.Nodes {
		if m.down[n.ID] {
			continue
		}
		r := &report{Version: m.layout.Version, Apps: m.apps[n.ID], Zone: m.zones[n.ID]}
		r.Health.DiskFull, r.Space = m.full[n.ID] || m.space(n.ID).Spare < 0, m.space(n.ID)
		for slot, built := range m.held[n.ID] {
			if r.Held = append(r.Held, slot); !built {
				r.Unready, r.Arriving = r.Unready+1, r.Arriving+1
			}
		}
		for _, g := range m.groups {
			if m.refresh(g); g.Leader == n.ID {
				r.Led = append(r.Led, *g)
			}
		}
		p.add(n.ID, r)
	}
	return p
}

// space counts each shard as one byte.
func (m *model) space(id NodeID) (s replica.Space) {
	for slot, built := range m.held[id] {
		if built && slot != m.layout.metaSlot() {
			s.Used++
		}
	}
	s.Spare = int64(cmp.Or(m.room[id], 1<<20)) - 1 - s.Used
	return s
}

func (m *model) refresh(g *ledGroup) {
	g.Live = slices.DeleteFunc(slices.Concat(g.Voters, g.Learners), func(id NodeID) bool { return m.down[id] })
	g.CaughtUp = slices.DeleteFunc(slices.Clone(g.Live), func(id NodeID) bool { return !m.held[id][g.Slot] })
	g.Whole = without(g.CaughtUp, g.Leader)
	g.Away = slices.DeleteFunc(slices.Concat(g.Voters, g.Learners), func(id NodeID) bool { return !m.down[id] })
	if m.down[g.Leader] {
		g.Leader = g.Live[0]
	}
}

func (m *model) good(g *ledGroup) (n int) {
	for _, id := range g.Voters {
		if !m.down[id] && m.held[id][g.Slot] {
			n++
		}
	}
	return n
}

// round lets the controller act once, and each group perhaps.
func (m *model) round() {
	p := m.picture()
	ctl := &controller{c: New(Config{Logger: slog.New(slog.DiscardHandler)}), nodes: map[NodeID]*history{}}
	for _, n := range p.Nodes {
		ctl.nodes[n.ID] = &history{zoneOut: time.Unix(0, 0)} // whatever is down or up has been so for ever
		if m.patient {
			ctl.nodes[n.ID].heard = time.Now()
		}
	}
	ctl.record(p, time.Now())
	ctl.revise(m.layout, p, time.Now())
	for _, moves := range p.planLeads(p.up) {
		for _, move := range moves {
			require.True(m.t, m.held[move.To][move.Slot] && !m.down[move.To], "a lead went to a replica that is behind")
			m.groups[move.Slot].Leader = move.To
		}
	}
	for id := range p.reports {
		for _, slot := range p.leftovers(id) {
			require.False(m.t, m.groups[slot].has(id), "a member's replica was dropped")
			delete(m.held[id], slot)
		}
	}
	for _, g := range m.groups {
		if m.rng.IntN(3) > 0 {
			m.step(g)
		}
	}
}

func (m *model) step(g *ledGroup) {
	for _, id := range g.Learners {
		if !m.down[id] && !m.held[id][g.Slot] && m.rng.IntN(2) == 0 {
			m.held[id][g.Slot] = true
			if m.copied++; m.space(id).Spare < 0 {
				m.refills++
			}
		}
	}
	m.refresh(g)
	before, s := m.good(g), nextStep(m.layout, g)
	switch s.kind {
	case stepAdd:
		g.Learners, m.held[s.node][g.Slot] = append(slices.Clone(g.Learners), s.node), false
	case stepPromote:
		g.Voters, g.Learners = append(without(g.Voters, s.replace), s.node), without(g.Learners, s.node)
	case stepDemote:
		g.Voters, g.Learners = without(g.Voters, s.node), append(slices.Clone(g.Learners), s.node)
	case stepRemove:
		g.Voters, g.Learners = without(g.Voters, s.node), without(g.Learners, s.node)
	case stepTransfer:
		g.Leader = s.node
	}
	require.Contains(m.t, g.Voters, g.Leader)
	wanted := slices.DeleteFunc(slices.Clone(m.layout.Place[g.Slot]), func(id NodeID) bool { return m.down[id] })
	require.GreaterOrEqual(m.t, m.good(g), min(before, len(wanted)), "step %+v lost a good copy", s)
	require.Greater(m.t, 2*m.good(g), len(g.Voters), "step %+v lost the majority", s)
}

func (m *model) settle() Status {
	for range 500 {
		m.round()
		if p := m.picture(); p.allSettled() && p.atRest() {
			return p.status()
		}
	}
	require.FailNow(m.t, "never settled", "%+v", m.layout)
	return Status{}
}

func spread(s Status, of func(NodeStatus) int) int {
	var counts []int
	for _, n := range s.Nodes {
		if n.State == "up" {
			counts = append(counts, of(n))
		}
	}
	return slices.Max(counts) - slices.Min(counts)
}

func replicasOf(n NodeStatus) int { return n.Replicas }
func leadsOf(n NodeStatus) int    { return n.Leads }

// live goes through some joins, wipes, deaths, returns, drains and removals.
func (m *model) live(rng *rand.Rand) {
	for range 8 {
		active := slices.DeleteFunc(slices.Clone(m.layout.Nodes), func(n member) bool { return n.Draining || m.down[n.ID] })
		n := active[rng.IntN(len(active))]
		// A failure is survivable only from a cluster with three good copies of everything.
		canFail := len(active) >= 3 && !slices.ContainsFunc(m.groups, func(g *ledGroup) bool { return m.good(g) < max(3, len(g.Voters)) })
		switch event := rng.IntN(7); {
		case event == 0 && canFail:
			m.down[n.ID] = true
		case event == 1 && canFail:
			m.down[n.ID] = true
			m.join(n.Addr)
		case event == 2 && len(active) > 1:
			m.apply(change{Kind: changeDrain, Node: n.ID})
		case event == 3 && len(active) > 1:
			m.apply(change{Kind: changeRemove, Node: n.ID})
		case event == 4:
			for _, n := range m.layout.Nodes {
				m.down[n.ID] = n.Addr == ""
				m.apply(change{Kind: changeResume, Node: n.ID})
			}
		default:
			m.join("")
		}
		for range rng.IntN(12) { // so the next event may come in mid-move
			m.round()
		}
	}
}

func TestAnyHistorySettlesWithoutLosingCopies(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 0))
			m := newModel(t, seed, 1+rng.IntN(6), 1+rng.IntN(32), []int{1, 3, 3, 3, 5}[rng.IntN(5)])
			m.live(rng)
			s := m.settle()
			require.LessOrEqual(t, spread(s, replicasOf), 1, "%+v", s.Nodes)
			if !slices.ContainsFunc(s.Nodes, func(n NodeStatus) bool { return n.State == "dead" }) {
				require.True(t, s.Balanced, "%+v", s)
			}
		})
	}
}

func TestANewClusterIsBalancedAsFounded(t *testing.T) {
	for _, size := range [][2]int{{1, 64}, {2, 64}, {3, 64}, {3, 1}, {4, 64}, {5, 64}, {7, 64}, {12, 64}, {9, 4}, {64, 256}} {
		s := newModel(t, 0, size[0], size[1], 3).picture().status()
		require.True(t, s.Balanced, "%v: %+v", size, s.Nodes)
	}
}

func TestGrowingCopiesLittleMoreThanTheNewShare(t *testing.T) {
	m := newModel(t, 0, 3, 64, 3)
	m.join("")
	m.join("")
	s := m.settle()
	require.LessOrEqual(t, m.copied, 2*(64*3/5+1)+2) // and the meta group, twice
	require.LessOrEqual(t, spread(s, leadsOf), 1)
}

func TestLeadsReturnAFewAtATimeAndOnlyWhenReady(t *testing.T) {
	m := newModel(t, 0, 3, 64, 3)
	m.down[1] = true
	m.picture()
	m.down[1] = false
	p := m.picture()
	count := func(ready func(NodeID) bool) (n int) {
		for _, moves := range p.planLeads(ready) {
			for _, move := range moves {
				if move.To == 1 {
					n++
				}
			}
		}
		return n
	}
	require.Zero(t, count(func(id NodeID) bool { return id != 1 }))
	require.Equal(t, leadsPerRound, count(p.up))
}

func TestANodeMayLeadWhileOtherReplicasAreStillArriving(t *testing.T) {
	p := newModel(t, 0, 3, 12, 3).picture()
	p.reports[1].Boot, p.reports[2].Boot = "a", "b"
	ctl, start := &controller{nodes: map[NodeID]*history{}}, time.Now()
	ctl.record(p, start)
	p.reports[1].Unready, p.reports[1].Arriving = 4, 4
	p.reports[2].Unready, p.reports[2].Arriving = 4, 3
	later := start.Add(steadyAfter)
	ctl.record(p, later)
	require.Equal(t, start, ctl.nodes[1].steady)
	require.Equal(t, later, ctl.nodes[2].steady, "a voter that is behind holds its node's leads back")
}

func TestOnlyNodesWithTheNewestAppsLead(t *testing.T) {
	m := newModel(t, 0, 3, 12, 3)
	m.apps = map[NodeID][]string{1: {"a@9"}, 2: {"a@10"}, 3: {"a@10"}}
	s := m.settle()
	require.Equal(t, []int{0, 6, 6}, []int{s.Nodes[0].Leads, s.Nodes[1].Leads, s.Nodes[2].Leads})

	require.True(t, ahead([]string{"a@1", "b@1"}, []string{"a@1"}))
	require.False(t, ahead([]string{"a@2"}, []string{"a@1", "b@1"}), "neither covers the other, so both may lead")
	require.False(t, ahead([]string{"a@1"}, []string{"a@1"}))
}

func TestShardsLeaveFullDisksUntilTheyCanCommit(t *testing.T) {
	m := newModel(t, 1, 3, 8, 3)
	m.full = map[NodeID]bool{1: true, 2: true}
	m.join("")
	m.settle()
	for _, g := range m.groups[:8] {
		require.False(t, slices.Contains(g.Voters, 1) && slices.Contains(g.Voters, 2), "shard %d", g.Slot)
	}
}

// A node leaves a shard's place when its move begins, and is still the only voter.
func TestAShardWithoutALeaderMayNeedAnyNode(t *testing.T) {
	m := newModel(t, 1, 4, 1, 1)
	m.layout.Place[0] = []NodeID{2}
	p := m.picture()
	p.groups[0] = nil
	delete(p.reports, 1)
	require.Equal(t, 1, p.needing(1))
}

func TestOneNewNodeRelievesTwoFullOnesWithoutFillingThemAgain(t *testing.T) {
	for seed := range uint64(20) {
		m := newModel(t, seed, 2, 8, 2)
		m.room = map[NodeID]int{1: 8, 2: 8}
		for _, g := range m.groups {
			g.Leader = 2 // Its disk was the last to fill.
		}
		m.join("")
		s := m.settle()
		require.Empty(t, s.Problems)
		require.LessOrEqual(t, spread(s, replicasOf), 1)
		require.Zero(t, m.refills, "a move filled a disk")
	}
}

func TestADrainThatCannotFitIsNotBalanced(t *testing.T) {
	m := newModel(t, 1, 1, 8, 1)
	m.room = map[NodeID]int{2: 6}
	m.join("")
	m.apply(change{Kind: changeDrain, Node: 1})
	s := m.settle()
	require.False(t, s.Balanced)
	require.Equal(t, []string{"n1:1 is being drained, but no other disk has room for 3 of its copies"}, s.Problems)
	m.room = nil
	require.True(t, m.settle().Balanced)
}

// A voter whose disk is full is sent nothing, and so stays behind.
func TestALeaderMovesAwayWhileAnotherVoterIsBehind(t *testing.T) {
	l := newModel(t, 1, 4, 1, 3).layout
	l.Place[0] = []NodeID{4, 2, 3}
	g := &ledGroup{Leader: 1, Voters: []NodeID{1, 2, 3}, Learners: []NodeID{4}, Live: []NodeID{1, 2, 3, 4}, CaughtUp: []NodeID{1, 2, 4}}
	require.Equal(t, step{kind: stepTransfer, node: 2}, nextStep(l, g))
	g.Leader = 2
	require.Equal(t, step{kind: stepPromote, node: 4, replace: 1}, nextStep(l, g))
}

func TestANodeThatWentDownBeforeItsCopiesCameIsRemovedAtOnce(t *testing.T) {
	t.Parallel()
	for nodes := 1; nodes <= 5; nodes++ {
		m := newModel(t, 1, nodes, 16, 3)
		m.join("")
		late := m.nextID
		m.layout.Place = m.picture().plan()
		m.down[late] = true
		for _, g := range m.groups {
			m.step(g)
		}
		m.layout.member(late).Draining, m.layout.member(late).Leaving = true, true
		for range 10 { // It is never declared dead.
			m.layout.Place = m.picture().plan()
			for _, g := range m.groups {
				m.step(g)
				require.GreaterOrEqual(t, len(g.Voters), m.layout.copies(g.Slot, nodes))
			}
		}
		require.True(t, m.picture().unneeded(late), "%d nodes", nodes)
		require.LessOrEqual(t, m.copied, 1, "only the membership group may have grown meanwhile")
	}
}

func TestADownNodeCanBeRemovedWhileALiveOnesRemovalWaitsForIt(t *testing.T) {
	for seed := range uint64(200) {
		m := newModel(t, seed, 3+int(seed%5), 8, 3)
		order := m.rng.Perm(len(m.layout.Nodes))
		live, down := m.layout.Nodes[order[0]].ID, m.layout.Nodes[order[1]].ID
		m.patient = true
		m.apply(change{Kind: changeRemove, Node: live})
		if len(order) >= 5 && seed%2 == 0 {
			m.layout.Place = m.picture().plan() // The other goes down only once that has begun.
		}
		m.down[down] = true
		m.rounds(20)
		m.apply(change{Kind: changeRemove, Node: down})
		m.rounds(100)
		require.True(t, m.picture().unneeded(down), "seed %d", seed)
		require.True(t, m.picture().unneeded(live), "seed %d", seed)
	}
}
