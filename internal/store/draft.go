package store

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// draftBytes is how much of a draft is sorted at once. A larger change has several stages.
	draftBytes = 8 << 20
	// A draft within these limits may go into the open layer. Applying it holds up
	// the store's other writers for a few milliseconds.
	directRows, directBytes = 8192, 1 << 20
	// From stagedRows on a stage is cheaper, though every read must consider it until it is merged.
	stagedRows = 256
)

// Ahead is the change that a draft belongs to.
type Ahead interface {
	// NewID names a stage.
	NewID() uint64
	// Writes returns where a stage's next block is to go.
	Writes() (*Writes, error)
	// Earlier returns a private key's value from the draft's stages so far, or else from before the change.
	Earlier(k []byte, stages []Layer) ([]byte, error)
}

// Draft collects the rows that apps write for one repo during one change. It hands them
// on sorted, with the last write to each key and the sum for each counter.
type Draft struct {
	shard Shard
	repo  uint32
	ahead Ahead

	arena   key
	rows    []draftRow
	spare   []draftRow     // for sorting
	private map[string]int // the latest of rows for each private key
	stages  []Layer
	err     error
}

// draftRow points into the arena, where a value follows its key.
type draftRow struct {
	lead                 lead
	at, keyLen, valueLen uint32
	kind                 pebble.InternalKeyKind
}

var drafts = sync.Pool{New: func() any { return new(Draft) }}

// NewDraft returns an empty draft. Close it.
func NewDraft(s Shard, repo uint32, ahead Ahead) *Draft {
	d := drafts.Get().(*Draft)
	d.shard, d.repo, d.ahead = s, repo, ahead
	return d
}

// Close releases the draft.
func (d *Draft) Close() {
	if cap(d.arena) <= 6<<20 {
		*d = Draft{arena: d.arena[:0], rows: d.rows[:0], spare: d.spare}
		drafts.Put(d)
	}
}

// Err returns the first failure to read an earlier value or to write a stage.
func (d *Draft) Err() error { return d.err }

// Purge has all the repo's private keys and index entries deleted as layers are merged. Its ID must not be used again.
func (d *Draft) Purge() {
	at := len(d.arena)
	d.arena = Space{}.start(d.arena, kindPurged).u32(d.repo)
	d.add(at, pebble.InternalKeyKindDelete, nil)
}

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
	value, err := d.ahead.Earlier(k, d.stages)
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
	d.rows = append(d.rows, draftRow{leadOf(d.arena[at:]), uint32(at), uint32(len(d.arena) - at), uint32(len(value)), kind})
	if d.arena = append(d.arena, value...); len(d.arena) >= draftBytes {
		d.stage()
	}
}

// take empties the arena into fn, in key order.
func (d *Draft) take(fn func(*row) error) error {
	defer func() { d.arena, d.rows, d.private = d.arena[:0], d.rows[:0], nil }()
	d.spare = slices.Grow(d.spare, len(d.rows))
	d.sort(d.rows, d.spare[:len(d.rows)])
	var total int64
	var out row
	buf := make([]byte, 0, binary.MaxVarintLen64)
	for i, r := range d.rows {
		out = row{d.keyOf(r), d.valueOf(r), r.kind == pebble.InternalKeyKindDelete}
		if r.kind == pebble.InternalKeyKindMerge {
			total += int64(binary.LittleEndian.Uint64(out.value))
		}
		if i+1 < len(d.rows) && r.lead == d.rows[i+1].lead && bytes.Equal(out.key, d.keyOf(d.rows[i+1])) {
			continue
		}
		if r.kind == pebble.InternalKeyKindMerge {
			if total == 0 {
				continue
			}
			out.value, total = binary.AppendVarint(buf, total), 0
		}
		if err := fn(&out); err != nil {
			return err
		}
	}
	return nil
}

// stage empties the arena into a new stage.
func (d *Draft) stage() {
	w := newLayerWriter(d.shard, Layer{layerID: layerID{tagStage, d.ahead.NewID()}, repo: d.repo}, func(k, value []byte) error {
		if d.err != nil {
			return d.err
		}
		next, err := d.ahead.Writes()
		if err == nil {
			next.set(k, value)
		}
		return err
	})
	w.repos.Add(d.repo)
	d.fail(d.take(w.add))
	if d.fail(w.finish()); w.rows > 0 {
		d.stages = append(d.stages, w.Layer)
	}
}

// Finish empties the draft. It returns the stages to publish, or else writes rows for the open layer.
// A repo's next change must wait for its stages to be applied, so a commit has them only if it must.
func (d *Draft) Finish(isCommit bool) ([]Layer, error) {
	switch {
	case len(d.rows) == 0 || d.err != nil:
	case d.stages != nil || len(d.arena) > directBytes || len(d.rows) > directRows || !isCommit && len(d.rows) >= stagedRows:
		d.stage()
	default:
		w, err := d.ahead.Writes()
		if err != nil {
			return nil, err
		}
		buf := make(key, 0, 96)
		d.fail(d.take(func(r *row) error {
			buf = w.putOpenRow(buf, r)
			return nil
		}))
	}
	return d.stages, d.err
}
