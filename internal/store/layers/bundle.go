package layers

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// The open layer is stored as bundles. A bundle is one row of the store with all the app rows of one log entry, in
// the order in which they were written. A row of the store costs every replica some microseconds, and one in a bundle next to nothing.
//
// Its key ends in its number, inverted so that the newest comes first. Its value is the mark of the lead that wrote
// it, and then a block. Up to format 3 each app row was a row of the store. No layer has both kinds.

// bundleStart is how no app row's key starts, and sorts before them all.
const bundleStart = "\x00\x00"

// leadMarkLen is the length of a lead's mark, which is random.
const leadMarkLen = 8

func (l layerID) bundleKey(s store.Shard, number uint32) kv.Key {
	return l.prefix(make(kv.Key, 0, 24), s).Str(bundleStart).U32(^number)
}

// bundleNumber takes a key without its layer's prefix. Numbers start at 1, and any other key gives 0.
func bundleNumber(rest []byte) uint32 {
	if len(rest) != len(bundleStart)+4 || string(rest[:len(bundleStart)]) != bundleStart {
		return 0
	}
	return ^binary.BigEndian.Uint32(rest[len(bundleStart):])
}

// fewBundles are deleted one by one, since each range tombstone slows all reads for a while.
const fewBundles = 16

func deleteBundles(w *store.Writes, l layerID, count uint32) {
	if count > fewBundles {
		deleteLayer(w, l)
		return
	}
	for n := range count {
		w.Delete(l.bundleKey(w.Shard, n+1))
	}
}

// eachBundled visits the rows in a bundle's value.
func eachBundled(bundle []byte, fn func(*kv.Row)) error {
	if len(bundle) < leadMarkLen {
		return fmt.Errorf("%w: a bundle of app rows", store.ErrCorrupt)
	}
	var block blockReader
	for block.reset(bundle[leadMarkLen:]); block.next(); {
		fn(&block.Row)
	}
	return block.err()
}

// bundleWithout returns a copy of a bundle that lacks some rows.
func bundleWithout(bundle []byte, drops func(k []byte) bool) ([]byte, error) {
	left := blockWriter{out: slices.Clone(bundle[:min(len(bundle), leadMarkLen)])}
	err := eachBundled(bundle, func(r *kv.Row) {
		if !drops(r.Key) {
			left.add(r, appKind(r.Key) == kindIndex)
		}
	})
	return left.out, err
}

// bundles is a layer's first bundles, ready to be searched.
type bundles struct {
	index *bundleIndex // nil if there are none
	count uint32
}

// bundlesOf reports false for a layer that is not in bundles. A failure is left in r.
func (r *AppRows) bundlesOf(l layerID) (bundles, bool) {
	if l.tag != kv.TagOpened {
		return bundles{}, false
	} else if l.id != r.list.open {
		return r.readBundles(l)
	}
	if r.open == nil {
		if found, ok := r.recallOpen(l); ok {
			r.open = &found
		} else {
			return found, false
		}
	}
	return *r.open, true
}

// readBundles reads the newest bundle, and those before it that the index lacks.
func (r *AppRows) readBundles(l layerID) (bundles, bool) {
	prefix := l.prefix(make(kv.Key, 0, 16), r.view.Shard)
	it := r.bounded(prefix)
	if !it.First() {
		r.fail(it.Error())
		return bundles{}, true
	}
	count := bundleNumber(it.Key()[len(prefix):])
	if count == 0 {
		return bundles{}, false
	}
	var mark [leadMarkLen]byte
	copy(mark[:], r.value())
	index := bundleIndexes.of(mark, l.id)
	var missing [][]byte
	for n, has := count, index.count.Load(); n > has && r.err == nil; n-- {
		if n < count && !it.Next() || bundleNumber(it.Key()[len(prefix):]) != n {
			r.fail(it.Error())
			r.fail(fmt.Errorf("%w: a bundle of app rows is missing", store.ErrCorrupt))
		} else {
			missing = append(missing, bytes.Clone(r.value()))
		}
	}
	if r.err == nil && missing != nil {
		r.fail(index.extend(count, missing))
	}
	if r.err != nil {
		return bundles{}, true
	}
	return bundles{index, count}, true
}

// fetchBundled is fetchRows for a layer in bundles.
func (c *layerCursor) fetchBundled(r *AppRows, from bundles) {
	size := 0
	c.ended = from.scan(c.span, func(found kv.Row) bool {
		if r.met != nil && appKind(found.Key) != kindCounter {
			r.met.Add(repoOf(found.Key))
		}
		c.rows, size = append(c.rows, found), size+len(found.Key)+len(found.Value)
		return size < c.ahead
	})
	if c.ahead = min(4*c.ahead, mostAhead); c.ended {
		return
	} else if last := c.rows[len(c.rows)-1].Key; c.span.Reverse {
		c.span.Hi = last
	} else {
		c.span.Lo = kv.After(last)
	}
}
