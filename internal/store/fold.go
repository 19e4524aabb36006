package store

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// foldRows and foldBytes bound the rows in one step of folding.
const foldRows, foldBytes = 4096, 16 * packBytes

// Fold is one step of moving a copy's rows into its packs. It changes no
// record, so it can be prepared while commits go on: whatever a pack is given
// for a path, a later row still lies on top of it. Two steps must not be in
// hand at once, nor a step and any other change to the packs.
type Fold struct {
	// Next is the path from which to go on, or "" after the last row.
	Next string

	copy  uint64
	packs *Writes
	rows  []row
}

// Fold prepares a step for the rows from a path on.
func (v View) Fold(copyID uint64, from string) (*Fold, error) {
	f := &Fold{Next: from, copy: copyID, packs: v.Shard.NewWrites()}
	for more := true; more && f.packs.Len() < foldBytes/2 && len(f.rows) < foldRows; {
		var err error
		if more, err = f.nextPack(v); err != nil {
			return nil, err
		}
	}
	return f, nil
}

// nextPack rewrites the pack under the next row. It reports whether the step
// may go on, which it cannot if the same pack is due again.
func (f *Fold) nextPack(v View) (more bool, err error) {
	packs, rows := v.Shard.key(tagPack).u64(f.copy).clip(), v.Shard.key(tagRow).u64(f.copy)
	firstRow, _, err := v.first(rows, []byte(f.Next))
	if f.Next = ""; firstRow == nil || err != nil {
		return false, err
	}
	packEnd, pack, err := v.first(packs, firstRow)
	if err != nil {
		return false, err
	}
	var base, top []row
	size := 0
	more = true
	err = v.scan(rows, firstRow, func(path []byte, it *pebble.Iterator) error {
		if packEnd != nil && bytes.Compare(path, packEnd) > 0 {
			return errStop
		}
		value, err := it.ValueAndErr()
		top, size = append(top, row{key: bytes.Clone(path), value: bytes.Clone(value)}), size+len(value)
		if more = len(top) < foldRows && size < foldBytes; err != nil {
			return err
		}
		return stopUnless(more)
	})
	if len(top) == 0 {
		return false, err // The copy was deleted, or another leader folded it; the step will be called off.
	}
	if err == nil && packEnd != nil {
		base, err = decodePack(pack)
		f.packs.delete(append(packs, packEnd...))
	}
	if err != nil {
		return false, err
	}
	packer := NewPacker(f.copy)
	defer packer.Close()
	merged := overlay(sliceCursor(base), sliceCursor(top), false)
	for r, ok := merged(); ok; r, ok = merged() {
		if len(r.value) > 0 {
			e, err := r.entry()
			if err != nil {
				return false, err
			}
			packer.Add(f.packs, e)
		}
	}
	packer.Flush(f.packs)
	f.rows, f.Next = append(f.rows, top...), string(after(top[len(top)-1].key))
	if more {
		f.Next = string(after(packEnd)) // A row written since the scan could lie in the same pack.
	}
	return more && packEnd != nil, nil
}

// WriteTo adds the step to w. It leaves the rows of the paths in rewritten,
// which has every path written since the store last showed the whole copy.
func (f *Fold) WriteTo(w *Writes, rewritten map[string]bool) {
	w.Add(f.packs)
	rows := w.Shard.key(tagRow).u64(f.copy)
	for _, r := range f.rows {
		if !rewritten[string(r.key)] {
			w.delete(append(rows, r.key...))
		}
	}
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
