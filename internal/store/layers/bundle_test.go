package layers

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/storetest"
)

func TestAnEntrysAppRowsAreOneRowUntilTheLayerCloses(t *testing.T) {
	m := NewAppModel(storetest.NewDisk(t, 1)).Lead()
	for entries := 1; len(m.Layers()) == 0; entries++ {
		require.Equal(t, entries-1, m.Count(kv.TagOpened))
		entry := m.Shard.NewWrites()
		for repo := range uint32(3) {
			c := m.Draft(1+repo, 30, 0)
			_, err := c.Finish(true)
			require.NoError(t, err)
			m.Stack.Add(entry, c.writes, c.Repo, 1)
		}
		m.Apply(entry)
	}
	require.LessOrEqual(t, m.Count(kv.TagOpened), 1)
	require.True(t, m.Layers()[0].inBlocks())
	m.Compare()
}

// All readers share the open layer's index, which the newest of them has extended.
func TestASnapshotShowsNoLaterBundle(t *testing.T) {
	storetest.EachSeed(t, 2, func(t *testing.T, d *storetest.Disk) {
		m := NewAppModel(d).Lead()
		var pasts []*AppModel
		for i := range 12 {
			if m.Draft(1+d.Rand.Uint32N(3), 80, 0).Publish(); i == 8 {
				m.Stack.close(m.entries[0])
			}
			m.Settle()
			snapshot := d.DB.NewSnapshot()
			defer snapshot.Close()
			past, pastDisk := *m, *d
			pastDisk.Reader, past.Disk = snapshot, &pastDisk
			past.Private, past.Index, past.Sums = maps.Clone(m.Private), maps.Clone(m.Index), maps.Clone(m.Sums)
			if pasts = append(pasts, &past); i%3 == 1 {
				for _, n := range d.Rand.Perm(len(pasts)) {
					pasts[n].Compare()
				}
			}
		}
	})
}

func TestAMissingOrCutBundleIsDamage(t *testing.T) {
	for _, damage := range []func(w *store.Writes, k, value []byte){
		func(w *store.Writes, k, value []byte) { w.Delete(k) },
		func(w *store.Writes, k, value []byte) { w.Set(k, value[:len(value)-1]) },
		func(w *store.Writes, k, value []byte) { w.Set(k, nil) },
	} {
		m := NewAppModel(storetest.NewDisk(t, 1)).Lead()
		for range 3 {
			c := m.Begin(1)
			c.Add(Space{1, 1}, []byte("likes"), 1)
			c.Publish()
		}
		m.Settle()
		m.Write(func(w *store.Writes) { damage(w, m.Stack.open.bundleKey(m.Shard, 2), m.Stack.bundles[1].out) })
		_, err := Sums(m.View, 1, [][]byte{[]byte("likes")})
		require.ErrorIs(t, err, store.ErrCorrupt)
	}
}

func TestAnOpenLayerOfFormat3IsReadAndMerged(t *testing.T) {
	m := NewAppModel(storetest.NewDisk(t, 1)).Lead()
	c := m.Draft(1, 200, 0)
	_, err := c.Finish(true)
	require.NoError(t, err)
	m.Write(func(w *store.Writes) {
		require.NoError(t, kv.EachRow(c.writes.Repr(), func(r kv.Row) { w.Set(append(m.Stack.open.prefix(nil, m.Shard), r.Key[3+8:]...), r.Value) }))
	})
	m.Compare()
	m.Lead().Draft(1, 200, 0).Publish()
	m.Settle()
	m.Compare()
	m.Lead().MergeAll()
	m.Compare()
}
