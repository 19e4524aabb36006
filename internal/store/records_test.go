package store_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/storetest"
	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// Commits land before, during and after each step of a fold, and are read
// while they are still on their way to the store.
func TestRecordsAgreeWithAMapThroughFolds(t *testing.T) {
	storetest.EachSeed(t, 12, func(t *testing.T, d *storetest.Disk) {
		m := d.Load([]int{0, 5, 1500}[d.Rand.IntN(3)])
		fold := func(busy int) {
			rewritten := map[string]bool{}
			for from, more := "", true; more; {
				d.Apply(d.Edit(m, d.Rand.IntN(busy), rewritten))
				step, err := d.Fold(storetest.CopyID, from, 1)
				require.NoError(t, err)
				pending := []*store.Writes{d.Edit(m, d.Rand.IntN(busy), rewritten), d.Shard.NewWrites()}
				step.WriteTo(pending[1], rewritten)
				pending = append(pending, d.Edit(m, d.Rand.IntN(busy), rewritten))
				for _, w := range pending {
					for _, r := range step.Rows()[:min(len(step.Rows()), 10)] {
						d.LookUp(m, storetest.PendingOf(pending...), string(r.Key), d.Path())
					}
					d.Apply(w)
				}
				d.CompareCopy(m)
				from, more = step.Next, step.Next != ""
			}
			require.LessOrEqual(t, d.Count(kv.TagRow), len(rewritten))
		}
		for range 3 {
			d.Apply(d.Edit(m, d.Rand.IntN(2000), map[string]bool{}))
			d.CompareCopy(m)
			fold(60)
		}
		fold(1)
		require.Zero(t, d.Count(kv.TagRow))

		d.Apply(d.Edit(m, []int{10, 2000}[d.Rand.IntN(2)], map[string]bool{}))
		d.Write(func(w *store.Writes) { require.NoError(t, w.DeleteCopy(d.View, storetest.CopyID)) })
		require.Equal(t, []int{2, 0}, []int{d.Count(kv.TagPack), d.Count(kv.TagRow)})
	})
}

func TestAFoldOfManyRowsComesInBoundedSteps(t *testing.T) {
	d, m := storetest.NewDisk(t, 1), storetest.Records{}
	m["app.test.z/last"] = d.Entry("app.test.z/last")
	d.Pack(storetest.CopyID, m.Sorted("", "", false))
	d.Write(func(w *store.Writes) {
		for i := range 3 * store.FoldRows {
			e := d.Entry(fmt.Sprintf("app.test.%s/%d", []string{"a", "zz"}[i%2], i))
			m[e.Path] = e
			w.PutOp(storetest.CopyID, atp.Op{Action: atp.Create, Path: e.Path, CID: e.CID, Record: e.Record, FirstSeen: e.FirstSeen})
		}
	})
	for from, more := "", true; more; more = from != "" {
		step, err := d.Fold(storetest.CopyID, from, 1)
		require.NoError(t, err)
		d.Write(func(w *store.Writes) {
			step.WriteTo(w, nil)
			require.Less(t, w.Len(), 1<<20)
		})
		from = step.Next
	}
	require.Zero(t, d.Count(kv.TagRow))
	d.CompareCopy(m)
}

func TestCheckFindsEveryKindOfWrongCopy(t *testing.T) {
	repo := verifytest.NewRepo(verifytest.DID(1))
	older := repo.Commit().Commit
	var writes []verifytest.Write
	for i := range 400 {
		writes = append(writes, verifytest.Put(fmt.Sprintf("app.test.a/%03d", i), map[string]any{"text": strings.Repeat("x", 300), "n": i}))
	}
	head, entries := repo.Commit(writes...).Commit, repo.Entries()
	row := func(op atp.Op) func(*storetest.Disk, *store.Writes, *actor.State) {
		return func(_ *storetest.Disk, w *store.Writes, _ *actor.State) {
			w.PutOp(storetest.CopyID, op)
		}
	}
	firstPack := func(d *storetest.Disk) kv.Key {
		prefix := d.Shard.Key(kv.TagPack).U64(storetest.CopyID)
		end, _, err := d.First(prefix, nil)
		require.NoError(t, err)
		return append(prefix, end...)
	}
	for name, damage := range map[string]func(*storetest.Disk, *store.Writes, *actor.State){
		"changed": row(atp.Op{Action: atp.Update, Path: entries[7].Path, CID: entries[8].CID, Record: entries[8].Record}),
		"added":   row(atp.Op{Action: atp.Create, Path: "app.test.b/1", CID: entries[8].CID, Record: entries[8].Record}),
		"removed": row(atp.Op{Action: atp.Delete, Path: entries[399].Path}),
		"garbled row": func(d *storetest.Disk, w *store.Writes, _ *actor.State) {
			w.Set(d.Shard.Key(kv.TagRow).U64(storetest.CopyID).Str(entries[7].Path), []byte{0, 1})
		},
		"garbled pack": func(d *storetest.Disk, w *store.Writes, _ *actor.State) { w.Set(firstPack(d), []byte("noise")) },
		"lost pack":    func(d *storetest.Disk, w *store.Writes, _ *actor.State) { w.Delete(firstPack(d)) },
		"count":        func(_ *storetest.Disk, _ *store.Writes, s *actor.State) { s.Records++ },
		"old commit":   func(_ *storetest.Disk, _ *store.Writes, s *actor.State) { s.Commit = string(older.Block) },
		"revision":     func(_ *storetest.Disk, _ *store.Writes, s *actor.State) { s.Rev++ },
	} {
		t.Run(name, func(t *testing.T) {
			d := storetest.NewDisk(t, 0)
			s := &actor.State{Rev: head.Rev, Root: head.Data, Commit: string(head.Block), Copy: storetest.CopyID, Records: 400}
			d.Pack(storetest.CopyID, entries)
			require.NoError(t, d.Check(repo.DID, s, t.Context().Err))
			d.Write(func(w *store.Writes) { damage(d, w, s) })
			err := d.Check(repo.DID, s, t.Context().Err)
			require.ErrorIs(t, err, store.ErrCorrupt)
			require.NotErrorIs(t, err, verify.ErrMalformed, "it would be taken for the host's fault")

			salvaged := storetest.All(t, d.Salvage(storetest.CopyID))
			require.Greater(t, len(salvaged), 290, "no more than one pack is lost")
			require.True(t, slices.IsSortedFunc(salvaged, func(a, b atp.Entry) int { return strings.Compare(a.Path, b.Path) }))
		})
	}
}
