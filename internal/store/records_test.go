package store

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/internal/pack"
	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
	"github.com/larkfeed/atmirror/internal/version"
)

const testCopy = 0xff

// model is what a copy should hold.
type model map[string]atp.Entry

func (m model) sorted(lo, hi string, reverse bool) (entries []atp.Entry) {
	for _, path := range slices.Sorted(maps.Keys(m)) {
		if path >= lo && (hi == "" || path < hi) {
			entries = append(entries, m[path])
		}
	}
	if reverse {
		slices.Reverse(entries)
	}
	return entries
}

func (d *disk) path() string {
	return fmt.Sprintf("app.test.%c/%d", 'a'+d.rng.IntN(3), d.rng.IntN(400))
}

// entry is rich in the text that a pack lifts out, whole, cut short and nested.
func (d *disk) entry(path string) atp.Entry {
	record := append([]byte{0xa0}, d.text(40, "bafyrei", "did:plc:", "abcdefgh", "z2345677", "q", "\x00", "B", strings.Repeat("x7", 24))...)
	e := atp.Entry{Path: path, Record: record, CID: atp.SumCID([]byte{atp.CodecCBOR, atp.CodecRaw}[d.rng.IntN(2)], record)}
	if d.rng.IntN(10) == 0 {
		e.Record = nil
	}
	return e
}

// pack varies the version with the entries, so that the tests which fold and back up also do so across a raise.
func (d *disk) pack(copyID uint64, entries []atp.Entry) {
	d.write(func(w *Writes) {
		p := NewPacker(copyID, []int{version.Oldest, version.Newest}[len(entries)%2])
		defer p.Close()
		for _, e := range entries {
			p.Add(w, e)
		}
		p.Flush(w)
	})
}

// load writes a copy of up to n records, between two others.
func (d *disk) load(n int) model {
	m := model{}
	for range n {
		path := d.path()
		m[path] = d.entry(path)
	}
	d.pack(testCopy, m.sorted("", "", false))
	d.pack(testCopy-1, []atp.Entry{d.entry("app.test.z/below")})
	d.pack(testCopy+1, []atp.Entry{d.entry("app.test.a/above")})
	return m
}

// edit changes n paths, and notes them in touched.
func (d *disk) edit(m model, n int, touched map[string]bool) *Writes {
	w := d.Shard.NewWrites()
	for range n {
		e := d.entry(d.path())
		op := atp.Op{Action: atp.Update, Path: e.Path, CID: e.CID, Record: e.Record}
		if m[e.Path], touched[e.Path] = e, true; d.rng.IntN(3) == 0 {
			op = atp.Op{Action: atp.Delete, Path: e.Path}
			delete(m, e.Path)
		}
		w.PutOp(testCopy, op)
	}
	return w
}

func all(t testing.TB, seq iter.Seq2[atp.Entry, error]) (entries []atp.Entry) {
	for e, err := range seq {
		require.NoError(t, err)
		entries = append(entries, e)
	}
	return entries
}

func sameEntry(a, b atp.Entry) bool {
	return a.Path == b.Path && a.CID == b.CID && bytes.Equal(a.Record, b.Record) && (a.Record == nil) == (b.Record == nil)
}

func (d *disk) lookUp(m model, pending *Pending, paths ...string) {
	for _, path := range paths {
		e, err := d.Record(testCopy, path, pending)
		require.NoError(d.t, err)
		require.True(d.t, sameEntry(m[path], e), path)
	}
}

func (d *disk) compare(m model) {
	for _, r := range [][2]string{{"", ""}, {d.path(), ""}, {"", d.path()}, {d.path(), d.path()}, {"app.test.b/", "app.test.b0"}} {
		for _, reverse := range []bool{false, true} {
			have := all(d.t, d.Records(testCopy, r[0], r[1], reverse))
			require.True(d.t, slices.EqualFunc(m.sorted(r[0], r[1], reverse), have, sameEntry), "%q, reverse %v", r, reverse)
		}
	}
	d.lookUp(m, nil, d.path(), d.path(), d.path(), "a", "z")
}

// Commits land before, during and after each step of a fold, and are read
// while they are still on their way to the store.
func TestRecordsAgreeWithAMapThroughFolds(t *testing.T) {
	eachSeed(t, 12, func(t *testing.T, d *disk) {
		m := d.load([]int{0, 5, 1500}[d.rng.IntN(3)])
		fold := func(busy int) {
			rewritten := map[string]bool{}
			for from, more := "", true; more; {
				d.apply(d.edit(m, d.rng.IntN(busy), rewritten))
				step, err := d.Fold(testCopy, from, 1, version.Newest)
				require.NoError(t, err)
				pending := []*Writes{d.edit(m, d.rng.IntN(busy), rewritten), d.Shard.NewWrites()}
				step.WriteTo(pending[1], rewritten)
				pending = append(pending, d.edit(m, d.rng.IntN(busy), rewritten))
				for _, w := range pending {
					for _, r := range step.rows[:min(len(step.rows), 10)] {
						d.lookUp(m, pendingOf(pending...), string(r.Key), d.path())
					}
					d.apply(w)
				}
				d.compare(m)
				from, more = step.Next, step.Next != ""
			}
			require.LessOrEqual(t, d.count(kv.TagRow), len(rewritten))
		}
		for range 3 {
			d.apply(d.edit(m, d.rng.IntN(2000), map[string]bool{}))
			d.compare(m)
			fold(60)
		}
		fold(1)
		require.Zero(t, d.count(kv.TagRow))

		d.apply(d.edit(m, []int{10, 2000}[d.rng.IntN(2)], map[string]bool{}))
		d.write(func(w *Writes) { require.NoError(t, w.DeleteCopy(d.View, testCopy)) })
		require.Equal(t, []int{2, 0}, []int{d.count(kv.TagPack), d.count(kv.TagRow)})
	})
}

func TestACopyStaysWholeWhileFoldsChangeItsPacksVersion(t *testing.T) {
	eachSeed(t, 3, func(t *testing.T, d *disk) {
		m := d.load(0)
		fold := func(from string, v int) (versions []int) {
			for more := true; more; more = from != "" {
				step, err := d.Fold(testCopy, from, 1, v)
				require.NoError(t, err)
				d.write(func(w *Writes) { step.WriteTo(w, nil) })
				d.compare(m)
				from = step.Next
			}
			require.NoError(t, d.scanValues(d.Shard.key(kv.TagPack).U64(testCopy), nil, func(_, packed []byte) error {
				versions = append(versions, pack.Version(packed))
				return nil
			}))
			return slices.Compact(versions)
		}
		d.apply(d.edit(m, 3000, map[string]bool{}))
		require.Equal(t, []int{version.Oldest}, fold("", version.Oldest))
		d.apply(d.edit(m, 3000, map[string]bool{}))
		require.Equal(t, slices.Compact([]int{version.Oldest, version.Newest}), fold("app.test.c/", version.Newest))
		require.Equal(t, []int{version.Newest}, fold("", version.Newest))
	})
}

func TestAFoldOfManyRowsComesInBoundedSteps(t *testing.T) {
	d, m := newDisk(t, 1), model{}
	m["app.test.z/last"] = d.entry("app.test.z/last")
	d.pack(testCopy, m.sorted("", "", false))
	d.write(func(w *Writes) {
		for i := range 3 * foldRows {
			e := d.entry(fmt.Sprintf("app.test.%s/%d", []string{"a", "zz"}[i%2], i))
			m[e.Path] = e
			w.PutOp(testCopy, atp.Op{Action: atp.Create, Path: e.Path, CID: e.CID, Record: e.Record})
		}
	})
	for from, more := "", true; more; more = from != "" {
		step, err := d.Fold(testCopy, from, 1, version.Newest)
		require.NoError(t, err)
		d.write(func(w *Writes) {
			step.WriteTo(w, nil)
			require.Less(t, w.Len(), 1<<20)
		})
		from = step.Next
	}
	require.Zero(t, d.count(kv.TagRow))
	d.compare(m)
}

func TestCheckFindsEveryKindOfWrongCopy(t *testing.T) {
	repo := verifytest.NewRepo(verifytest.DID(1))
	older := repo.Commit().Commit
	var writes []verifytest.Write
	for i := range 400 {
		writes = append(writes, verifytest.Put(fmt.Sprintf("app.test.a/%03d", i), map[string]any{"text": strings.Repeat("x", 300), "n": i}))
	}
	head, entries := repo.Commit(writes...).Commit, repo.Entries()
	row := func(op atp.Op) func(*disk, *Writes, *actor.State) {
		return func(_ *disk, w *Writes, _ *actor.State) { w.PutOp(testCopy, op) }
	}
	firstPack := func(d *disk) kv.Key {
		prefix := d.Shard.key(kv.TagPack).U64(testCopy)
		end, _, err := d.first(prefix, nil)
		require.NoError(t, err)
		return append(prefix, end...)
	}
	for name, damage := range map[string]func(*disk, *Writes, *actor.State){
		"changed": row(atp.Op{Action: atp.Update, Path: entries[7].Path, CID: entries[8].CID, Record: entries[8].Record}),
		"added":   row(atp.Op{Action: atp.Create, Path: "app.test.b/1", CID: entries[8].CID, Record: entries[8].Record}),
		"removed": row(atp.Op{Action: atp.Delete, Path: entries[399].Path}),
		"garbled row": func(d *disk, w *Writes, _ *actor.State) {
			w.set(d.Shard.key(kv.TagRow).U64(testCopy).Str(entries[7].Path), []byte{0, 1})
		},
		"garbled pack": func(d *disk, w *Writes, _ *actor.State) { w.set(firstPack(d), []byte("noise")) },
		"lost pack":    func(d *disk, w *Writes, _ *actor.State) { w.delete(firstPack(d)) },
		"count":        func(_ *disk, _ *Writes, s *actor.State) { s.Records++ },
		"old commit":   func(_ *disk, _ *Writes, s *actor.State) { s.Commit = string(older.Block) },
		"revision":     func(_ *disk, _ *Writes, s *actor.State) { s.Rev++ },
	} {
		t.Run(name, func(t *testing.T) {
			d := newDisk(t, 0)
			s := &actor.State{Rev: head.Rev, Root: head.Data, Commit: string(head.Block), Copy: testCopy, Records: 400}
			d.pack(testCopy, entries)
			require.NoError(t, d.Check(repo.DID, s, t.Context().Err))
			d.write(func(w *Writes) { damage(d, w, s) })
			err := d.Check(repo.DID, s, t.Context().Err)
			require.ErrorIs(t, err, ErrCorrupt)
			require.NotErrorIs(t, err, verify.ErrMalformed, "it would be taken for the host's fault")

			salvaged := all(t, d.Salvage(testCopy))
			require.Greater(t, len(salvaged), 290, "no more than one pack is lost")
			require.True(t, slices.IsSortedFunc(salvaged, func(a, b atp.Entry) int { return strings.Compare(a.Path, b.Path) }))
		})
	}
}
