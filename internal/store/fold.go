package store

import (
	"bytes"
	"errors"
	"math"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/internal/pack"
)

// foldRows and foldBytes bound the rows in one step of folding.
const foldRows, foldBytes = 4096, 16 * pack.FullBytes

// Fold is one step of moving a copy's rows into its packs. It changes no
// record, so it can be prepared while commits go on: whatever a pack is given
// for a path, a later row still lies on top of it. Two steps must not be in
// hand at once, nor a step and any other change to the packs.
type Fold struct {
	// Next is the path from which to go on, or "" after the last row.
	Next string
	// Left counts the rows that were passed over.
	Left int

	copy  uint64
	packs *Writes
	rows  []kv.Row
}

// Fold prepares a step for the rows from a path on. It passes over a pack with
// fewer than minRows rows on it, since one row costs as much to fold as a hundred.
func (v View) Fold(copyID uint64, from string, minRows int) (*Fold, error) {
	f := &Fold{copy: copyID, packs: v.Shard.NewWrites()}
	rd := reading{view: v}
	err := f.prepare(&rd, from, minRows)
	return f, errors.Join(err, rd.close())
}

func (f *Fold) prepare(rd *reading, from string, minRows int) error {
	prefix := rd.view.Shard.Key(kv.TagPack).U64(f.copy).Clip()
	packs := rd.open(prefix, prefix.End())
	next := rd.records(f.copy, kv.Span{Lo: []byte(from)})
	r, ok := next()
	for ok && f.packs.Len() < foldBytes/2 && len(f.rows)+f.Left < foldRows {
		packed := packs.SeekGE(append(prefix, r.Key...))
		onPack := func() bool { return ok && (!packed || bytes.Compare(r.Key, packs.Key()[len(prefix):]) <= 0) }
		var top, base []kv.Row
		size := 0
		for ; onPack() && len(top) < foldRows && size < foldBytes; r, ok = next() {
			top, size = append(top, r), size+len(r.Value)
		}
		if len(top) < minRows && size < pack.FullBytes {
			f.Left += len(top)
			continue
		}
		value, err := []byte(nil), packs.Error()
		if packed {
			if value, err = rd.values.At(packs); err == nil {
				base, err = DecodePack(value)
			}
			f.packs.Delete(packs.Key())
		}
		if err != nil {
			return err
		}
		if err := f.rewrite(base, top); err != nil {
			return err
		} else if onPack() {
			break // The rest must wait until the store shows the new packs.
		}
	}
	f.Next = string(r.Key)
	return nil
}

// rewrite packs a pack's records again with the rows that lie on it.
func (f *Fold) rewrite(base, top []kv.Row) error {
	packer := NewPacker(f.copy)
	defer packer.Close()
	merged := overlay(sliceCursor(base), sliceCursor(top), false)
	for r, ok := merged(); ok; r, ok = merged() {
		if len(r.Value) > 0 {
			packer.add(f.packs, r.Key, r.Value)
		}
	}
	packer.Flush(f.packs)
	for _, r := range top {
		f.rows = append(f.rows, kv.Row{Key: r.Key}) // Records that compress well may be a thousand times their packs.
	}
	return packer.Err()
}

// WriteTo adds the step to w. It leaves the rows of the paths in rewritten,
// which has every path written since the store last showed the whole copy.
func (f *Fold) WriteTo(w *Writes, rewritten map[string]bool) {
	w.Add(f.packs)
	// A backup learns from these marks which packs have changed. Stack.Add dates them.
	undated, marks := kv.Key(nil).U64(math.MaxUint64), w.Shard.Key(kv.TagFolded)
	must(kv.EachRow(f.packs.Repr(), func(pack kv.Row) { w.Set(append(marks, pack.Key[len(marks):]...), undated) }))
	rows := w.Shard.Key(kv.TagRow).U64(f.copy)
	for _, r := range f.rows {
		if !rewritten[string(r.Key)] {
			w.Delete(append(rows, r.Key...))
		}
	}
}

func sliceCursor(rows []kv.Row) rowIter {
	return func() (next kv.Row, ok bool) {
		if len(rows) == 0 {
			return kv.Row{}, false
		}
		next, rows = rows[0], rows[1:]
		return next, true
	}
}
