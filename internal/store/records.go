package store

import (
	"bytes"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/atp"
)

// A copy of a repo is its packs, with a row on top for each path that has
// changed since. Tree nodes are not stored: the records determine them.

// PutOp writes a change to one record. An op without a record but with a CID
// keeps the CID alone.
func (w *Writes) PutOp(copyID uint64, op atp.Op) {
	var value []byte
	if op.Action != atp.Delete {
		e := atp.Entry{CID: op.CID, Record: op.Record}
		value = appendStored(make([]byte, 0, storedLen(e)), e)
	}
	w.set(w.Shard.key(tagRow).u64(copyID).str(op.Path), value)
}

// DeleteCopy removes a copy that v shows in full.
func (w *Writes) DeleteCopy(v View, copyID uint64) error {
	if err := w.deletePrefix(v, w.Shard.key(tagPack).u64(copyID)); err != nil {
		return err
	}
	return w.deletePrefix(v, w.Shard.key(tagRow).u64(copyID))
}

// Record returns the record at path, or the zero Entry.
func (v View) Record(copyID uint64, path string, pending Pending) (atp.Entry, error) {
	k := v.Shard.key(tagRow).u64(copyID).str(path)
	r, found, err := pending.find(k)
	if !found && err == nil {
		r.value, err = v.copyOf(k)
		found = r.value != nil
	}
	if !found && err == nil {
		rd := reading{view: v}
		r, _ = rd.chunks(v.Shard.key(tagPack).u64(copyID), span{lo: []byte(path), hi: after(path)}, decodePack)()
		err = rd.close()
	}
	if err != nil || len(r.value) == 0 {
		return atp.Entry{}, err
	}
	return row{key: []byte(path), value: r.value}.entry()
}

// Records reads the paths from lo up to but not including hi, where "" is no
// limit. Entries stay valid. After an error there is nothing more.
func (v View) Records(copyID uint64, lo, hi string, reverse bool) iter.Seq2[atp.Entry, error] {
	s := span{lo: []byte(lo), reverse: reverse}
	if hi != "" {
		s.hi = []byte(hi)
	}
	return func(yield func(atp.Entry, error) bool) {
		if copyID == 0 || hi != "" && lo >= hi {
			return
		}
		rd := reading{view: v}
		defer rd.close() //nolint:errcheck // Checked below, unless the caller has stopped.
		next := overlay(
			rd.chunks(v.Shard.key(tagPack).u64(copyID), s, decodePack),
			rd.rows(v.Shard.key(tagRow).u64(copyID), s), reverse)
		for r, ok := next(); ok && rd.err == nil; r, ok = next() {
			if len(r.value) == 0 {
				continue
			}
			e, err := r.entry()
			if !yield(e, err) || err != nil {
				return
			}
		}
		if err := rd.close(); err != nil {
			yield(atp.Entry{}, err)
		}
	}
}

// foldRows bounds one step of folding.
const foldRows = 4096

// Fold merges the first rows at or after from into the pack that covers them,
// if that pack has at least minRows on top. It returns how many rows went, and
// where to go on, which is "" at the end. v must show all the copy's writes.
func (w *Writes) Fold(v View, copyID uint64, from string, minRows int) (folded int, next string, err error) {
	packs, rows := w.Shard.key(tagPack).u64(copyID).clip(), w.Shard.key(tagRow).u64(copyID).clip()
	firstRow, _, err := v.first(rows, []byte(from))
	if firstRow == nil || err != nil {
		return 0, "", err
	}
	packEnd, pack, err := v.first(packs, firstRow)
	if err != nil {
		return 0, "", err
	}
	var top []row
	size := 0
	err = v.scan(rows, firstRow, func(path []byte, it *pebble.Iterator) error {
		if packEnd != nil && bytes.Compare(path, packEnd) > 0 || len(top) == foldRows || size > 16*packBytes {
			return errStop
		}
		value, err := it.ValueAndErr()
		top, size = append(top, row{key: bytes.Clone(path), value: bytes.Clone(value)}), size+len(value)
		return err
	})
	if err != nil {
		return 0, "", err
	}
	next = string(after(top[len(top)-1].key))
	if len(top) < minRows {
		return 0, next, nil
	}
	var base []row
	if packEnd != nil {
		if base, err = decodePack(pack); err != nil {
			return 0, "", err
		}
		w.delete(append(packs, packEnd...))
	}
	packer := NewPacker(copyID)
	defer packer.Close()
	merged := overlay(sliceCursor(base), sliceCursor(top), false)
	for r, ok := merged(); ok; r, ok = merged() {
		if len(r.value) > 0 {
			e, err := r.entry()
			if err != nil {
				return 0, "", err
			}
			packer.Add(w, e)
		}
	}
	packer.Flush(w)
	for _, r := range top {
		w.delete(append(rows, r.key...))
	}
	return len(top), next, nil
}

func sliceCursor(rows []row) cursor {
	return func() (next row, ok bool) {
		if len(rows) == 0 {
			return row{}, false
		}
		next, rows = rows[0], rows[1:]
		return next, true
	}
}
