package storetest

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/internal/pack"
)

const CopyID = 0xff

// Records is what a copy should hold.
type Records map[string]atp.Entry

func (m Records) Sorted(lo, hi string, reverse bool) (entries []atp.Entry) {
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

func (d *Disk) Path() string {
	return fmt.Sprintf("app.test.%c/%d", 'a'+d.Rand.IntN(3), d.Rand.IntN(400))
}

// Entry is rich in the text that a pack lifts out, whole, cut short and nested.
func (d *Disk) Entry(path string) atp.Entry {
	record := append([]byte{0xa0}, d.Text(40, "bafyrei", "did:plc:", "abcdefgh", "z2345677", "q", "\x00", "B", strings.Repeat("x7", 24))...)
	if sum := atp.SumCID(atp.CodecCBOR, record); sum[4] < 16 {
		record = sum[:len(sum)*int(sum[5]%3)/2] // Empty, half a CID, or a whole one.
	}
	e := atp.Entry{Path: path, Record: record, CID: atp.SumCID([]byte{atp.CodecCBOR, atp.CodecRaw, 0, 0x7f}[d.Rand.IntN(4)], record)}
	if d.Rand.IntN(10) == 0 {
		e.Record = nil
	} else if e.CID[4] < 128 {
		e.FirstSeen = atp.MicrosFrom(e.CID[6:]) >> (e.CID[5] % 56)
	}
	return e
}

// Pack leaves the checksums out of every other copy, so that the tests which fold and back up also do so with old data.
func (d *Disk) Pack(copyID uint64, entries []atp.Entry) {
	w, p := d.Shard.NewWrites(), store.NewPacker(copyID)
	defer p.Close()
	for _, e := range entries {
		p.Add(w, e)
	}
	if p.Flush(w); len(entries)%2 == 0 {
		w = rewritten(w, pack.WithoutSum)
	}
	d.Apply(w)
}

func rewritten(w *store.Writes, change func(value []byte) []byte) *store.Writes {
	out := w.Shard.NewWrites()
	_ = kv.EachRow(w.Repr(), func(r kv.Row) { out.Set(r.Key, change(r.Value)) }) // It was made just now.
	return out
}

// Load writes a copy of up to n records, between two others.
func (d *Disk) Load(n int) Records {
	m := Records{}
	for range n {
		path := d.Path()
		m[path] = d.Entry(path)
	}
	d.Pack(CopyID, m.Sorted("", "", false))
	d.Pack(CopyID-1, []atp.Entry{d.Entry("app.test.z/below")})
	d.Pack(CopyID+1, []atp.Entry{d.Entry("app.test.a/above")})
	return m
}

// Edit changes n paths, and notes them in touched.
func (d *Disk) Edit(m Records, n int, touched map[string]bool) *store.Writes {
	w := d.Shard.NewWrites()
	for range n {
		e := d.Entry(d.Path())
		op := atp.Op{Action: atp.Update, Path: e.Path, CID: e.CID, Record: e.Record, FirstSeen: e.FirstSeen}
		if m[e.Path], touched[e.Path] = e, true; d.Rand.IntN(3) == 0 {
			op = atp.Op{Action: atp.Delete, Path: e.Path}
			delete(m, e.Path)
		}
		w.PutOp(CopyID, op)
	}
	const sumBytes = 5
	if len(m)%2 == 0 { // as before version 6
		return rewritten(w, func(row []byte) []byte {
			if form := row[min(len(row), sumBytes):]; !bytes.HasPrefix(form, []byte{pack.FirstSeenMark}) {
				return form
			}
			return row
		})
	}
	return w
}

func All(t testing.TB, seq iter.Seq2[atp.Entry, error]) (entries []atp.Entry) {
	for e, err := range seq {
		require.NoError(t, err)
		entries = append(entries, e)
	}
	return entries
}

func sameEntry(a, b atp.Entry) bool {
	return a.Path == b.Path && a.CID == b.CID && a.FirstSeen == b.FirstSeen && bytes.Equal(a.Record, b.Record) && (a.Record == nil) == (b.Record == nil)
}

func (d *Disk) LookUp(m Records, pending *store.Pending, paths ...string) {
	for _, path := range paths {
		e, err := d.Record(CopyID, path, pending)
		require.NoError(d.T, err)
		require.True(d.T, sameEntry(m[path], e), path)
	}
}

func (d *Disk) CompareCopy(m Records) {
	for _, r := range [][2]string{{"", ""}, {d.Path(), ""}, {"", d.Path()}, {d.Path(), d.Path()}, {"app.test.b/", "app.test.b0"}} {
		for _, reverse := range []bool{false, true} {
			have := All(d.T, d.Records(CopyID, r[0], r[1], reverse))
			require.True(d.T, slices.EqualFunc(m.Sorted(r[0], r[1], reverse), have, sameEntry), "%q, reverse %v", r, reverse)
		}
	}
	d.LookUp(m, nil, d.Path(), d.Path(), d.Path(), "a", "z")
}
