package replica

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var modelWalks = flag.Int("model.walks", 300, "how many random walks the larger model makes for each set of rules")

// tick is what a node does by itself from time to time.
func (w *walk) tick(n *walkNode) {
	if n.inDoubt() {
		w.broadcast(n.id, n.walkDisk, (*walk).asked)
	}
	if slices.ContainsFunc(w.ids, func(id uint64) bool { return w.nodes[id].hollow }) {
		w.broadcast(n.id, n.walkDisk, (*walk).fetched)
	}
	w.outlive(n)
	w.replicate(n)
}

// wander makes random steps. A disk is rolled back only while no other is in doubt, but plain restarts come at any time.
func (w *walk) wander(seed uint64) {
	rng, disks := rand.New(rand.NewPCG(seed, 0)), map[uint64][]walkDisk{}
	var late []walkMessage
	anyNode := func() uint64 { return w.ids[rng.IntN(w.copies)] }
	for step := 0; step < 400 && w.broken == ""; step++ {
		n := w.nodes[anyNode()]
		disks[n.id] = append(disks[n.id], n.walkDisk)
		switch roll := rng.IntN(40); {
		case roll < 2 || len(w.apart) == w.copies-1 && roll%2 == 0:
			w.apart = []uint64{anyNode(), anyNode()}[:rng.IntN(3)]
		case roll < 3:
			w.restart(n.id, n.walkDisk)
		case roll < 6 && !slices.ContainsFunc(w.ids, func(id uint64) bool { return id != n.id && w.nodes[id].inDoubt() }):
			w.restart(n.id, disks[n.id][rng.IntN(len(disks[n.id]))])
			if rng.IntN(2) == 0 { // It comes back on the other side.
				w.apart = slices.DeleteFunc(slices.Clone(w.ids), func(id uint64) bool { return id == n.id || !w.reaches(n.id, id) })
			}
		case roll < 10 && !n.leads:
			w.campaign(n)
		case roll < 18 && n.leads:
			w.add(n, nil)
		case roll < 28 && n.leads:
			w.toggleVote(n, anyNode())
		case roll < 32 && n.leads:
			w.broadcast(n.id, n.walkDisk, (*walk).offered)
		default:
			w.tick(n)
		}
		for range rng.IntN(3) {
			flying := w.flying
			w.flying = nil
			for _, m := range flying {
				arrives := w.reaches(m.from, m.to) && rng.IntN(3) > 0
				if arrives {
					w.deliver(m)
				}
				if rng.IntN(10) == 0 { // It is lost, or comes much later, perhaps for the second time.
					late = append(late, m)
				} else if !arrives {
					w.flying = append(w.flying, m)
				}
			}
			if len(late) > 0 {
				w.deliver(late[rng.IntN(len(late))])
			}
		}
	}
}

// flush delivers all that can arrive, and loses the rest.
func (w *walk) flush() {
	for ; len(w.flying) > 0; w.flying = w.flying[1:] {
		if m := w.flying[0]; w.reaches(m.from, m.to) {
			w.deliver(m)
		}
	}
}

// writeWithout cuts some nodes off, and gives each of the others its turns. It returns the leader that has committed a new write, if any has.
func (w *walk) writeWithout(away ...uint64) *walkNode {
	w.apart = away
	present := slices.DeleteFunc(slices.Clone(w.ids), func(id uint64) bool { return slices.Contains(away, id) })
	settle := func() {
		for _, id := range slices.Concat(present, present, present) {
			w.tick(w.nodes[id])
			w.flush()
		}
	}
	for _, id := range slices.Concat(present, present, present) {
		settle()
		n, before := w.nodes[id], len(w.committed)
		for _, other := range present { // as a pre-vote does
			n.follow(w.nodes[other].term)
		}
		w.campaign(n)
		if settle(); n.leads && n.commit == len(n.log) && len(w.committed) > before {
			return n
		}
	}
	return nil
}

// makeWhole gives every node its vote, and reports whether the group has made progress at each step.
func (w *walk) makeWhole() bool {
	leader := w.writeWithout()
	for _, id := range slices.Concat(w.ids, w.ids) { // A leader may lose its lead over a promotion.
		if leader != nil && !slices.Contains(leader.members().Voters, id) {
			w.toggleVote(leader, id)
			leader = w.writeWithout()
		}
	}
	return leader != nil
}

// loseLast has the last node away for long enough to lose its vote, where it would.
func (w *walk) loseLast() (last uint64) {
	last = uint64(w.copies)
	if leader := w.writeWithout(last); leader != nil && w.copies == 3 {
		w.toggleVote(leader, last)
		w.writeWithout(last)
	}
	return last
}

func TestEveryWalkKeepsItsWritesAndCanGoOn(t *testing.T) {
	t.Parallel()
	for _, copies := range []int{3, 5} {
		for seed := range uint64(*modelWalks) {
			w := newWalk(walkRules{copies: copies})
			first := w.nodes[1].walkDisk
			w.wander(seed)
			require.Empty(t, w.broken, "%d copies, seed %d", copies, seed)
			require.True(t, w.makeWhole(), "%d copies, seed %d: no progress with all up", copies, seed)
			away := w.loseLast()
			w.restart(1, first)
			require.NotNil(t, w.writeWithout(away), "%d copies, seed %d: no progress with one away and one old disk", copies, seed)
			require.Empty(t, w.broken, "%d copies, seed %d", copies, seed)
		}
	}
}

func anyWalkBreaks(rules walkRules) bool {
	for seed := range uint64(*modelWalks) {
		w := newWalk(rules)
		if w.wander(seed); w.broken != "" {
			return true
		}
	}
	return false
}

func TestTheWalksFindPlantedMistakes(t *testing.T) {
	t.Parallel()
	for _, rules := range []walkRules{
		{copies: 3, takesOldAnswers: true}, {copies: 3, takesOldSnapshots: true}, {copies: 5, shrinksToMajority: true},
	} {
		require.True(t, anyWalkBreaks(rules), "%+v", rules)
	}
}

// K120: a pair can have any two of these three.
func TestNoRuleLetsAPairRideOutBothARestartAndALoss(t *testing.T) {
	t.Parallel()
	type outcome struct{ safe, ridesOutRestart, ridesOutLoss bool }
	for rules, want := range map[walkRules]outcome{
		{copies: 3}:                       {true, true, false},
		{copies: 3, outlivesSilent: true}: {false, true, true},
		{copies: 3, outlivesSilent: true, hearsLearners: true}: {true, false, true},
	} {
		restarted, bereft := newWalk(rules), newWalk(rules)
		restarted.loseLast()
		restarted.restart(1, restarted.nodes[1].walkDisk)
		bereft.loseLast()
		require.Equal(t, want, outcome{!anyWalkBreaks(rules), restarted.writeWithout(3) != nil, bereft.writeWithout(2) != nil}, "%+v", rules)
	}
}

func TestFiveVotersWithTwoAwayCannotRideOutARestartSafely(t *testing.T) {
	t.Parallel()
	for _, excusesSilent := range []bool{false, true} {
		w := newWalk(walkRules{copies: 5, excusesSilent: excusesSilent})
		require.NotNil(t, w.writeWithout(4, 5))
		w.restart(3, w.nodes[3].walkDisk)
		require.Equal(t, excusesSilent, w.writeWithout(4, 5) != nil)
		require.Equal(t, excusesSilent, anyWalkBreaks(w.walkRules))
	}
}
