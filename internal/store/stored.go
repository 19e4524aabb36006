package store

import (
	"bytes"
	"cmp"
	"iter"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/internal/pack"
)

// Stored is a record whose CID has not been computed.
type Stored struct {
	Path      []byte
	Codec     byte
	Record    atp.Record
	FirstSeen atp.Micros

	cid []byte // if the record does not give it
}

// CID computes it.
func (s *Stored) CID() (atp.CID, atp.OddCID) {
	if s.cid != nil {
		return atp.CIDOf(s.cid)
	}
	return atp.SumCID(s.Codec, s.Record), ""
}

// Copies reads many repos for a reader that passes their records on. It keeps its
// iterators open, since making one costs more than reading a small repo. Close it.
type Copies struct {
	rd                  reading
	states, packs, rows *pebble.Iterator
	value               []byte
}

// Copies returns a reader, which reads one thing at a time. v must be a snapshot.
func (v View) Copies() *Copies { return &Copies{rd: reading{view: v}} }

// Close returns any error that its iterators have had.
func (c *Copies) Close() error { return c.rd.close() }

// bound opens an iterator, or gives an open one other bounds. It reports false after any error.
func (c *Copies) bound(it **pebble.Iterator, lo, hi []byte) bool {
	if *it == nil {
		*it = c.rd.open(lo, hi)
	} else {
		(*it).SetBounds(lo, hi)
	}
	return c.rd.err == nil
}

// valueAt returns the value of an iterator that has just been moved, if it is at one.
func (c *Copies) valueAt(it *pebble.Iterator, valid bool) (value []byte, ok bool) {
	err := it.Error()
	if valid {
		value, err = c.rd.values.At(it)
	}
	c.rd.err = cmp.Or(c.rd.err, err)
	return value, valid && c.rd.err == nil
}

// State is as in [View].
func (c *Copies) State(did string) (actor.State, error) {
	s := NewState()
	if row, ok := c.stateRow(did); ok {
		c.rd.err = DecodeState(row, &s)
	}
	return s, c.rd.err
}

func (c *Copies) stateRow(did string) (row []byte, ok bool) {
	prefix := c.rd.view.Shard.Key(kv.TagState)
	if c.states == nil && !c.bound(&c.states, prefix.Clip(), prefix.End()) {
		return nil, false
	}
	return c.valueAt(c.states, c.states.SeekPrefixGE(prefix.Str(did)))
}

// Records is as in [View], but each is valid only until the next, and those that are not mirrored or have invalid paths are left out.
func (c *Copies) Records(copyID uint64, lo, hi string) iter.Seq2[Stored, error] {
	return func(yield func(Stored, error) bool) {
		if copyID == 0 || hi != "" && lo >= hi {
			return
		}
		stopped, paths := false, atp.Paths{}
		c.eachRow(copyID, lo, hi, func(r kv.Row) bool {
			if len(r.Value) > 0 {
				s := storedOf(r)
				stopped = s.Record != nil && paths.Valid(unsafe.String(unsafe.SliceData(r.Key), len(r.Key))) && !yield(s, nil)
			}
			return !stopped && c.rd.err == nil
		})
		if c.rd.err != nil && !stopped {
			yield(Stored{}, c.rd.err)
		}
	}
}

// eachRow visits a copy's packed records with its rows on top, while fn returns true and nothing fails.
func (c *Copies) eachRow(copyID uint64, lo, hi string, fn func(kv.Row) bool) {
	prefix := c.rd.view.Shard.Key(kv.TagRow).U64(copyID).Clip()
	end := prefix.End()
	if hi != "" {
		end = prefix.Str(hi)
	}
	if !c.bound(&c.rows, prefix.Str(lo), end) {
		return
	}
	var top kv.Row
	var hasTop bool
	moved := func(valid bool) {
		if top.Value, hasTop = c.valueAt(c.rows, valid); hasTop {
			top.Key = c.rows.Key()[len(prefix):]
			top.Value, c.rd.err = checkedRow(top)
			hasTop = c.rd.err == nil
		}
	}
	moved(c.rows.First())
	more := true
	c.eachPacked(copyID, lo, hi, func(packed kv.Row) bool {
		for ; hasTop && more && bytes.Compare(top.Key, packed.Key) < 0; moved(c.rows.Next()) {
			more = fn(top)
		}
		more = more && c.rd.err == nil && (hasTop && bytes.Equal(top.Key, packed.Key) || fn(packed))
		return more
	})
	for more && hasTop && c.rd.err == nil && fn(top) {
		moved(c.rows.Next())
	}
}

// eachPacked visits the records in a copy's packs while fn returns true. A row is valid during the call.
func (c *Copies) eachPacked(copyID uint64, lo, hi string, fn func(kv.Row) bool) {
	prefix := c.rd.view.Shard.Key(kv.TagPack).U64(copyID).Clip()
	if !c.bound(&c.packs, prefix.Str(lo), prefix.End()) {
		return
	}
	wanted, more := false, true
	for packed, ok := c.valueAt(c.packs, c.packs.First()); ok; packed, ok = c.valueAt(c.packs, more && c.packs.Next()) {
		err := pack.Read(packed, func(r pack.Reader, _ int) {
			for path, ok := r.Next(); more && ok; path, ok = r.Next() {
				wanted, more = wanted || string(path) >= lo, hi == "" || string(path) < hi
				if c.value = r.Value(c.value[:0], wanted && more); r.Failed() {
					return
				} else if wanted && more {
					more = fn(kv.Row{Key: path, Value: c.value})
				}
			}
		})
		c.rd.err = cmp.Or(c.rd.err, packDamage(err))
	}
}
