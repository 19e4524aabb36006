package store

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// Writes is a set of writes to one shard that will commit together. It is not
// safe for concurrent use.
type Writes struct {
	Shard Shard
	batch pebble.Batch
	sums  map[hostTally]int64 // during SumTallies
	// bundle is a row that is still growing, and so is not in the batch yet.
	bundleKey []byte
	bundle    *[]byte
}

// NewWrites returns an empty set.
func (s Shard) NewWrites() *Writes { return &Writes{Shard: s} }

// The raw writes are for the store's own packages, which alone know the keys.
// A Pebble batch without a database fails only on misuse, hence must.

func (w *Writes) Set(k, value []byte)   { must(w.batch.Set(k, value, nil)) }
func (w *Writes) Merge(k, value []byte) { must(w.batch.Merge(k, value, nil)) }
func (w *Writes) Delete(k []byte)       { must(w.batch.Delete(k, nil)) }
func (w *Writes) DeleteRange(from, to []byte) {
	must(w.batch.DeleteRange(from, to, nil))
}

// Repeat repeats one that was read from a batch.
func (w *Writes) Repeat(kind pebble.InternalKeyKind, k, value []byte) {
	switch kind {
	case pebble.InternalKeyKindSet:
		w.Set(k, value)
	case pebble.InternalKeyKindMerge:
		w.Merge(k, value)
	case pebble.InternalKeyKindDelete:
		w.Delete(k)
	case pebble.InternalKeyKindRangeDelete:
		w.DeleteRange(k, value)
	default:
		must(fmt.Errorf("a write of kind %v", kind))
	}
}

// OpenBundle begins a row whose value may grow until CloseBundle.
func (w *Writes) OpenBundle(k []byte, value *[]byte) { w.bundleKey, w.bundle = k, value }

// HasBundle reports whether one is open.
func (w *Writes) HasBundle() bool { return w.bundle != nil }

// CloseBundle writes that row, if there is one. So does whatever hands the writes on.
func (w *Writes) CloseBundle() {
	if w.bundle != nil {
		w.Set(w.bundleKey, *w.bundle)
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
	other.CloseBundle()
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
		return w.batch.Len() + len(*w.bundle)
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
	w.CloseBundle()
	return w.batch.Repr()
}

// Reset empties a set that has no open bundle, and keeps its buffer.
func (w *Writes) Reset() { w.batch.Reset() }

// CommitLocally applies the writes to one replica alone, unsynced.
func (w *Writes) CommitLocally(db *pebble.DB) error {
	if w.Rows() == 0 {
		return nil
	}
	b := db.NewBatch()
	defer b.Close()
	if err := b.Apply(&w.batch, nil); err != nil {
		return err
	}
	return bulk.Of(db).Commit(uint16(w.Shard), b)
}

// rangeDeleteRows is the size from which a prefix is removed by one range
// tombstone. Each of those slows every read until the memtable is flushed, so
// small prefixes go row by row.
const rangeDeleteRows = 512

// deletePrefix removes the keys that v shows under prefix.
func (w *Writes) deletePrefix(v View, prefix kv.Key) error {
	var keys [][]byte
	err := v.ScanKeys(prefix, nil, func(_ []byte, it *pebble.Iterator) error {
		if keys = append(keys, bytes.Clone(it.Key())); len(keys) == rangeDeleteRows {
			return errStop
		}
		return nil
	})
	if err != nil {
		return err
	}
	if len(keys) == rangeDeleteRows {
		w.DeleteRange(prefix, prefix.End())
		return nil
	}
	for _, k := range keys {
		w.Delete(k)
	}
	return nil
}
