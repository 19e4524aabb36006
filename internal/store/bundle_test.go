package store

import (
	"bytes"
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

func TestAnEntrysAppRowsAreOneRowUntilTheLayerCloses(t *testing.T) {
	m := newAppModel(newDisk(t, 1)).lead()
	for entries := 1; len(m.layers()) == 0; entries++ {
		require.Equal(t, entries-1, m.count(kv.TagOpened))
		entry := m.Shard.NewWrites()
		for repo := range uint32(3) {
			c := m.draft(1+repo, 30, 0)
			_, err := c.Finish(true)
			require.NoError(t, err)
			m.stack.Add(entry, c.writes, c.repo, 1)
		}
		m.apply(entry)
	}
	require.LessOrEqual(t, m.count(kv.TagOpened), 1)
	require.True(t, m.layers()[0].inBlocks())
	m.compare()
}

// All readers share the open layer's index, which the newest of them has extended.
func TestASnapshotShowsNoLaterBundle(t *testing.T) {
	eachSeed(t, 2, func(t *testing.T, d *disk) {
		m := newAppModel(d).lead()
		var pasts []*appModel
		for i := range 12 {
			if m.draft(1+d.rng.Uint32N(3), 80, 0).publish(); i == 8 {
				m.stack.close(m.entries[0])
			}
			m.settle()
			snapshot := d.db.NewSnapshot()
			defer snapshot.Close()
			past, pastDisk := *m, *d
			pastDisk.Reader, past.disk = snapshot, &pastDisk
			past.private, past.index, past.sums = maps.Clone(m.private), maps.Clone(m.index), maps.Clone(m.sums)
			if pasts = append(pasts, &past); i%3 == 1 {
				for _, n := range d.rng.Perm(len(pasts)) {
					pasts[n].compare()
				}
			}
		}
	})
}

func TestAMissingOrCutBundleIsDamage(t *testing.T) {
	for _, damage := range []func(w *Writes, b *newBundle){
		func(w *Writes, b *newBundle) { w.delete(b.key) },
		func(w *Writes, b *newBundle) { w.set(b.key, b.out[:len(b.out)-1]) },
		func(w *Writes, b *newBundle) { w.set(b.key, nil) },
	} {
		m := newAppModel(newDisk(t, 1)).lead()
		for range 3 {
			c := m.begin(1)
			c.Add(Space{1, 1}, []byte("likes"), 1)
			c.publish()
		}
		m.settle()
		m.write(func(w *Writes) { damage(w, m.stack.bundles[1]) })
		_, err := m.Sums(1, [][]byte{[]byte("likes")})
		require.ErrorIs(t, err, ErrCorrupt)
	}
}

func TestABackupLeavesAPurgedRepoOutOfAnEarlierLeadsBundles(t *testing.T) {
	m := newAppModel(newDisk(t, 1)).lead()
	for repo := range uint32(2) {
		c := m.begin(1 + repo)
		c.Put(Space{1, c.repo}, nil, fmt.Append(nil, "secret of ", c.repo))
		c.publish()
	}
	purge := m.lead().begin(1)
	purge.Purge()
	purge.publish()
	chain := m.backUp(nil)
	require.False(t, bytes.Contains(chain.last, []byte("secret of 1")))
	m.private[place{1, 2, ""}] = "secret of 2"
	after := m.restored(chain).lead()
	after.mergeAll()
	require.EqualValues(t, 1, after.layers()[0].rows)
	after.compare()
}

func TestAnOpenLayerOfFormat3IsReadAndMerged(t *testing.T) {
	m := newAppModel(newDisk(t, 1)).lead()
	c := m.draft(1, 200, 0)
	_, err := c.Finish(true)
	require.NoError(t, err)
	m.write(func(w *Writes) {
		require.NoError(t, kv.EachRow(c.writes.Repr(), func(r kv.Row) { w.set(append(m.stack.open.prefix(nil, m.Shard), r.Key[3+8:]...), r.Value) }))
	})
	m.compare()
	m.lead().draft(1, 200, 0).publish()
	m.settle()
	m.compare()
	m.lead().mergeAll()
	m.compare()
}
