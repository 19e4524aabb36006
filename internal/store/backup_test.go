package store

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/version"
)

// savedChain is what a chain of backups amounts to.
type savedChain struct {
	sections [2]map[string]string
	last     []byte // the newest backup's batches
	bulk     int    // the bytes that were read for its second section
}

// backUp extends a chain, or begins one if that is nil.
func (m *appModel) backUp(chain *savedChain) *savedChain {
	next := &savedChain{sections: [2]map[string]string{{}, {}}}
	var base *BackupNote
	if chain != nil {
		var err error
		base, err = m.BackupBase([]byte(chain.sections[0][string(m.Shard.key(kv.TagBackupNote))]))
		require.NoError(m.t, err)
		next.sections = [2]map[string]string{maps.Clone(chain.sections[0]), maps.Clone(chain.sections[1])}
	}
	m.settle()
	m.write(func(w *Writes) { m.stack.BeginBackup(w, base) })
	view := m.db.NewSnapshot()
	defer view.Close()
	b, err := View{m.Shard, view}.NewBackup(base)
	require.NoError(m.t, err)
	m.write(b.Record)
	section, previous := 0, ""
	scan := func(lo, hi []byte, fn func([]byte) error) error {
		it, err := view.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
		require.NoError(m.t, err)
		defer it.Close()
		w := m.Shard.NewWrites()
		for ok := it.First(); ok; ok = it.Next() {
			w.set(it.Key(), it.Value())
			next.bulk += section * len(it.Value())
		}
		return fn(w.Repr())
	}
	require.NoError(m.t, b.Write(scan, func(batch []byte) error {
		if next.last = append(next.last, batch...); len(batch) == batchrepr.HeaderLen {
			section, previous = section+1, ""
		}
		for r := batchrepr.Read(batch); len(r) > 0; {
			kind, k, value, _, _ := r.Next()
			require.True(m.t, string(k) >= previous, "the keys are out of order")
			if previous = string(k); kind == pebble.InternalKeyKindSet {
				next.sections[section][string(k)] = string(value)
			} else {
				maps.DeleteFunc(next.sections[section], func(old, _ string) bool { return old >= string(k) && old < string(value) })
			}
		}
		return nil
	}))
	return next
}

// restored returns the model over a new disk that holds the chain.
func (m *appModel) restored(chain *savedChain) *appModel {
	after := newAppModel(newDisk(m.t, 1))
	after.private, after.index, after.sums, after.lastID = m.private, m.index, m.sums, m.lastID
	after.write(func(w *Writes) {
		for _, section := range chain.sections {
			for k, value := range section {
				w.set([]byte(k), []byte(value))
			}
		}
	})
	return after
}

func (m *appModel) rowsOf(tag byte) map[string]string {
	rows := map[string]string{}
	require.NoError(m.t, m.scanValues(m.Shard.key(tag), nil, func(k, value []byte) error { rows[string(k)] = string(value); return nil }))
	return rows
}

func (m *appModel) foldAll() {
	for from, more := "", true; more; {
		step, err := m.Fold(testCopy, from, 1, version.Newest)
		require.NoError(m.t, err)
		change := m.Shard.NewWrites()
		step.WriteTo(change, nil)
		m.write(func(w *Writes) { m.stack.Add(w, change, 0, 0) })
		from, more = step.Next, step.Next != ""
	}
}

func (m *appModel) setCopy(did string, id uint64) {
	m.write(func(w *Writes) { w.PutState(did, &actor.State{}, &actor.State{Copy: id}) })
}

// Records are folded, copies replaced, and any adjacent layers merged, across the cuts too. Each backup extends any earlier one.
func TestAChainOfBackupsRestoresTheShard(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, d *disk) {
		m, records, other := newAppModel(d).lead(), d.load(1000), uint64(testCopy+1)
		m.setCopy("did:test:folded", testCopy)
		m.setCopy("did:test:replaced", other)
		chains := []*savedChain{nil}
		for range 8 {
			for range d.rng.IntN(8) {
				switch n, layers := d.rng.IntN(8), len(m.layers()); {
				case n < 3:
					m.draft(1+d.rng.Uint32N(3), []int{30, 600}[d.rng.IntN(2)], d.rng.IntN(2)).publish()
					m.settle()
				case n < 5 && layers > 0:
					from := d.rng.IntN(layers)
					require.NoError(t, m.mergeOf(from, from+1+d.rng.IntN(layers-from)).run(t.Context(), unguarded))
				case n < 6:
					d.write(func(w *Writes) { require.NoError(t, w.DeleteCopy(d.View, other)) })
					other++
					d.pack(other, records.sorted("", d.path(), false))
					m.setCopy("did:test:replaced", other)
				default:
					d.apply(d.edit(records, []int{2, 600}[d.rng.IntN(2)], map[string]bool{}))
					m.lead().foldAll()
				}
			}
			chain := m.backUp(chains[max(0, len(chains)-1-d.rng.IntN(2))])
			chains = append(chains, chain)
			after := m.restored(chain)
			after.disk.compare(records)
			after.compare()
			packs := m.rowsOf(kv.TagPack)
			delete(packs, string(kv.Key(nil).U64(testCopy-1).Str("app.test.z/below"))) // No state names it.
			require.True(t, maps.Equal(packs, after.rowsOf(kv.TagPack)))
			if len(after.lead().layers()) > 0 {
				after.mergeAll()
				after.compare()
				require.Zero(t, after.count(kv.TagStage)+after.count(kv.TagOpened), "a layer that is not listed was restored")
			}
		}
	})
}

func TestABackupReadsNoPackOrLayerThatItsBaseHas(t *testing.T) {
	t.Parallel()
	m := newAppModel(newDisk(t, 1)).lead()
	records := m.load(1500)
	m.setCopy("did:test:folded", testCopy)
	m.apply(m.edit(records, 500, map[string]bool{}))
	m.foldAll()
	m.fill()
	first := m.backUp(nil)
	m.draft(1, 30, 0).publish()
	m.lead()
	m.runMerger(func(l []Layer) bool { return len(l) == 2 })
	m.apply(m.edit(records, 1, map[string]bool{}))
	m.foldAll()
	second := m.backUp(first)
	require.Less(t, second.bulk, first.bulk/20)
	require.Less(t, len(second.last), len(first.last)/4)
	require.Zero(t, m.backUp(second).bulk)
	m.restored(second).compare()

	_, err := m.restored(second).BackupBase([]byte(second.sections[0][string(m.Shard.key(kv.TagBackupNote))]))
	require.ErrorIs(t, err, ErrUnknownBase)
}

func TestABackupLeavesOutThePurgedWithoutAMerge(t *testing.T) {
	t.Parallel()
	m := newAppModel(newDisk(t, 1)).lead()
	tell := func(n int) {
		c := m.begin(2)
		for i := range n {
			c.Put(Space{1, 2}, fmt.Append(nil, "key ", i), fmt.Append(nil, i, " a secret"))
			c.Index(Space{1, 2}, fmt.Append(nil, "\xff", i, " a secret"), []byte{})
		}
		c.publish()
	}
	m.fill()
	first := m.backUp(nil)
	tell(500)
	m.fill()
	require.NoError(t, m.mergeOf(len(m.layers())/2, len(m.layers())).run(t.Context(), unguarded))
	tell(500)
	tell(5)
	require.True(t, bytes.Contains(m.backUp(first).last, []byte("secret")))
	purge := m.begin(2)
	purge.Purge()
	purge.publish()
	for _, rows := range []map[place]string{m.private, m.index} {
		maps.DeleteFunc(rows, func(at place, _ string) bool { return at.repo == 2 })
	}
	for _, chain := range []*savedChain{m.backUp(nil), m.backUp(first)} {
		require.False(t, bytes.Contains(chain.last, []byte("secret")))
		after := m.restored(chain).lead()
		after.mergeAll()
		after.compare()
	}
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

// The chain keeps its base's layers, so the restored shard must make the erasure's merge again.
func TestARestoredShardDoesNotTakeAnErasuresMergeForDone(t *testing.T) {
	t.Parallel()
	m := newAppModel(newDisk(t, 1)).lead()
	m.fill()
	chain := m.backUp(nil)
	purge := m.begin(2)
	purge.Purge()
	purge.publish()
	chain = m.backUp(chain)
	m.mergeAll()
	require.NoError(t, SetErasuresDropped(m.db, m.Shard, 1))

	after := m.restored(m.backUp(chain)).lead()
	require.True(t, slices.ContainsFunc(after.layers(), func(l Layer) bool { return l.apps&purgeBit != 0 }), "its rows have been merged away")
	dropped, err := after.ErasuresDropped()
	require.NoError(t, err)
	require.Zero(t, dropped)
}
