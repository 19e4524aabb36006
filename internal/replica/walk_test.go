package replica

import (
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var modelWalks = flag.Int("model.walks", 100, "how many random walks the larger model makes for each set of rules")

// tick is what a node does by itself from time to time.
func (w *walk) tick(n *walkNode) {
	w.broadcast(n, (*walk).introduced)
	if n.inDoubt() || !n.leads && n.members().joint() {
		w.broadcast(n, (*walk).asked)
	}
	if slices.ContainsFunc(w.ids, func(id uint64) bool { return w.nodes[id].hollow }) {
		w.broadcast(n, (*walk).fetched)
	}
	w.replicate(n)
}

// crash restarts a node on its machine.
func (w *walk) crash(id uint64) {
	if n := w.nodes[id]; n.shutOut {
		w.start(id, n.walkDisk, nil, true)
	} else {
		w.start(id, n.walkDisk, &n.walkSeal, true)
	}
}

func (w *walk) wipe(id uint64) {
	w.start(id, walkDisk{term: 1, log: w.committed[:1], commit: 1, blank: true}, nil, true)
}

// wanderer deals out the faults of a walk.
type wanderer struct {
	*walk
	rng *rand.Rand
	// overlaps lets a disk be lost while another is old, after which the group may wait for ever.
	overlaps bool

	disks  map[uint64][]walkDisk
	ended  map[uint64][]walkNode // machines, as they were between two runs
	old    map[uint64]bool       // until the node has caught up
	parked *walkNode             // a run that is cut off from all, while another has its id
}

// spares reports whether the other disks can make up for a node's.
func (w *wanderer) spares(id uint64, wiping bool) bool {
	bad := 0
	for _, other := range w.ids {
		n := w.nodes[other]
		w.old[other] = w.old[other] && (n.inDoubt() || n.shutOut)
		lost := n.blank && !n.sure()
		outranked := slices.ContainsFunc(w.ids, func(peer uint64) bool { return n.pins[other].Before(w.nodes[peer].pins[other]) }) // It will lose its seal.
		if other != id && (w.old[other] || w.parked != nil && w.parked.id == other || !w.overlaps && (outranked || !n.sure())) && (!w.overlaps || !wiping && !lost || w.parked != nil) {
			bad++
		}
	}
	return bad < w.copies/2
}

func (w *wanderer) harm(n *walkNode) {
	id, byClock := n.id, w.rng.IntN(4) > 0
	twin := w.parked != nil && w.parked.id == id
	roll := w.rng.IntN(12)
	switch {
	case roll < 4 && (!twin || w.spares(id, false)):
		w.ended[id], w.old[id] = append(w.ended[id], *n), w.old[id] || twin
		w.crash(id)
		return
	case roll < 6 && twin && (!w.old[id] || w.overlaps):
		w.nodes[id], w.parked = w.parked, n
		return
	case !w.spares(id, roll == 6):
		return
	case roll == 6:
		w.wipe(id)
	case roll == 7:
		w.start(id, n.walkDisk, nil, byClock)
	case roll < 10 && !w.overlaps && len(w.ended[id]) > 0:
		was := w.ended[id][max(0, len(w.ended[id])-1-w.rng.IntN(2))]
		w.nodes[id] = &was
		w.crash(id)
	case roll == 10 && w.parked == nil && !w.overlaps && !w.old[id] && !n.shutOut:
		w.parked = n
		fallthrough
	default:
		w.start(id, w.disks[id][w.rng.IntN(len(w.disks[id]))], nil, byClock)
	}
	if w.old[id] = true; w.rng.IntN(2) == 0 { // It comes back on the other side.
		w.apart = slices.DeleteFunc(slices.Clone(w.ids), func(other uint64) bool { return other == id || !w.reaches(id, other) })
	}
}

// wander makes random steps. Fewer than half of the disks are old, lost or copied at one time, but crashes come at any time.
func (w *walk) wander(seed uint64, overlaps bool) {
	rng := rand.New(rand.NewPCG(seed, 0))
	faults := &wanderer{walk: w, rng: rng, overlaps: overlaps, disks: map[uint64][]walkDisk{}, ended: map[uint64][]walkNode{}, old: map[uint64]bool{}}
	var late []walkMessage
	anyNode := func() uint64 { return w.ids[rng.IntN(len(w.ids))] }
	for step := 0; step < 500 && w.broken == ""; step++ {
		n := w.nodes[anyNode()]
		faults.disks[n.id] = append(faults.disks[n.id], n.walkDisk)
		switch roll := rng.IntN(50); {
		case roll < 3 || len(w.apart) >= w.copies && roll%4 == 0:
			w.apart = []uint64{anyNode(), anyNode()}[:rng.IntN(3)]
		case roll < 8:
			faults.harm(n)
		case roll < 14 && !n.leads:
			w.campaign(n)
		case roll < 22 && n.leads:
			w.add(n, nil)
		case roll < 28 && n.leads:
			w.toggleVotes(n, anyNode(), anyNode())
		case roll < 32 && n.leads:
			w.broadcast(n, (*walk).offered)
		default:
			w.tick(n)
		}
		for range rng.IntN(4) {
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

// settleWithout cuts some nodes off, and lets the others talk. A node that was shut out is started again.
func (w *walk) settleWithout(away ...uint64) (present []uint64) {
	w.apart = away
	present = slices.DeleteFunc(slices.Clone(w.ids), func(id uint64) bool { return slices.Contains(away, id) })
	for _, id := range slices.Concat(present, present, present) {
		if w.nodes[id].shutOut {
			w.crash(id)
		}
		w.tick(w.nodes[id])
		w.flush()
	}
	return present
}

// writeWithout gives each of the other nodes its turns. It returns the leader that has committed a new write, if any has.
func (w *walk) writeWithout(away ...uint64) *walkNode {
	present := w.settleWithout(away...)
	for _, id := range slices.Concat(present, present, present) {
		n, before := w.nodes[id], len(w.committed)
		for _, other := range present { // as a pre-vote does
			n.follow(w.nodes[other].term)
		}
		w.campaign(n)
		if w.settleWithout(away...); n.leads && n.commit == len(n.log) && len(w.committed) > before {
			return n
		}
	}
	return nil
}

// makeWhole gives the group all its voters, and returns them if it has made progress at each step.
func (w *walk) makeWhole() []uint64 {
	leader := w.writeWithout()
	for _, id := range slices.Concat(w.ids, w.ids) { // A leader may lose its lead over a promotion.
		if leader != nil && len(leader.members().Voters) < w.copies && !slices.Contains(leader.members().Voters, id) {
			w.toggleVotes(leader, id)
			leader = w.writeWithout()
		}
	}
	if leader == nil {
		return nil
	}
	return leader.members().Voters
}

// walkStops must not stop a group. Each returns the nodes that stay away. Of five voters, one more is away or lost each time.
var walkStops = map[string]func(w *walk, b uint64, rest []uint64) (away []uint64){
	"a crash while others are away": func(w *walk, b uint64, rest []uint64) []uint64 {
		w.settleWithout(rest...)
		w.crash(b)
		w.crash(b)
		return rest
	},
	"nodes die during a rebuild": func(w *walk, b uint64, rest []uint64) []uint64 {
		w.wipe(b)
		w.broadcast(w.nodes[b], (*walk).asked)
		w.flush()
		return rest
	},
	"a crash and wipes overlap": func(w *walk, b uint64, rest []uint64) []uint64 {
		for _, id := range rest {
			w.wipe(id)
		}
		w.crash(b)
		return nil
	},
	"all crash but the spare node": func(w *walk, _ uint64, rest []uint64) []uint64 {
		for _, id := range w.committed.members().Voters {
			w.crash(id)
		}
		return rest
	},
}

func TestEveryWalkKeepsItsWritesAndCanGoOn(t *testing.T) {
	t.Parallel()
	for _, copies := range []int{3, 5} {
		for seed := range uint64(*modelWalks) {
			w := newWalk(walkRules{copies: copies})
			w.wander(seed, true)
			w.writeWithout()
			require.Empty(t, w.broken, "%d copies, seed %d, with a lost disk beside an old one", copies, seed)

			w = newWalk(walkRules{copies: copies})
			w.wander(seed, false)
			require.Empty(t, w.broken, "%d copies, seed %d", copies, seed)
			for _, name := range slices.Sorted(maps.Keys(walkStops)) {
				voters := w.makeWhole()
				require.Len(t, voters, copies, "%d copies, seed %d: no progress with all up", copies, seed)
				require.NotNil(t, w.writeWithout(walkStops[name](w, voters[0], voters[1:1+copies/2])...), "%d copies, seed %d: no progress after %s", copies, seed, name)
				require.Empty(t, w.broken, "%d copies, seed %d", copies, seed)
			}
		}
	}
}

func anyWalkBreaks(t *testing.T, rules walkRules) bool {
	for seed := range uint64(3000) {
		w := newWalk(rules)
		if w.wander(seed, rules.believesBlanks); w.broken != "" {
			t.Logf("walk %d finds %+v", seed, rules)
			return true
		}
	}
	return false
}

func TestTheWalksFindPlantedMistakes(t *testing.T) {
	t.Parallel()
	for _, rules := range []walkRules{
		{copies: 3, takesOldAnswers: true}, {copies: 3, takesOldSnapshots: true}, {copies: 5, shrinksToMajority: true}, {copies: 5, excusesSilent: true},
		{copies: 3, needsNoVouch: true}, {copies: 3, anyVouches: true}, {copies: 3, believesBlanks: true},
	} {
		assert.True(t, anyWalkBreaks(t, rules), "%+v", rules)
	}
}

// A copy of A takes over and confirms a write with B. Then B goes back to before that, and meets only the original.
func TestACopyAndAnOldDiskLoseAWriteOnlyIfTheSealGoesBackWithTheDisk(t *testing.T) {
	t.Parallel()
	const a, b, c, spare = 1, 2, 3, 4
	for _, withSeal := range []bool{false, true} {
		w := newWalk(walkRules{copies: 3})
		require.NotNil(t, w.writeWithout(c, spare))
		original, before := w.nodes[a], *w.nodes[b]
		w.start(a, original.walkDisk, nil, true)
		w.crash(b)
		w.settleWithout()
		require.NotNil(t, w.writeWithout(c, spare))
		if w.nodes[a], w.nodes[b] = original, &before; withSeal {
			w.crash(b)
		} else {
			w.start(b, before.walkDisk, nil, true)
		}
		w.writeWithout(c, spare)
		require.Equal(t, withSeal, w.broken != "")
	}
}

// A copy of B takes over and confirms a write with C. The original then restarts, and a node that knows nothing of that vouches for it.
func TestASealedStartMustNotOutrankACopy(t *testing.T) {
	t.Parallel()
	const a, b, c, spare = 1, 2, 3, 4
	for _, outranks := range []bool{false, true} {
		w := newWalk(walkRules{copies: 3, outranksWhenSealed: outranks})
		require.NotNil(t, w.writeWithout())
		w.settleWithout(a, c)
		original := w.nodes[b]
		w.start(b, original.walkDisk, nil, true)
		w.settleWithout(spare)
		require.NotNil(t, w.writeWithout(a, spare))
		w.nodes[b] = original
		w.crash(b)
		w.settleWithout(a, c)
		w.writeWithout(c)
		require.Equal(t, outranks, w.broken != "")
	}
}

// The original A and B's disk are the same in both runs, and C is silent in both. So no rule can let only the first go on.
func TestInAPairAnOldDiskBesideACopyLooksLikeAReboot(t *testing.T) {
	t.Parallel()
	const a, b, c, spare = 1, 2, 3, 4
	for _, copied := range []bool{false, true} {
		w := newWalk(walkRules{copies: 3})
		w.toggleVotes(w.writeWithout(c, spare), c)
		require.Len(t, w.writeWithout(c, spare).members().allVoters(), 2)
		original, disk := w.nodes[a], w.nodes[b].walkDisk
		if copied {
			w.start(a, original.walkDisk, nil, true)
			w.settleWithout()
			require.NotNil(t, w.writeWithout(c, spare))
			w.nodes[a] = original
		}
		w.start(b, disk, nil, true)
		wrote := w.writeWithout(c, spare) != nil
		require.Equal(t, []bool{!copied, copied}, []bool{wrote && w.broken == "", w.broken != ""})
	}
}
