package store

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// modelLoad gives a shard stages of real sizes. It returns how often a row is merged, and the mean and the most of its layers.
func modelLoad(t *testing.T, bytes int64, passing bool) (merges, mean float64, most int) {
	rng := rand.New(rand.NewPCG(1, 0))
	m, c := new(Merger), &candidate{planner: planner{busy: map[layerID]bool{}, passable: map[layerID]bool{}}}
	var stored, written int64
	var id, sum uint64
	for stored < bytes {
		id++
		l := Layer{layerID: layerID{kv.TagStage, id}, bytes: int64(50 * min(45*math.Exp(2.9*math.Abs(rng.NormFloat64())), 60_000))}
		c.layers, stored, c.passable[l.layerID] = append(c.layers, l), stored+l.bytes, passing && !l.small()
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
	_, without, _ := modelLoad(t, 300<<20, false)
	merges, mean, most := modelLoad(t, 300<<20, true)
	t.Logf("%.2f merges of a row, and %.0f layers against %.0f", merges, mean, without)
	require.Less(t, mean, 0.75*without)
	require.Less(t, merges, 2.2)
	require.LessOrEqual(t, most, crowdedLayers)
}

func TestAGatheringPassesOnlyStagesWhoseReposItHasNotMet(t *testing.T) {
	eachSeed(t, 2, func(t *testing.T, d *disk) {
		m := newAppModel(d).lead()
		large := func(repo uint32) {
			c, value := m.draft(repo, 300, 0), make([]byte, smallBytes+directBytes)
			c.Put(Space{testApps[0], repo}, []byte("large"), value)
			m.private[place{testApps[0], repo, "large"}] = string(value)
			c.publish()
		}
		m.draft(1, 50, 1).publish()
		large(2)
		for range gatherLayers / 2 {
			m.draft(2, 50, 1).publish() // These also delete rows of the large stage.
		}
		large(1)
		m.draft(3, 50, 1).publish()
		m.settle()

		c := &candidate{planner: planner{busy: map[layerID]bool{}}, shard: m.Shard}
		require.NoError(t, c.read(m.View))
		require.NoError(t, m.merger.newMerge(c, c.choose(due, math.MaxInt64)).run(t.Context(), unguarded))
		m.compare()
		layers := m.layers()
		require.Equal(t, []uint32{2, 0, 1}, []uint32{layers[0].repo, layers[1].repo, layers[2].repo})
		require.Zero(t, layers[0].last, "a backup would take it for all that was published up to it")
		require.Equal(t, layers[2].last-1, layers[1].last)
	})
}
