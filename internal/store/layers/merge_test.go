package layers

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/storetest"
	"github.com/larkfeed/atmirror/internal/version"
)

// RunMerger returns once the merger has brought the layers to a state.
func (m *AppModel) RunMerger(until func([]Layer) bool) {
	ctx, stop := context.WithCancel(m.T.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { m.merger.Run(ctx, int(m.Shard)+1) })
	require.Eventually(m.T, func() bool { return until(m.Layers()) }, time.Minute, 5*time.Millisecond)
}

// afterPowerLoss returns the model over what its disk would hold.
func (m *AppModel) afterPowerLoss(unsyncedPercent int) *AppModel {
	after := NewAppModel(storetest.OpenDisk(m.T, 1, m.FS.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: m.Rand})))
	after.Private, after.Index, after.Sums, after.LastID = maps.Clone(m.Private), maps.Clone(m.Index), maps.Clone(m.Sums), m.LastID
	return after
}

func (m *AppModel) Fill() {
	for repo := range uint32(3) {
		m.Draft(1+repo, 1000, 1).Publish()
		m.Draft(1+repo, 50, 0).Publish()
	}
	m.Lead()
}

func TestPowerLossDuringAMergeLosesAndDoublesNothing(t *testing.T) {
	storetest.EachSeed(t, 2, func(t *testing.T, d *storetest.Disk) {
		m := NewAppModel(d).Lead()
		m.merger.ingestAbove = -1
		m.Fill()
		require.NoError(t, d.DB.Flush())
		var crashed []*AppModel
		crash := func() { crashed = append(crashed, m.afterPowerLoss(0), m.afterPowerLoss(50)) }
		require.NoError(t, m.mergeOf(0, len(m.Layers())).run(t.Context(), func(install func() error) error {
			crash()
			return install()
		}))
		crash()
		unlisted := crashed[2]
		require.Positive(t, unlisted.Count(kv.TagMerged), "the tables are durable before the list")
		require.Greater(t, len(unlisted.Layers()), 1)
		require.NoError(t, d.DB.Flush())
		crash()
		for _, after := range crashed {
			after.Compare()
			after.Lead().MergeAll()
			after.Compare()
			require.Equal(t, d.Count(kv.TagMerged), after.Count(kv.TagMerged), "an unlisted layer is left")
		}
	})
}

// Two merges of one shard take turns in writing their batches, and the power is cut after each has been flushed.
func TestSmallMergesIngestNothingAndLeaveNoStrays(t *testing.T) {
	t.Parallel()
	m := NewAppModel(storetest.NewDisk(t, 1)).Lead()
	for range 8 {
		m.Fill()
	}
	var crashed []*AppModel
	other, all := m.mergeOf(0, 2), len(m.Layers())
	require.NoError(t, m.mergeOf(2, all).run(t.Context(), func(fn func() error) error {
		err := errors.Join(fn(), m.DB.Flush())
		if crashed = append(crashed, m.afterPowerLoss(0)); len(crashed) == 1 {
			require.NoError(t, other.run(t.Context(), unguarded))
		}
		return err
	}))
	require.Greater(t, len(crashed), 1, "there was one batch")
	require.Zero(t, m.DB.Metrics().Ingest.Count)
	m.MergeAll()
	m.Compare()
	for _, after := range crashed {
		after.Compare()
		after.Lead().MergeAll()
		after.Compare()
		require.Equal(t, m.Count(kv.TagMerged), after.Count(kv.TagMerged), "an unlisted layer is left")
	}
}

func TestAMergeOfReplacedDataIsThrownAway(t *testing.T) {
	m := NewAppModel(storetest.NewDisk(t, 1)).Lead()
	m.Fill()
	replaced, before := errors.New("replaced"), m.Layers()
	require.ErrorIs(t, m.mergeOf(0, 2).run(t.Context(), func(func() error) error { return replaced }), replaced)
	require.Equal(t, before, m.Layers())
	require.Zero(t, m.Count(kv.TagMerged))
	left, err := m.FS.List(m.merger.Dir)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestAMergeNoticesALostBlock(t *testing.T) {
	m := NewAppModel(storetest.NewDisk(t, 1)).Lead()
	m.Fill()
	label, _, err := m.First(m.Shard.Key(kv.TagStage), nil)
	require.NoError(t, err)
	m.Write(func(w *store.Writes) { w.Delete(append(m.Shard.Key(kv.TagStage), label...)) })
	require.ErrorIs(t, m.mergeOf(0, len(m.Layers())).run(t.Context(), unguarded), store.ErrCorrupt)
}

func TestRowsOfPurgedReposAndDroppedAppsAreMergedAway(t *testing.T) {
	t.Parallel()
	m := NewAppModel(storetest.NewDisk(t, 1)).Lead()
	m.Fill()
	m.MergeAll()
	rowsLeft := func(gone func(Place) bool) func([]Layer) bool {
		maps.DeleteFunc(m.Private, func(at Place, _ string) bool { return gone(at) })
		maps.DeleteFunc(m.Index, func(at Place, _ string) bool { return gone(at) })
		maps.DeleteFunc(m.Sums, func(at Place, n int64) bool { return gone(at) || n == 0 })
		return func(l []Layer) bool {
			return len(l) == 1 && l[0].rows == int64(len(m.Private)+len(m.Index)+len(m.Sums))
		}
	}
	purge := m.Begin(2)
	purge.Purge()
	purge.Publish()
	m.Settle()
	m.RunMerger(rowsLeft(func(at Place) bool { return at.Repo == 2 }))
	m.Compare()
	m.Write(func(w *store.Writes) { w.DeleteApp(testApps[1]) })
	m.RunMerger(rowsLeft(func(at Place) bool { return at.App == testApps[1] }))
	m.Compare()
}

// The purge's own merge may have come before the drop, and kept the app's counters.
func TestAnErasureWaitsForTheRowsOfADroppedApp(t *testing.T) {
	t.Parallel()
	m := NewAppModel(storetest.NewDisk(t, 1)).Lead()
	m.Fill()
	m.MergeAll()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	dropped, err := m.merger.DropPurged(ended, m.Shard)
	require.NoError(t, err)
	require.True(t, dropped)
	m.Write(func(w *store.Writes) { w.DeleteApp(testApps[1]) })
	dropped, _ = m.merger.DropPurged(ended, m.Shard)
	require.False(t, dropped, "no merge has run")
}

// The rows of format 1 are in place, or in a stage that was being drained.
func TestFormat1RowsAreReadAndThenRewritten(t *testing.T) {
	t.Parallel()
	m := NewAppModel(storetest.NewDisk(t, 1))
	asFormat1 := func(repo uint32, put func(*store.Writes)) {
		c := m.Begin(repo)
		defer c.Close()
		for i := range 3000 {
			at := Place{testApps[i%2], repo, string(m.name())}
			s, name, value := Space{at.App, repo}, []byte(at.name), fmt.Sprint(i)
			c.Put(s, name, []byte(value))
			c.Index(s, name, []byte(value))
			c.Add(s, name, 1)
			m.Private[at], m.Index[at] = value, value
			m.Sums[Place{at.App, 0, at.name}]++
		}
		require.NoError(t, c.take(func(r *kv.Row) error {
			w, k := m.Shard.NewWrites(), append(m.Shard.Key(kv.TagApp), r.Key...)
			if appKind(r.Key) == kindCounter {
				w.Merge(k, r.Value)
			} else {
				w.Set(k, r.Value)
			}
			put(w)
			return nil
		}))
	}
	asFormat1(1, func(w *store.Writes) { m.Apply(w) })
	m.Compare()
	chunks := uint64(0)
	asFormat1(2, func(chunk *store.Writes) {
		chunks++
		m.Write(func(w *store.Writes) { w.Set(m.Shard.Key(kv.TagOldStage).U64(7).U64(chunks), chunk.Repr()) })
	})
	m.Write(func(w *store.Writes) { w.Set(m.Shard.Key(kv.TagOldPublished).U64(7), nil) })
	_, err := Sums(m.View, 1, nil)
	require.ErrorIs(t, err, store.ErrUpgrading)

	m.Lead().Compare()
	m.Fill()
	m.Compare()
	m.RunMerger(func(l []Layer) bool { return l[0].tag != kv.TagApp })
	m.Compare()
	require.Zero(t, m.Count(kv.TagApp)+m.Count(kv.TagOldStage)+m.Count(kv.TagOldPublished))
}

func TestMergedLayersAreNotCompacted(t *testing.T) {
	m := NewAppModel(storetest.NewDisk(t, 1)).Lead()
	m.Fill()
	m.MergeAll()
	tables := func() []pebble.SSTableInfo {
		prefix := m.Shard.Key(kv.TagMerged)
		levels, err := m.DB.SSTables(pebble.WithKeyRangeFilter(prefix, prefix.End()))
		require.NoError(t, err)
		return slices.Concat(levels...)
	}
	m.Write(func(w *store.Writes) { w.Set((m.Shard + 1).Key(kv.TagHeader), nil) })
	require.NoError(t, m.DB.Flush())
	require.Len(t, tables(), 1, "another table reaches across it")
}

// A replica that is dropped or replaced is deleted span by span. Each table of that flush costs a sync.
func TestDeletingAShardFlushesFewTables(t *testing.T) {
	for _, inPieces := range []bool{false, true} {
		m := NewAppModel(storetest.NewDisk(t, 1)).Lead()
		require.NoError(t, m.DB.Flush())
		before := m.DB.Metrics().Levels[0].TablesFlushed
		span := m.Shard.Key(kv.TagMerged)[:2].Clip()
		from := span.Tag(1)
		if inPieces { // as when a table has ended at a row
			from = layerID{kv.TagMerged, 7}.prefix(nil, m.Shard).Tag(partSummary)
		}
		require.NoError(t, m.DB.DeleteRange(from, span.End(), pebble.NoSync))
		require.NoError(t, m.DB.Flush())
		require.LessOrEqual(t, m.DB.Metrics().Levels[0].TablesFlushed-before, uint64(2))
	}
}

func TestDeletedLayersTakeNoOtherAlong(t *testing.T) {
	m := NewAppModel(storetest.NewDisk(t, 1)).Lead()
	m.Write(func(w *store.Writes) {
		deleteLayer(w, layerID{kv.TagMerged, 1})
		deleteLayer(w, layerID{kv.TagMerged, 3})
	})
	require.NoError(t, m.DB.Flush())
	between := layerID{kv.TagMerged, 2}.prefix(nil, m.Shard).Tag(partBlock)
	levels, err := m.DB.SSTables(pebble.WithKeyRangeFilter(between, between.End()))
	require.NoError(t, err)
	require.Empty(t, slices.Concat(levels...))
}

// Stages of real sizes arrive until a shard is as large as one of 16 billion records.
func TestDueMergesBoundLayersAndWrites(t *testing.T) {
	t.Parallel()
	rng, p := rand.New(rand.NewPCG(1, 0)), planner{}
	var stored, written int64
	most := 0
	for stored < 8<<30 {
		l := Layer{layerID: layerID{tag: kv.TagStage}, bytes: int64(32 * min(100+45*math.Exp(2.9*math.Abs(rng.NormFloat64())), 60_000))}
		p.layers, stored = append(p.layers, l), stored+l.bytes
		if next := p.choose(due, math.MaxInt64); next.inputs != nil {
			at := cap(p.layers) - cap(next.inputs)
			p.layers, written = slices.Replace(p.layers, at, at+len(next.inputs), Layer{bytes: next.bytes}), written+next.bytes
		}
		most = max(most, len(p.layers))
		require.False(t, p.strained(), "backfill would wait for a merge that is not due")
	}
	require.LessOrEqual(t, most, whileRead.crowded)
	require.Less(t, float64(written)/float64(stored), 5.5)
}

func TestADeletionWaitsForNoLongerThanAWeek(t *testing.T) {
	now := actor.At(time.Now())
	p := planner{apps: math.MaxUint64, shards: 64, layers: []Layer{
		{layerID: layerID{kv.TagMerged, 1}, bytes: 1 << 40}, {layerID: layerID{kv.TagMerged, 2}, bytes: 1 << 20, since: now, apps: purgeBit},
	}}
	p.now = now.Add(RewriteAfter - time.Hour)
	require.Empty(t, p.choose(rewrite, math.MaxInt64).inputs)
	p.now = now.Add(RewriteAfter)
	require.Len(t, p.choose(rewrite, math.MaxInt64).inputs, 2)
	p.layers = p.layers[:1]
	require.Empty(t, p.choose(rewrite, math.MaxInt64).inputs)
}

func TestAnErasureFindsADroppedAppThatSharesItsBit(t *testing.T) {
	t.Parallel()
	for _, gone := range testApps {
		m := NewAppModel(storetest.NewDisk(t, 1)).Lead()
		m.Fill()
		m.MergeAll()
		twin := gone + 10*appBits
		m.Write(func(w *store.Writes) {
			w.PutHeader(&store.Header{Format: version.Newest, LastApp: twin})
			w.PutApp(store.App{ID: twin})
		})
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		dropped, err := m.merger.DropPurged(ended, m.Shard)
		require.NoError(t, err)
		require.True(t, dropped, "every app is there")

		m.Write(func(w *store.Writes) { w.DeleteApp(gone) })
		m.merger.SpareRate.Store(-1)
		running, stop := context.WithCancel(t.Context())
		var merger sync.WaitGroup
		merger.Go(func() { m.merger.Run(running, int(m.Shard)+1) })
		dropped, err = m.merger.DropPurged(t.Context(), m.Shard)
		stop()
		merger.Wait()
		require.NoError(t, err)
		require.True(t, dropped)
		require.Zero(t, m.Layers()[0].apps&appBit(gone), "its rows are left")
	}
}
