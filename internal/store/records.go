package store

import (
	"iter"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/internal/pack"
)

// A copy of a repo is its packs, with a row on top for each path that has
// changed since. Tree nodes are not stored: the records determine them.

// PutOp writes a change to one record. An op without a record but with a CID
// keeps the CID alone.
func (w *Writes) PutOp(copyID uint64, op atp.Op) {
	var value []byte
	k := w.Shard.Key(kv.TagRow).U64(copyID).Str(op.Path)
	if op.Action != atp.Delete {
		value = summedRow(k[len(k)-len(op.Path):], op.Entry())
	}
	w.Set(k, value)
}

// copyTags start the keys that belong to a copy.
var copyTags = []byte{kv.TagPack, kv.TagRow, kv.TagFolded}

// DeleteCopy removes a copy that v shows in full.
func (w *Writes) DeleteCopy(v View, copyID uint64) error {
	for _, tag := range copyTags {
		if err := w.deletePrefix(v, w.Shard.Key(tag).U64(copyID)); err != nil {
			return err
		}
	}
	return nil
}

// Record returns the record at path, or the zero Entry.
func (v View) Record(copyID uint64, path string, pending *Pending) (atp.Entry, error) {
	return v.record(copyID, path, pending, true)
}

func (v View) record(copyID uint64, path string, pending *Pending, checkSums bool) (_ atp.Entry, err error) {
	k := v.Shard.Key(kv.TagRow).U64(copyID).Str(path)
	r, found := pending.Find(k)
	// Only a fold removes a row, and the store has its value before and after.
	if !found || r.Deleted {
		r.Value, err = v.copyOf(k)
		found = r.Value != nil
	}
	switch {
	case err != nil:
	case found && checkSums:
		r.Value, err = checkedRow(kv.Row{Key: k[len(k)-len(path):], Value: r.Value})
	case found:
		r.Value = withoutSum(r.Value)
	default:
		rd, decode := reading{view: v}, OnlyPath([]byte(path))
		r, _ = rd.chunks(v.Shard.Key(kv.TagPack).U64(copyID), kv.Span{Lo: []byte(path), Hi: kv.After(path)}, func(packed []byte) ([]kv.Row, error) {
			if !checkSums {
				packed = pack.WithoutSum(packed)
			}
			return decode(packed)
		})()
		err = rd.close()
	}
	if err != nil || len(r.Value) == 0 {
		return atp.Entry{}, err
	}
	return entryOf(kv.Row{Key: []byte(path), Value: r.Value}), nil
}

// Signed is Record for a reader who knows which CID it should have. The result may still have another.
// It checks no sum, so that a repair has the sound records of a damaged pack.
func (v View) Signed(copyID uint64, path string, want atp.CID, pending *Pending) (atp.Entry, error) {
	e, err := v.record(copyID, path, pending, false)
	if e.CID != want {
		e = Unescaped(e)
	}
	return e, err
}

// Records reads the paths from lo up to but not including hi, where "" is no
// limit. Entries stay valid. After an error there is nothing more.
func (v View) Records(copyID uint64, lo, hi string, reverse bool) iter.Seq2[atp.Entry, error] {
	return entries(v.recordRows(copyID, lo, hi, reverse))
}

// recordRows is Records before their CIDs are computed.
func (v View) recordRows(copyID uint64, lo, hi string, reverse bool) iter.Seq2[kv.Row, error] {
	s := kv.Span{Lo: []byte(lo), Reverse: reverse}
	if hi != "" {
		s.Hi = []byte(hi)
	}
	return func(yield func(kv.Row, error) bool) {
		if copyID == 0 || hi != "" && lo >= hi {
			return
		}
		rd := reading{view: v}
		defer rd.close() // Checked below, unless the caller has stopped.
		rd.yieldRows(overlay(
			rd.chunks(v.Shard.Key(kv.TagPack).U64(copyID), s, DecodePack),
			rd.records(copyID, s), reverse), yield)
	}
}

// yieldRows leaves out the rows of deleted records, and ends with the reading's error, if it has one.
func (r *reading) yieldRows(next rowIter, yield func(kv.Row, error) bool) {
	for row, ok := next(); ok && r.err == nil; row, ok = next() {
		if len(row.Value) > 0 && !yield(row, nil) {
			return
		}
	}
	if err := r.close(); err != nil {
		yield(kv.Row{}, err)
	}
}

func entries(rows iter.Seq2[kv.Row, error]) iter.Seq2[atp.Entry, error] {
	return func(yield func(atp.Entry, error) bool) {
		for r, err := range rows {
			var e atp.Entry
			if err == nil {
				e = entryOf(r)
			}
			if !yield(e, err) || err != nil {
				return
			}
		}
	}
}
