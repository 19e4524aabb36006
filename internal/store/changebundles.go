package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Entries of the change log that commit together share a row, which is also called a bundle. A busy shard's are large
// enough for the blob files, where no compaction copies them.
//
// A bundle's key is the last position that it has ever had, and bundleSuffix. In its value each entry follows
// its distance from the one before, and its length. An entry by itself lies under its position, as all did up to format 3.
const bundleSuffix = 'b'

// changeBundleBytes closes a bundle. Reading or erasing one entry costs all of it.
const changeBundleBytes = 4 << 10

// changeBundle is one that is being written.
type changeBundle struct {
	value []byte
	last  uint64
	only  int // where the entry starts if there is just one, or else 0
}

func (b *changeBundle) add(position uint64, entry []byte) {
	first := len(b.value) == 0
	b.value = binary.AppendUvarint(binary.AppendUvarint(b.value, position-b.last), uint64(len(entry)))
	if b.only = 0; first {
		b.only = len(b.value)
	}
	b.value, b.last = append(b.value, entry...), position
}

// changeWrites is what some [Writes] have of the change log that is not in their batch yet.
type changeWrites struct {
	changeBundle
	edited      map[string][]byte // stored bundles, by key
	editedBytes int
}

// PutChange appends an entry to the log.
func (w *Writes) PutChange(position uint64, entry []byte) {
	if len(w.changes.value)+len(entry) > changeBundleBytes {
		w.closeChangeBundle()
	}
	w.changes.add(position, entry)
}

func (w *Writes) closeChangeBundle() {
	b := &w.changes.changeBundle
	if b.only != 0 {
		w.set(w.Shard.key(tagChange).u64(b.last), b.value[b.only:])
	} else if len(b.value) > 0 {
		w.set(w.Shard.key(tagChange).u64(b.last).tag(bundleSuffix), b.value)
	}
	*b = changeBundle{value: b.value[:0]}
}

func (w *Writes) closeChanges() {
	if w.closeChangeBundle(); w.changes.edited == nil {
		return
	}
	for _, k := range slices.Sorted(maps.Keys(w.changes.edited)) {
		w.setOrDelete([]byte(k), w.changes.edited[k])
	}
	w.changes.edited, w.changes.editedBytes = nil, 0
}

func (w *Writes) setOrDelete(k, value []byte) {
	if value == nil {
		w.delete(k)
	} else {
		w.set(k, value)
	}
}

// eachChange visits the entries in a row of the log. rest is what follows the tag in its key.
func eachChange(rest, value []byte, fn func(position uint64, entry []byte) error) error {
	last := binary.BigEndian.Uint64(rest)
	if len(rest) == 8 {
		return fn(last, value)
	}
	var position uint64
	for c := (codec{in: value}); len(c.in) > 0; {
		position += c.readUint()
		entry := c.readBytes()
		if c.failed || position > last {
			return fmt.Errorf("%w: a bundle of the change log", ErrCorrupt)
		} else if err := fn(position, slices.Clip(entry)); err != nil {
			return err
		}
	}
	return nil
}

// Changes visits the entries after a position while fn returns true. An entry is valid during the call.
func (v View) Changes(after uint64, fn func(position uint64, entry []byte) (bool, error)) error {
	visit := func(position uint64, entry []byte) error {
		if position <= after {
			return nil
		}
		more, err := fn(position, entry)
		if err != nil {
			return err
		}
		return stopUnless(more)
	}
	return v.scanValues(v.Shard.key(tagChange), key(nil).u64(after+1), func(rest, value []byte) error { return eachChange(rest, value, visit) })
}

// changeRow passes fn the only row that can have a position, if there is one.
func (v View) changeRow(position uint64, fn func(rest, value []byte) error) error {
	return v.scanValues(v.Shard.key(tagChange), key(nil).u64(position), func(rest, value []byte) error {
		if err := fn(rest, value); err != nil {
			return err
		}
		return errStop
	})
}

// Change returns the entry at a position, or nil.
func (v View) Change(position uint64) (found []byte, err error) {
	err = v.Changes(position-1, func(at uint64, entry []byte) (bool, error) {
		if at == position {
			found = append([]byte{}, entry...)
		}
		return false, nil
	})
	return found, err
}

// ChangeBefore returns the last entry at or before a position, or none.
func (v View) ChangeBefore(position uint64) (at uint64, entry []byte, err error) {
	search := func(rest, value []byte) error {
		return eachChange(rest, value, func(next uint64, e []byte) error {
			if next <= position {
				at, entry = next, append(entry[:0], e...)
			}
			return nil
		})
	}
	if err = v.changeRow(position, search); at == 0 && err == nil {
		prefix := v.Shard.key(tagChange).clip()
		err = v.last(prefix, prefix.u64(position), func(it *pebble.Iterator) error {
			value, err := it.ValueAndErr()
			if err != nil {
				return err
			}
			return search(it.Key()[len(prefix):], value)
		})
	}
	return at, entry, err
}

// ReplaceChange replaces a stored entry, or removes it if the new one is nil. A removed entry's run must be deleted too.
// v must show every earlier replacement and trim, but for those in w.
func (w *Writes) ReplaceChange(v View, position uint64, entry []byte) error {
	return w.editChanges(v, position, func(at uint64, old []byte) []byte {
		if at == position {
			return entry
		}
		return old
	})
}

// editChanges replaces each entry in a position's row with what edit returns, or removes it for nil.
func (w *Writes) editChanges(v View, position uint64, edit func(at uint64, old []byte) []byte) error {
	return v.changeRow(position, func(rest, stored []byte) error {
		k, c := append(w.Shard.key(tagChange), rest...), &w.changes
		if len(rest) == 8 {
			if entry := edit(binary.BigEndian.Uint64(rest), stored); !bytes.Equal(entry, stored) {
				w.setOrDelete(k, entry)
			}
			return nil
		}
		earlier, again := c.edited[string(k)]
		if again {
			stored = earlier
		}
		var next changeBundle
		err := eachChange(rest, stored, func(at uint64, old []byte) error {
			if entry := edit(at, old); entry != nil {
				next.add(at, entry)
			}
			return nil
		})
		if err != nil || bytes.Equal(next.value, stored) {
			return err
		} else if c.edited == nil {
			c.edited = map[string][]byte{}
		}
		c.edited[string(k)], c.editedBytes = next.value, c.editedBytes+len(next.value)-len(earlier)
		return nil
	})
}
