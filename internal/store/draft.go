package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// draftBytes is how much of a draft stays in memory before it goes to a
// scratch database, which sorts it.
const draftBytes = 8 << 20

// Draft collects the rows that apps write during one change. It hands them
// back sorted, with the last write to each key and the sum for each counter.
type Draft struct {
	// Earlier returns a private key's value from before this change.
	Earlier func(k []byte) ([]byte, error)
	// TempDir holds the scratch database.
	TempDir string

	arena   key
	rows    []draftRow
	private map[string]int // the latest of rows for each private key

	scratch    *pebble.DB
	scratchDir string
	err        error
}

// draftRow points into the arena, where a value follows its key.
type draftRow struct {
	lead                 [2]uint64 // the first bytes in which keys can differ, to sort by
	at, keyLen, valueLen uint32
	kind                 pebble.InternalKeyKind
}

var drafts = sync.Pool{New: func() any { return new(Draft) }}

// NewDraft returns an empty draft. Close it.
func NewDraft() *Draft { return drafts.Get().(*Draft) }

// Close releases the draft.
func (d *Draft) Close() {
	if d.scratch != nil {
		d.scratch.Close()
	}
	if d.scratchDir != "" {
		os.RemoveAll(d.scratchDir)
	}
	if cap(d.arena) <= 4<<20 {
		*d = Draft{arena: d.arena[:0], rows: d.rows[:0]}
		drafts.Put(d)
	}
}

// Err returns the first failure of the disk behind the draft.
func (d *Draft) Err() error { return d.err }

// Put writes a private key; a nil value deletes it.
func (d *Draft) Put(s Space, name, value []byte) {
	at := len(d.arena)
	d.arena = s.private(d.arena, name)
	if d.private == nil {
		d.private = map[string]int{}
	}
	d.private[string(d.arena[at:])] = len(d.rows)
	d.add(at, kindFor(value), value)
}

// Index writes an index entry; a nil value deletes it.
func (d *Draft) Index(s Space, name, value []byte) {
	at := len(d.arena)
	d.arena = s.index(d.arena, name)
	d.add(at, kindFor(value), value)
}

// Add changes a counter.
func (d *Draft) Add(s Space, name []byte, delta int64) {
	at := len(d.arena)
	d.arena = s.counter(d.arena, name)
	// Apps tend to add to one counter for many records in a row.
	for _, r := range d.rows[max(0, len(d.rows)-2):] {
		if r.kind == pebble.InternalKeyKindMerge && bytes.Equal(d.keyOf(r), d.arena[at:]) {
			value := d.valueOf(r)
			binary.LittleEndian.PutUint64(value, binary.LittleEndian.Uint64(value)+uint64(delta))
			d.arena = d.arena[:at]
			return
		}
	}
	var value [8]byte
	binary.LittleEndian.PutUint64(value[:], uint64(delta))
	d.add(at, pebble.InternalKeyKindMerge, value[:])
}

// Get returns a private key's value, or nil.
func (d *Draft) Get(s Space, name []byte) []byte {
	k := s.private(nil, name)
	if i, ok := d.private[string(k)]; ok {
		if d.rows[i].kind == pebble.InternalKeyKindDelete {
			return nil
		}
		return append([]byte{}, d.valueOf(d.rows[i])...)
	}
	if d.scratch != nil {
		value, err := View{Reader: d.scratch}.copyOf(k)
		if d.fail(err); value != nil {
			return fromScratch(k, value).value
		}
	}
	value, err := d.Earlier(k)
	d.fail(err)
	return value
}

func kindFor(value []byte) pebble.InternalKeyKind {
	if value == nil {
		return pebble.InternalKeyKindDelete
	}
	return pebble.InternalKeyKindSet
}

func (d *Draft) fail(err error) {
	if d.err == nil {
		d.err = err
	}
}

func (d *Draft) keyOf(r draftRow) []byte   { return d.arena[r.at:][:r.keyLen] }
func (d *Draft) valueOf(r draftRow) []byte { return d.arena[r.at+r.keyLen:][:r.valueLen] }

func (d *Draft) add(at int, kind pebble.InternalKeyKind, value []byte) {
	var lead [16]byte
	copy(lead[:], d.arena[at+3:])
	d.rows = append(d.rows, draftRow{[2]uint64{binary.BigEndian.Uint64(lead[:]), binary.BigEndian.Uint64(lead[8:])}, uint32(at), uint32(len(d.arena) - at), uint32(len(value)), kind})
	if d.arena = append(d.arena, value...); len(d.arena) >= draftBytes {
		d.fail(d.spill())
	}
}

// takeMemory empties the arena into fn, in key order.
func (d *Draft) takeMemory(fn func(row) error) error {
	defer func() { d.arena, d.rows, d.private = d.arena[:0], d.rows[:0], nil }()
	slices.SortFunc(d.rows, func(a, b draftRow) int {
		if a.lead[0] != b.lead[0] {
			return cmp.Compare(a.lead[0], b.lead[0])
		} else if a.lead[1] != b.lead[1] {
			return cmp.Compare(a.lead[1], b.lead[1])
		} else if order := bytes.Compare(d.keyOf(a), d.keyOf(b)); order != 0 {
			return order
		}
		return int(a.at) - int(b.at)
	})
	var total int64
	buf := make([]byte, 0, binary.MaxVarintLen64)
	for i, r := range d.rows {
		out := row{d.keyOf(r), d.valueOf(r), r.kind == pebble.InternalKeyKindDelete}
		if r.kind == pebble.InternalKeyKindMerge {
			total += int64(binary.LittleEndian.Uint64(out.value))
		}
		if i+1 < len(d.rows) && bytes.Equal(out.key, d.keyOf(d.rows[i+1])) {
			continue
		}
		if r.kind == pebble.InternalKeyKindMerge {
			if total == 0 {
				continue
			}
			out.value, total = binary.AppendVarint(buf, total), 0
		}
		if err := fn(out); err != nil {
			return err
		}
	}
	return nil
}

// spill moves the arena to the scratch database. There a deletion must stay a
// row, so each value but a counter's starts with a byte that tells which it is.
func (d *Draft) spill() (err error) {
	if d.scratch == nil {
		if d.scratchDir, err = os.MkdirTemp(d.TempDir, "draft"); err == nil {
			d.scratch, err = pebble.Open(d.scratchDir, &pebble.Options{
				DisableWAL: true, Merger: sumMerger, MemTableSize: 16 << 20, Logger: pebbleLogger{slog.Default()},
				DisableAutomaticCompactions: true, L0StopWritesThreshold: 1 << 30,
			})
		}
	}
	var w Writes
	taken := d.takeMemory(func(r row) error {
		switch {
		case appKind(r.key) == kindCounter:
			w.merge(r.key, r.value)
		case r.deleted:
			w.set(r.key, []byte{0})
		default:
			w.set(r.key, append([]byte{1}, r.value...))
		}
		return nil
	})
	if err = errors.Join(err, taken); err != nil {
		return err
	}
	return d.scratch.Apply(&w.batch, pebble.NoSync)
}

func fromScratch(k, value []byte) row {
	switch {
	case appKind(k) == kindCounter:
		return row{key: k, value: value}
	case value[0] == 0:
		return row{key: k, deleted: true}
	}
	return row{key: k, value: value[1:]}
}

// take passes every row to fn, in key order. They are valid during the call.
func (d *Draft) take(s Shard, fn func(row) error) error {
	if d.scratch == nil || d.err != nil {
		return errors.Join(d.err, d.takeMemory(fn))
	}
	if err := d.spill(); err != nil {
		return err
	}
	return View{s, d.scratch}.scan(s.key(tagApp), nil, func(_ []byte, it *pebble.Iterator) error {
		return fn(fromScratch(it.Key(), it.Value()))
	})
}

func (w *Writes) putAppRow(r row) {
	switch {
	case appKind(r.key) == kindCounter:
		w.merge(r.key, r.value)
	case r.deleted:
		w.delete(r.key)
	default:
		w.set(r.key, r.value)
	}
}
