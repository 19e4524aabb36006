package store

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// Writes is a set of writes to one shard that will commit together. It is not
// safe for concurrent use.
type Writes struct {
	Shard Shard
	batch pebble.Batch
	sums  map[hostTally]int64 // during SumTallies
	// bundle has app rows that are not in the batch yet.
	bundle *newBundle
}

// NewWrites returns an empty set.
func (s Shard) NewWrites() *Writes { return &Writes{Shard: s} }

// A Pebble batch without a database fails only on misuse, hence must.

func (w *Writes) set(k, value []byte)   { must(w.batch.Set(k, value, nil)) }
func (w *Writes) merge(k, value []byte) { must(w.batch.Merge(k, value, nil)) }
func (w *Writes) delete(k []byte)       { must(w.batch.Delete(k, nil)) }
func (w *Writes) deleteRange(from, to []byte) {
	must(w.batch.DeleteRange(from, to, nil))
}

// write repeats one that was read from a batch.
func (w *Writes) write(kind pebble.InternalKeyKind, k, value []byte) {
	switch kind {
	case pebble.InternalKeyKindSet:
		w.set(k, value)
	case pebble.InternalKeyKindMerge:
		w.merge(k, value)
	case pebble.InternalKeyKindDelete:
		w.delete(k)
	case pebble.InternalKeyKindRangeDelete:
		w.deleteRange(k, value)
	default:
		must(fmt.Errorf("a write of kind %v", kind))
	}
}

func (w *Writes) closeBundle() {
	if w.bundle != nil {
		w.set(w.bundle.key, w.bundle.out)
		w.bundle = nil
	}
}

func must(err error) {
	if err != nil {
		panic(fmt.Sprintf("store: %v", err))
	}
}

// Add appends other's writes.
func (w *Writes) Add(other *Writes) {
	other.closeBundle()
	must(w.batch.Apply(&other.batch, nil))
}

// Take is Add for writes that the caller is done with. It copies nothing if w is empty.
func (w *Writes) Take(other *Writes) {
	if w.Rows() > 0 || other.Rows() == 0 {
		w.Add(other)
		return
	}
	must(w.batch.SetRepr(other.Repr()))
}

// Reserve makes room for n bytes in an empty set.
func (w *Writes) Reserve(n int) *Writes { return w.In(make([]byte, n)) }

// In makes an empty set use buf, until it outgrows that.
func (w *Writes) In(buf []byte) *Writes {
	clear(buf[:batchrepr.HeaderLen])
	must(w.batch.SetRepr(buf[:batchrepr.HeaderLen]))
	return w
}

// Len is the size in bytes.
func (w *Writes) Len() int {
	if w.bundle != nil {
		return w.batch.Len() + len(w.bundle.out)
	}
	return w.batch.Len()
}

// Rows is the number of writes.
func (w *Writes) Rows() int {
	if w.bundle != nil {
		return int(w.batch.Count()) + 1
	}
	return int(w.batch.Count())
}

// Repr returns the Pebble batch. w must not change afterwards.
func (w *Writes) Repr() []byte {
	w.closeBundle()
	return w.batch.Repr()
}

// rangeDeleteRows is the size from which a prefix is removed by one range
// tombstone. Each of those slows every read until the memtable is flushed, so
// small prefixes go row by row.
const rangeDeleteRows = 512

// deletePrefix removes the keys that v shows under prefix.
func (w *Writes) deletePrefix(v View, prefix kv.Key) error {
	var keys [][]byte
	err := v.scan(prefix, nil, func(_ []byte, it *pebble.Iterator) error {
		if keys = append(keys, bytes.Clone(it.Key())); len(keys) == rangeDeleteRows {
			return errStop
		}
		return nil
	})
	if err != nil {
		return err
	}
	if len(keys) == rangeDeleteRows {
		w.deleteRange(prefix, prefix.End())
		return nil
	}
	for _, k := range keys {
		w.delete(k)
	}
	return nil
}
