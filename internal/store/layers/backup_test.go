package layers_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/store/shardbackup"
	"github.com/larkfeed/atmirror/internal/store/storetest"
)

// savedChain is what a chain of backups amounts to.
type savedChain struct {
	sections [2]map[string]string
	last     []byte // the newest backup's batches
	bulk     int    // the bytes that were read for its second section
}

// backUp extends a chain, or begins one if that is nil.
func backUp(m *layers.AppModel, chain *savedChain) *savedChain {
	next := &savedChain{sections: [2]map[string]string{{}, {}}}
	var base *shardbackup.Note
	if chain != nil {
		var err error
		base, err = shardbackup.Base(m.View, []byte(chain.sections[0][string(m.Shard.Key(kv.TagBackupNote))]))
		require.NoError(m.T, err)
		next.sections = [2]map[string]string{maps.Clone(chain.sections[0]), maps.Clone(chain.sections[1])}
	}
	m.Settle()
	m.Write(func(w *store.Writes) { m.Stack.BeginBackup(w, base.Layers()) })
	view := m.DB.NewSnapshot()
	defer view.Close()
	b, err := shardbackup.New(store.View{Shard: m.Shard, Reader: view}, base)
	require.NoError(m.T, err)
	m.Write(b.Record)
	section, previous := 0, ""
	scan := func(lo, hi []byte, fn func([]byte) error) error {
		values := bulk.NewReader(view)
		defer values.Close()
		it, err := view.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
		require.NoError(m.T, err)
		defer it.Close()
		w := m.Shard.NewWrites()
		for ok := it.First(); ok; ok = it.Next() {
			value, err := values.At(it)
			require.NoError(m.T, err)
			w.Set(it.Key(), value)
			next.bulk += section * len(value)
		}
		return fn(w.Repr())
	}
	require.NoError(m.T, b.Write(scan, func(batch []byte) error {
		if next.last = append(next.last, batch...); len(batch) == batchrepr.HeaderLen {
			section, previous = section+1, ""
		}
		for r := batchrepr.Read(batch); len(r) > 0; {
			kind, k, value, _, _ := r.Next()
			require.True(m.T, string(k) >= previous, "the keys are out of order")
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
func restored(m *layers.AppModel, chain *savedChain) *layers.AppModel {
	after := layers.NewAppModel(storetest.NewDisk(m.T, 1))
	after.Private, after.Index, after.Sums, after.LastID = m.Private, m.Index, m.Sums, m.LastID
	after.Write(func(w *store.Writes) {
		for _, section := range chain.sections {
			for k, value := range section {
				w.Set([]byte(k), []byte(value))
			}
		}
	})
	return after
}

func rowsOf(m *layers.AppModel, tag byte) map[string]string {
	rows := map[string]string{}
	require.NoError(m.T, m.ScanValues(m.Shard.Key(tag), nil, func(k, value []byte) error { rows[string(k)] = string(value); return nil }))
	return rows
}

func foldAll(m *layers.AppModel) {
	for from, more := "", true; more; {
		step, err := m.Fold(storetest.CopyID, from, 1)
		require.NoError(m.T, err)
		change := m.Shard.NewWrites()
		step.WriteTo(change, nil)
		m.Write(func(w *store.Writes) { m.Stack.Add(w, change, 0, 0) })
		from, more = step.Next, step.Next != ""
	}
}

func setCopy(m *layers.AppModel, did string, id uint64) {
	m.Write(func(w *store.Writes) { w.PutState(did, &actor.State{}, &actor.State{Copy: id}) })
}

// Records are folded, copies replaced, and any adjacent layers merged, across the cuts too. Each backup extends any earlier one.
func TestAChainOfBackupsRestoresTheShard(t *testing.T) {
	storetest.EachSeed(t, 4, func(t *testing.T, d *storetest.Disk) {
		m, records, other := layers.NewAppModel(d).Lead(), d.Load(1000), uint64(storetest.CopyID+1)
		setCopy(m, "did:test:folded", storetest.CopyID)
		setCopy(m, "did:test:replaced", other)
		chains := []*savedChain{nil}
		for range 8 {
			for range d.Rand.IntN(8) {
				switch n, count := d.Rand.IntN(8), len(m.Layers()); {
				case n < 3:
					m.Draft(1+d.Rand.Uint32N(3), []int{30, 600}[d.Rand.IntN(2)], d.Rand.IntN(2)).Publish()
					m.Settle()
				case n < 5 && count > 0:
					from := d.Rand.IntN(count)
					m.MergeRange(from, from+1+d.Rand.IntN(count-from))
				case n < 6:
					d.Write(func(w *store.Writes) { require.NoError(t, w.DeleteCopy(d.View, other)) })
					other++
					d.Pack(other, records.Sorted("", d.Path(), false))
					setCopy(m, "did:test:replaced", other)
				default:
					d.Apply(d.Edit(records, []int{2, 600}[d.Rand.IntN(2)], map[string]bool{}))
					foldAll(m.Lead())
				}
			}
			chain := backUp(m, chains[max(0, len(chains)-1-d.Rand.IntN(2))])
			chains = append(chains, chain)
			after := restored(m, chain)
			after.CompareCopy(records)
			after.Compare()
			packs := rowsOf(m, kv.TagPack)
			delete(packs, string(kv.Key(nil).U64(storetest.CopyID-1).Str("app.test.z/below"))) // No state names it.
			require.True(t, maps.Equal(packs, rowsOf(after, kv.TagPack)))
			if len(after.Lead().Layers()) > 0 {
				after.MergeAll()
				after.Compare()
				require.Zero(t, after.Count(kv.TagStage)+after.Count(kv.TagOpened), "a layer that is not listed was restored")
			}
		}
	})
}

func TestABackupReadsNoPackOrLayerThatItsBaseHas(t *testing.T) {
	t.Parallel()
	m := layers.NewAppModel(storetest.NewDisk(t, 1)).Lead()
	records := m.Load(1500)
	setCopy(m, "did:test:folded", storetest.CopyID)
	m.Apply(m.Edit(records, 500, map[string]bool{}))
	foldAll(m)
	m.Fill()
	first := backUp(m, nil)
	m.Draft(1, 30, 0).Publish()
	m.Lead()
	m.RunMerger(func(l []layers.Layer) bool { return len(l) == 2 })
	m.Apply(m.Edit(records, 1, map[string]bool{}))
	foldAll(m)
	second := backUp(m, first)
	require.Less(t, second.bulk, first.bulk/20)
	require.Less(t, len(second.last), len(first.last)/4)
	require.Zero(t, backUp(m, second).bulk)
	restored(m, second).Compare()

	_, err := shardbackup.Base(restored(m, second).View, []byte(second.sections[0][string(m.Shard.Key(kv.TagBackupNote))]))
	require.ErrorIs(t, err, shardbackup.ErrUnknownBase)
}

func TestABackupLeavesOutThePurgedWithoutAMerge(t *testing.T) {
	t.Parallel()
	m := layers.NewAppModel(storetest.NewDisk(t, 1)).Lead()
	tell := func(n int) {
		c := m.Begin(2)
		for i := range n {
			c.Put(layers.Space{1, 2}, fmt.Append(nil, "key ", i), fmt.Append(nil, i, " a secret"))
			c.Index(layers.Space{1, 2}, fmt.Append(nil, "\xff", i, " a secret"), []byte{})
		}
		c.Publish()
	}
	m.Fill()
	first := backUp(m, nil)
	tell(500)
	m.Fill()
	m.MergeRange(len(m.Layers())/2, len(m.Layers()))
	tell(500)
	tell(5)
	require.True(t, bytes.Contains(backUp(m, first).last, []byte("secret")))
	purge := m.Begin(2)
	purge.Purge()
	purge.Publish()
	for _, rows := range []map[layers.Place]string{m.Private, m.Index} {
		maps.DeleteFunc(rows, func(at layers.Place, _ string) bool { return at.Repo == 2 })
	}
	for _, chain := range []*savedChain{backUp(m, nil), backUp(m, first)} {
		require.False(t, bytes.Contains(chain.last, []byte("secret")))
		after := restored(m, chain).Lead()
		after.MergeAll()
		after.Compare()
	}
}

// The chain keeps its base's layers, so the restored shard must make the erasure's merge again.
func TestARestoredShardDoesNotTakeAnErasuresMergeForDone(t *testing.T) {
	t.Parallel()
	m := layers.NewAppModel(storetest.NewDisk(t, 1)).Lead()
	m.Fill()
	chain := backUp(m, nil)
	purge := m.Begin(2)
	purge.Purge()
	purge.Publish()
	chain = backUp(m, chain)
	m.MergeAll()
	require.NoError(t, store.SetErasuresDropped(m.DB, m.Shard, 1))

	after := restored(m, backUp(m, chain)).Lead()
	require.True(t, slices.ContainsFunc(after.Layers(), layers.Layer.HasPurge), "its rows have been merged away")
	dropped, err := after.ErasuresDropped()
	require.NoError(t, err)
	require.Zero(t, dropped)
}

func TestABackupLeavesAPurgedRepoOutOfAnEarlierLeadsBundles(t *testing.T) {
	m := layers.NewAppModel(storetest.NewDisk(t, 1)).Lead()
	for repo := range uint32(2) {
		c := m.Begin(1 + repo)
		c.Put(layers.Space{1, c.Repo}, nil, fmt.Append(nil, "secret of ", c.Repo))
		c.Publish()
	}
	purge := m.Lead().Begin(1)
	purge.Purge()
	purge.Publish()
	chain := backUp(m, nil)
	require.False(t, bytes.Contains(chain.last, []byte("secret of 1")))
	m.Private[layers.Place{App: 1, Repo: 2}] = "secret of 2"
	after := restored(m, chain).Lead()
	after.MergeAll()
	require.EqualValues(t, 1, after.Layers()[0].Rows())
	after.Compare()
}
