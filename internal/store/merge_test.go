package store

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
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/version"
)

// runMerger returns once the merger has brought the layers to a state.
func (m *appModel) runMerger(until func([]Layer) bool) {
	ctx, stop := context.WithCancel(m.t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { m.merger.Run(ctx, int(m.Shard)+1) })
	require.Eventually(m.t, func() bool { return until(m.layers()) }, time.Minute, 5*time.Millisecond)
}

// afterPowerLoss returns the model over what its disk would hold.
func (m *appModel) afterPowerLoss(unsyncedPercent int) *appModel {
	after := newAppModel(openDisk(m.t, 1, m.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: m.rng})))
	after.private, after.index, after.sums, after.lastID = maps.Clone(m.private), maps.Clone(m.index), maps.Clone(m.sums), m.lastID
	return after
}

func (m *appModel) fill() {
	for repo := range uint32(3) {
		m.draft(1+repo, 1000, 1).publish()
		m.draft(1+repo, 50, 0).publish()
	}
	m.lead()
}

func TestPowerLossDuringAMergeLosesAndDoublesNothing(t *testing.T) {
	eachSeed(t, 2, func(t *testing.T, d *disk) {
		m := newAppModel(d).lead()
		m.fill()
		require.NoError(t, d.db.Flush())
		var crashed []*appModel
		crash := func() { crashed = append(crashed, m.afterPowerLoss(0), m.afterPowerLoss(50)) }
		require.NoError(t, m.mergeOf(0, len(m.layers())).run(t.Context(), func(install func() error) error {
			crash()
			return install()
		}))
		crash()
		unlisted := crashed[2]
		require.Positive(t, unlisted.count(kv.TagMerged), "the tables are durable before the list")
		require.Greater(t, len(unlisted.layers()), 1)
		require.NoError(t, d.db.Flush())
		crash()
		for _, after := range crashed {
			after.compare()
			after.lead().mergeAll()
			after.compare()
			require.Equal(t, d.count(kv.TagMerged), after.count(kv.TagMerged), "an unlisted layer is left")
		}
	})
}

func TestAMergeOfReplacedDataIsThrownAway(t *testing.T) {
	m := newAppModel(newDisk(t, 1)).lead()
	m.fill()
	replaced, before := errors.New("replaced"), m.layers()
	require.ErrorIs(t, m.mergeOf(0, 2).run(t.Context(), func(func() error) error { return replaced }), replaced)
	require.Equal(t, before, m.layers())
	require.Zero(t, m.count(kv.TagMerged))
	left, err := m.fs.List(m.merger.Dir)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestAMergeNoticesALostBlock(t *testing.T) {
	m := newAppModel(newDisk(t, 1)).lead()
	m.fill()
	label, _, err := m.first(m.Shard.key(kv.TagStage), nil)
	require.NoError(t, err)
	m.write(func(w *Writes) { w.delete(append(m.Shard.key(kv.TagStage), label...)) })
	require.ErrorIs(t, m.mergeOf(0, len(m.layers())).run(t.Context(), unguarded), ErrCorrupt)
}

func TestRowsOfPurgedReposAndDroppedAppsAreMergedAway(t *testing.T) {
	t.Parallel()
	m := newAppModel(newDisk(t, 1)).lead()
	m.fill()
	m.mergeAll()
	rowsLeft := func(gone func(place) bool) func([]Layer) bool {
		maps.DeleteFunc(m.private, func(at place, _ string) bool { return gone(at) })
		maps.DeleteFunc(m.index, func(at place, _ string) bool { return gone(at) })
		maps.DeleteFunc(m.sums, func(at place, n int64) bool { return gone(at) || n == 0 })
		return func(l []Layer) bool {
			return len(l) == 1 && l[0].rows == int64(len(m.private)+len(m.index)+len(m.sums))
		}
	}
	purge := m.begin(2)
	purge.Purge()
	purge.publish()
	m.settle()
	m.runMerger(rowsLeft(func(at place) bool { return at.repo == 2 }))
	m.compare()
	m.write(func(w *Writes) { w.DeleteApp(testApps[1]) })
	m.runMerger(rowsLeft(func(at place) bool { return at.app == testApps[1] }))
	m.compare()
}

// The purge's own merge may have come before the drop, and kept the app's counters.
func TestAnErasureWaitsForTheRowsOfADroppedApp(t *testing.T) {
	t.Parallel()
	m := newAppModel(newDisk(t, 1)).lead()
	m.fill()
	m.mergeAll()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	dropped, err := m.merger.DropPurged(ended, m.Shard)
	require.NoError(t, err)
	require.True(t, dropped)
	m.write(func(w *Writes) { w.DeleteApp(testApps[1]) })
	dropped, _ = m.merger.DropPurged(ended, m.Shard)
	require.False(t, dropped, "no merge has run")
}

// The rows of format 1 are in place, or in a stage that was being drained.
func TestFormat1RowsAreReadAndThenRewritten(t *testing.T) {
	t.Parallel()
	m := newAppModel(newDisk(t, 1))
	asFormat1 := func(repo uint32, put func(*Writes)) {
		c := m.begin(repo)
		defer c.Close()
		for i := range 3000 {
			at := place{testApps[i%2], repo, string(m.name())}
			s, name, value := Space{at.app, repo}, []byte(at.name), fmt.Sprint(i)
			c.Put(s, name, []byte(value))
			c.Index(s, name, []byte(value))
			c.Add(s, name, 1)
			m.private[at], m.index[at] = value, value
			m.sums[place{at.app, 0, at.name}]++
		}
		require.NoError(t, c.take(func(r *kv.Row) error {
			w, k := m.Shard.NewWrites(), append(m.Shard.key(kv.TagApp), r.Key...)
			if appKind(r.Key) == kindCounter {
				w.merge(k, r.Value)
			} else {
				w.set(k, r.Value)
			}
			put(w)
			return nil
		}))
	}
	asFormat1(1, func(w *Writes) { m.apply(w) })
	m.compare()
	chunks := uint64(0)
	asFormat1(2, func(chunk *Writes) {
		chunks++
		m.write(func(w *Writes) { w.set(m.Shard.key(kv.TagOldStage).U64(7).U64(chunks), chunk.Repr()) })
	})
	m.write(func(w *Writes) { w.set(m.Shard.key(kv.TagOldPublished).U64(7), nil) })
	_, err := m.Sums(1, nil)
	require.ErrorIs(t, err, ErrUpgrading)

	m.lead().compare()
	m.fill()
	m.compare()
	m.runMerger(func(l []Layer) bool { return l[0].tag != kv.TagApp })
	m.compare()
	require.Zero(t, m.count(kv.TagApp)+m.count(kv.TagOldStage)+m.count(kv.TagOldPublished))
}

func TestMergedLayersAreNotCompacted(t *testing.T) {
	m := newAppModel(newDisk(t, 1)).lead()
	m.fill()
	m.mergeAll()
	tables := func() []pebble.SSTableInfo {
		prefix := m.Shard.key(kv.TagMerged)
		levels, err := m.db.SSTables(pebble.WithKeyRangeFilter(prefix, prefix.End()))
		require.NoError(t, err)
		return slices.Concat(levels...)
	}
	m.write(func(w *Writes) { w.set((m.Shard + 1).key(kv.TagHeader), nil) })
	require.NoError(t, m.db.Flush())
	require.Len(t, tables(), 1, "another table reaches across it")
}

// A replica that is dropped or replaced is deleted span by span. Each table of that flush costs a sync.
func TestDeletingAShardFlushesFewTables(t *testing.T) {
	for _, inPieces := range []bool{false, true} {
		m := newAppModel(newDisk(t, 1)).lead()
		require.NoError(t, m.db.Flush())
		before := m.db.Metrics().Levels[0].TablesFlushed
		span := m.Shard.key(kv.TagMerged)[:2].Clip()
		from := span.Tag(1)
		if inPieces { // as when a table has ended at a row
			from = layerID{kv.TagMerged, 7}.prefix(nil, m.Shard).Tag(partSummary)
		}
		require.NoError(t, m.db.DeleteRange(from, span.End(), pebble.NoSync))
		require.NoError(t, m.db.Flush())
		require.LessOrEqual(t, m.db.Metrics().Levels[0].TablesFlushed-before, uint64(2))
	}
}

func TestDeletedLayersTakeNoOtherAlong(t *testing.T) {
	m := newAppModel(newDisk(t, 1)).lead()
	m.write(func(w *Writes) {
		w.deleteLayer(layerID{kv.TagMerged, 1})
		w.deleteLayer(layerID{kv.TagMerged, 3})
	})
	require.NoError(t, m.db.Flush())
	between := layerID{kv.TagMerged, 2}.prefix(nil, m.Shard).Tag(partBlock)
	levels, err := m.db.SSTables(pebble.WithKeyRangeFilter(between, between.End()))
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
	require.LessOrEqual(t, most, crowdedLayers)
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
		m := newAppModel(newDisk(t, 1)).lead()
		m.fill()
		m.mergeAll()
		twin := gone + 10*appBits
		m.write(func(w *Writes) {
			w.PutHeader(&Header{Format: version.Newest, LastApp: twin})
			w.PutApp(App{ID: twin})
		})
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		dropped, err := m.merger.DropPurged(ended, m.Shard)
		require.NoError(t, err)
		require.True(t, dropped, "every app is there")

		m.write(func(w *Writes) { w.DeleteApp(gone) })
		m.merger.SpareRate.Store(-1)
		running, stop := context.WithCancel(t.Context())
		var merger sync.WaitGroup
		merger.Go(func() { m.merger.Run(running, int(m.Shard)+1) })
		dropped, err = m.merger.DropPurged(t.Context(), m.Shard)
		stop()
		merger.Wait()
		require.NoError(t, err)
		require.True(t, dropped)
		require.Zero(t, m.layers()[0].apps&appBit(gone), "its rows are left")
	}
}
