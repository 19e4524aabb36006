package layers

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

const (
	// So much of a draft is sorted at once. A larger change has several stages.
	draftBytes, draftRows = 8 << 20, 1 << 18
	// A draft within these limits may go into the open layer. Applying it holds up
	// the store's other writers for a few milliseconds.
	directRows, directBytes = 8192, 1 << 20
	// From stagedRows on a stage is cheaper, though every read must consider it until it is merged.
	stagedRows = 256
)

// Ahead is the change that a draft belongs to.
type Ahead interface {
	// Packs reports whether the shard's version lets stages have packed blocks.
	Packs() bool
	// NewID names a stage.
	NewID() uint64
	// Writes returns where a stage's next block is to go.
	Writes() (*store.Writes, error)
	// Earlier returns a private key's value from the draft's stages so far, or else from before the change.
	Earlier(k []byte, stages []Layer) ([]byte, error)
}

// Draft collects the rows that apps write for one repo during one change. It hands them
// on sorted, with the last write to each key and the sum for each counter.
type Draft struct {
	shard store.Shard
	Repo  uint32
	ahead Ahead

	draftSpace
	small            *draftSpace // its own, while it has borrowed a large one
	warmed           byte        // keeps the compiler from dropping inOrder's loads
	private, entries draftLookup
	repeated         int // the last of rows to which a counter was added again
	stages           []Layer
	err              error
}

type draftSpace struct {
	arena kv.Key
	rows  []draftRow
	spare []draftRow // for sorting
}

// A draft that outgrows smallDraftBytes borrows a large space. In one pool, commits would come to hold them all.
const smallDraftBytes = 64 << 10

var largeSpaces = sync.Pool{New: func() any { return new(draftSpace) }}

// draftRow points into the arena, where a value follows its key.
type draftRow struct {
	lead                 lead
	at, keyLen, valueLen uint32
	kind                 pebble.InternalKeyKind
}

var drafts = sync.Pool{New: func() any { return new(Draft) }}

// NewDraft returns an empty draft. Close it.
func NewDraft(s store.Shard, repo uint32, ahead Ahead) *Draft {
	d := drafts.Get().(*Draft)
	d.shard, d.Repo, d.ahead = s, repo, ahead
	return d
}

// Close releases the draft.
func (d *Draft) Close() {
	if d.arena, d.rows = d.arena[:0], d.rows[:0]; d.small != nil {
		d.moveTo(d.small)
		largeSpaces.Put((*draftSpace)(nil)) // A pool keeps the first thing from each core for that core alone.
		largeSpaces.Put(d.small)
	}
	*d = Draft{draftSpace: d.draftSpace}
	drafts.Put(d)
}

// moveTo swaps the draft's space for another, and takes its rows along.
func (d *Draft) moveTo(s *draftSpace) {
	d.draftSpace, *s = draftSpace{append(s.arena[:0], d.arena...), append(s.rows[:0], d.rows...), s.spare}, d.draftSpace
}

// grow quadruples what is nearly full, where append would add a quarter.
func (d *Draft) grow() {
	if d.small == nil {
		for d.small == nil {
			d.small = largeSpaces.Get().(*draftSpace)
		}
		d.moveTo(d.small)
	}
	if len(d.rows) == cap(d.rows) {
		d.rows = append(make([]draftRow, 0, min(4*len(d.rows), draftRows)), d.rows...)
	}
	if cap(d.arena)-len(d.arena) < smallDraftBytes/4 {
		d.arena = append(make(kv.Key, 0, min(4*len(d.arena), draftBytes+smallDraftBytes)), d.arena...)
	}
}

// Err returns the first failure to read an earlier value or to write a stage.
func (d *Draft) Err() error { return d.err }

// Purge has all the repo's private keys and index entries deleted as layers are merged. Its ID must not be used again.
func (d *Draft) Purge() {
	at := len(d.arena)
	d.arena = Space{}.start(d.arena, kindPurged).U32(d.Repo)
	d.add(at, pebble.InternalKeyKindDelete, nil)
}

// Put writes a private key; a nil value deletes it.
func (d *Draft) Put(s Space, name, value []byte) {
	at := len(d.arena)
	d.arena = s.private(d.arena, name)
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
	d.addCounter(at, delta)
}

// addCounter changes the counter whose key ends the arena.
func (d *Draft) addCounter(at int, delta int64) {
	// Apps tend to add to one counter for many records in a row, among their other writes.
	for _, i := range [...]int{d.repeated, len(d.rows) - 1, len(d.rows) - 2, len(d.rows) - 3, len(d.rows) - 4} {
		if uint(i) < uint(len(d.rows)) && d.rows[i].kind == pebble.InternalKeyKindMerge && bytes.Equal(d.keyOf(d.rows[i]), d.arena[at:]) {
			value := d.valueOf(d.rows[i])
			binary.LittleEndian.PutUint64(value, binary.LittleEndian.Uint64(value)+uint64(delta))
			d.arena, d.repeated = d.arena[:at], i
			return
		}
	}
	var value [8]byte
	binary.LittleEndian.PutUint64(value[:], uint64(delta))
	d.add(at, pebble.InternalKeyKindMerge, value[:])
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
	if d.arena = append(d.arena, value...); len(d.arena) >= draftBytes || len(d.rows) == draftRows {
		d.stage()
	} else if len(d.arena) > smallDraftBytes {
		d.grow()
	}
}

// take empties the arena into fn, in key order.
func (d *Draft) take(fn func(*kv.Row) error) (err error) {
	var out kv.Row
	buf := make([]byte, 0, binary.MaxVarintLen64)
	d.spare = slices.Grow(d.spare, cap(d.rows))
	d.inOrder(d.rows, d.spare[:len(d.rows)], func(rows []draftRow) {
		var total int64
		for i := 0; i < len(rows) && err == nil; i++ {
			r := rows[i]
			out = kv.Row{Key: d.keyOf(r), Value: d.valueOf(r), Deleted: r.kind == pebble.InternalKeyKindDelete}
			if r.kind == pebble.InternalKeyKindMerge {
				total += int64(binary.LittleEndian.Uint64(out.Value))
			}
			if i+1 < len(rows) && r.lead == rows[i+1].lead && bytes.Equal(out.Key, d.keyOf(rows[i+1])) {
				continue
			}
			if r.kind == pebble.InternalKeyKindMerge {
				if total == 0 {
					continue
				}
				out.Value, total = binary.AppendVarint(buf, total), 0
			}
			err = fn(&out)
		}
	})
	d.arena, d.rows, d.private, d.entries = d.arena[:0], d.rows[:0], draftLookup{}, draftLookup{}
	return err
}

// stage empties the arena into a new stage.
func (d *Draft) stage() {
	w := newLayerWriter(d.shard, Layer{layerID: layerID{kv.TagStage, d.ahead.NewID()}, repo: d.Repo}, func(k, value []byte) error {
		if d.err != nil {
			return d.err
		}
		next, err := d.ahead.Writes()
		if err == nil {
			next.Set(k, value)
		}
		return err
	})
	if w.repos.Add(d.Repo); d.ahead.Packs() {
		w.page.mark, w.page.tails = packedMark, d.expectTails()
	}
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
		buf := make(kv.Key, 0, 96)
		d.fail(d.take(func(r *kv.Row) error {
			buf = putOpenRow(w, buf, r)
			return nil
		}))
	}
	return d.stages, d.err
}
