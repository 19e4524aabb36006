package layers

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/storetest"
)

// modelLoad gives a shard 300 MB of stages of real sizes. It returns how often a row is merged, and the mean and the most of its layers.
func modelLoad(t *testing.T, passing, indexed bool) (merges, mean float64, most int) {
	rng := rand.New(rand.NewPCG(1, 0))
	m, c := new(Merger), &candidate{planner: planner{busy: map[layerID]bool{}, passable: map[layerID]bool{}}}
	var stored, written int64
	var id, sum uint64
	for stored < 300<<20 {
		id++
		l := Layer{layerID: layerID{kv.TagStage, id}, bytes: int64(50 * min(45*math.Exp(2.9*math.Abs(rng.NormFloat64())), 60_000))}
		c.layers, stored, c.passable[l.layerID] = append(c.layers, l), stored+l.bytes, passing && !l.small()
		if indexed {
			c.covered = len(c.layers)
		}
		if next := c.choose(due, math.MaxInt64); next.inputs != nil {
			job, at := m.newMerge(c, next), slices.IndexFunc(c.layers, next.inputs[0].is)
			job.output.bytes, written = next.bytes, written+next.bytes
			require.Equal(t, planOf(job.inputs).bytes, next.bytes)
			c.layers = slices.Replace(c.layers, at, at+len(next.inputs), append(job.passed, job.output)...)
			clear(c.busy)
		}
		most, sum = max(most, len(c.layers)), sum+uint64(len(c.layers))
	}
	return float64(written) / float64(stored), float64(sum) / float64(id), most
}

func TestPassingOverLargeStagesLeavesFewLayersForFewMerges(t *testing.T) {
	t.Parallel()
	_, without, _ := modelLoad(t, false, false)
	merges, mean, most := modelLoad(t, true, false)
	t.Logf("%.2f merges of a row, and %.0f layers against %.0f", merges, mean, without)
	require.Less(t, mean, 0.75*without)
	require.Less(t, merges, 2.2)
	require.LessOrEqual(t, most, whileRead.crowded)
}

func TestLayersThatTheIndexHasAreMergedLess(t *testing.T) {
	t.Parallel()
	read, _, _ := modelLoad(t, true, false)
	merges, _, most := modelLoad(t, true, true)
	require.Less(t, merges, 0.6*read)
	require.LessOrEqual(t, most, whileIndexed.crowded)
}

func TestLayersThatTheIndexHasHoldUpNoLoadBeforeTheyAreCrowded(t *testing.T) {
	p := planner{layers: make([]Layer, whileIndexed.crowded+mostInputs), covered: whileIndexed.crowded}
	require.False(t, p.strained())
	p.covered = len(p.layers) - strainedLayers
	require.True(t, p.strained())
	require.True(t, (&planner{layers: make([]Layer, mostLayers), covered: mostLayers}).strained())
}

func TestAGatheringPassesOnlyStagesWhoseReposItHasNotMet(t *testing.T) {
	storetest.EachSeed(t, 2, func(t *testing.T, d *storetest.Disk) {
		m := NewAppModel(d).Lead()
		large := func(repo uint32) {
			c, value := m.Draft(repo, 300, 0), make([]byte, smallBytes+directBytes)
			c.Put(Space{testApps[0], repo}, []byte("large"), value)
			m.Private[Place{testApps[0], repo, "large"}] = string(value)
			c.Publish()
		}
		m.Draft(1, 50, 1).Publish()
		large(2)
		for range whileRead.gathered / 2 {
			m.Draft(2, 50, 1).Publish() // These also delete rows of the large stage.
		}
		large(1)
		m.Draft(3, 50, 1).Publish()
		m.Settle()

		c := &candidate{planner: planner{busy: map[layerID]bool{}}, shard: m.Shard}
		require.NoError(t, c.read(m.View, nil))
		require.NoError(t, m.merger.newMerge(c, c.choose(due, math.MaxInt64)).run(t.Context(), unguarded))
		m.Compare()
		layers := m.Layers()
		require.Equal(t, []uint32{2, 0, 1}, []uint32{layers[0].repo, layers[1].repo, layers[2].repo})
		require.Zero(t, layers[0].last, "a backup would take it for all that was published up to it")
		require.Equal(t, layers[2].last-1, layers[1].last)
	})
}

func TestOnlyAnOverdueDeletionIsMergedAcrossABackup(t *testing.T) {
	now := actor.At(time.Now())
	p := planner{apps: math.MaxUint64, shards: 1, cuts: cuts{1, 3}, now: now.Add(time.Hour)}
	for n := range uint64(5) {
		p.layers = append(p.layers, Layer{layerID: layerID{kv.TagMerged, n}, last: n + 1, bytes: 100, since: now, apps: purgeBit * min(n, 1)})
	}
	require.Empty(t, p.choose(rewrite, math.MaxInt64).inputs)
	require.Len(t, p.choose(spare, math.MaxInt64).inputs, 2)
	p.now = now.Add(RewriteAfter)
	require.True(t, slices.Equal(p.layers[:3], p.choose(rewrite, math.MaxInt64).inputs))
}
