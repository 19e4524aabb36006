package layers

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// bundleIndex has a layer's bundles in memory, by key. Readers build it as they need it, so a replica that only
// applies entries does nothing for their app rows.
//
// One lead writes all of a layer, and what commits of a lead's entries is a prefix. So the lead's mark, the layer and
// a number name a bundle's bytes, on any replica and after any restore. An index thus only grows, and is never stale.
type bundleIndex struct {
	layer uint64
	used  atomic.Bool   // since the last sweep
	count atomic.Uint32 // of bundles
	// hashes has a bit for each counter. A count asks every shard's open layer, and nearly all lack its keys.
	hashes [hashWords]atomic.Uint64

	mu       sync.Mutex
	arena    []byte            // is only appended to, so rows may point into it
	numbers  map[uint64]uint32 // of keys, by their hash, or by the next one that is free
	keys     []indexedKey
	versions []keyVersion
	sorted   []sortedKey // the first keys, in their order
}

const hashWords = 2048

// sortedKey has the start of a key, which decides nearly all comparisons with no look at the rest.
type sortedKey struct {
	start  [2]uint32
	number uint32
}

func startOf(k []byte) [2]uint32 {
	start := leadOf(k)[0]
	return [2]uint32{uint32(start >> 32), uint32(start)}
}

type indexedKey struct{ at, end, newest uint32 }

// keyVersion is a key's value from some bundle on. For a counter that is the sum so far.
type keyVersion struct {
	at, end uint32 // both 0 for a deletion
	bundle  uint32
	older   uint32 // its own place, if it is the first
}

// unusedIndexLasts is how long the index of an idle shard or an ended lead stays, at the least.
const unusedIndexLasts = 5 * time.Minute

// bundleIndexes has the index of each lead's latest layer, for all the process's stores.
var bundleIndexes = indexCache{byLead: map[[leadMarkLen]byte]*bundleIndex{}}

type indexCache struct {
	mu     sync.Mutex
	byLead map[[leadMarkLen]byte]*bundleIndex
	swept  time.Time
}

func (c *indexCache) of(mark [leadMarkLen]byte, layer uint64) *bundleIndex {
	c.mu.Lock()
	defer c.mu.Unlock()
	x := c.byLead[mark]
	if latest := x; x == nil || x.layer != layer {
		c.sweepLocked()
		if x = (&bundleIndex{layer: layer}); latest == nil || latest.layer < layer {
			c.byLead[mark] = x
		}
	}
	x.used.Store(true)
	return x
}

func (c *indexCache) sweepLocked() {
	if time.Since(c.swept).Abs() >= unusedIndexLasts {
		c.swept = time.Now()
		maps.DeleteFunc(c.byLead, func(_ [leadMarkLen]byte, x *bundleIndex) bool { return !x.used.Swap(false) })
	}
}

// extend takes bundles from a number downwards. Another reader may have added some of them meanwhile.
func (x *bundleIndex) extend(newest uint32, bundles [][]byte) error {
	var rows, size int
	for _, bundle := range bundles { // Half a bundle must not get in.
		if err := eachBundled(bundle, func(r *kv.Row) { rows, size = rows+1, size+len(r.Key)+len(r.Value) }); err != nil {
			return err
		}
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.numbers == nil {
		x.numbers = make(map[uint64]uint32, rows)
	}
	x.arena, x.keys, x.versions = slices.Grow(x.arena, size), slices.Grow(x.keys, rows), slices.Grow(x.versions, rows)
	for n := x.count.Load() + 1; n <= newest; n++ {
		must(eachBundled(bundles[newest-n], func(r *kv.Row) { x.addLocked(r, n) }))
		x.count.Store(n)
	}
	return nil
}

func (x *bundleIndex) addLocked(r *kv.Row, bundle uint32) {
	version := keyVersion{bundle: bundle, older: uint32(len(x.versions))}
	number, hash, known := x.findLocked(r.Key)
	value := r.Value
	var sum [binary.MaxVarintLen64]byte
	if !known {
		at, end := x.keepLocked(r.Key)
		if number = uint32(len(x.keys)); appKind(r.Key) == kindCounter {
			bit := bundleHash(r.Key)
			x.hashes[bit/64%hashWords].Or(1 << (bit % 64))
		}
		x.keys, x.numbers[hash] = append(x.keys, indexedKey{at: at, end: end}), number
	} else if version.older = x.keys[number].newest; appKind(r.Key) == kindCounter {
		older := x.versions[version.older]
		value = binary.AppendVarint(sum[:0], codec.Varint(x.arena[older.at:older.end])+codec.Varint(value))
	}
	if !r.Deleted {
		version.at, version.end = x.keepLocked(value)
	}
	x.keys[number].newest, x.versions = uint32(len(x.versions)), append(x.versions, version)
}

func (x *bundleIndex) keepLocked(b []byte) (at, end uint32) {
	x.arena = append(x.arena, b...)
	return uint32(len(x.arena) - len(b)), uint32(len(x.arena))
}

func (x *bundleIndex) keyLocked(number uint32) []byte {
	k := x.keys[number]
	return x.arena[k.at:k.end:k.end]
}

var bundleSeed = maphash.MakeSeed()

func bundleHash(k []byte) uint64 { return maphash.Bytes(bundleSeed, k) }

// mayCount reports whether there may be a counter whose key has a bundleHash.
func (b bundles) mayCount(hash uint64) bool {
	return b.index != nil && b.index.hashes[hash/64%hashWords].Load()>>(hash%64)&1 != 0
}

// findLocked returns a key's number, or else the hash to put it under.
func (x *bundleIndex) findLocked(k []byte) (number uint32, hash uint64, found bool) {
	for hash = bundleHash(k); ; hash++ {
		if number, found = x.numbers[hash]; !found || bytes.Equal(x.keyLocked(number), k) {
			return number, hash, found
		}
	}
}

// sortLocked merges the keys that have come since the last scan into sorted.
func (x *bundleIndex) sortLocked() {
	end := len(x.sorted)
	if end == len(x.keys) {
		return
	}
	fresh := make([]sortedKey, len(x.keys)-end)
	for i := range fresh {
		fresh[i] = sortedKey{startOf(x.keyLocked(uint32(end + i))), uint32(end + i)}
	}
	slices.SortFunc(fresh, func(a, b sortedKey) int { return x.compareLocked(a, b.start, x.keyLocked(b.number)) })
	x.sorted = append(x.sorted, fresh...)
	for i, k := range slices.Backward(fresh) {
		at := x.placeLocked(x.sorted[:end], x.keyLocked(k.number))
		copy(x.sorted[at+i+1:], x.sorted[at:end])
		x.sorted[at+i], end = k, at
	}
}

func (x *bundleIndex) compareLocked(a sortedKey, start [2]uint32, k []byte) int {
	if a.start == start {
		return bytes.Compare(x.keyLocked(a.number), k)
	}
	return cmp.Compare(uint64(a.start[0])<<32|uint64(a.start[1]), uint64(start[0])<<32|uint64(start[1]))
}

func (x *bundleIndex) placeLocked(sorted []sortedKey, k []byte) int {
	start := startOf(k)
	return sort.Search(len(sorted), func(i int) bool { return x.compareLocked(sorted[i], start, k) >= 0 })
}

// rowLocked returns a key's row as of b's last bundle. It stays valid.
func (b bundles) rowLocked(number uint32) (kv.Row, bool) {
	x := b.index
	for at := x.keys[number].newest; ; at = x.versions[at].older {
		if v := x.versions[at]; v.bundle <= b.count {
			return kv.Row{Key: x.keyLocked(number), Value: x.arena[v.at:v.end:v.end], Deleted: v.end == 0}, true
		} else if v.older == at {
			return kv.Row{}, false
		}
	}
}

// find is [AppRows.find]. fn must read no app rows.
func (b bundles) find(keys [][]byte, fn func(i int, found kv.Row)) {
	if b.index == nil {
		return
	}
	b.index.mu.Lock()
	defer b.index.mu.Unlock()
	for i, k := range keys {
		if number, _, known := b.index.findLocked(k); known {
			if found, ok := b.rowLocked(number); ok {
				fn(i, found)
			}
		}
	}
}

// keysIn returns how many keys a span has, with those of any later bundles.
func (b bundles) keysIn(s kv.Span) int {
	x := b.index
	if x == nil {
		return 0
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.sortLocked()
	return x.placeLocked(x.sorted, s.Hi) - x.placeLocked(x.sorted, s.Lo)
}

// scan visits a span's rows while fn returns true, and reports whether it always did. fn must read no app rows.
func (b bundles) scan(s kv.Span, fn func(kv.Row) bool) (ended bool) {
	x := b.index
	if x == nil {
		return true
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.sortLocked()
	at, step, end := 0, 1, s.Hi
	switch {
	case !s.Reverse:
		at = x.placeLocked(x.sorted, s.Lo)
	case s.Hi == nil:
		at, step, end = len(x.sorted)-1, -1, s.Lo
	default:
		at, step, end = x.placeLocked(x.sorted, s.Hi)-1, -1, s.Lo
	}
	for start := startOf(end); at >= 0 && at < len(x.sorted); at += step {
		if end != nil && x.compareLocked(x.sorted[at], start, end) < 0 == s.Reverse {
			break
		} else if found, ok := b.rowLocked(x.sorted[at].number); ok && !fn(found) {
			return false
		}
	}
	return true
}
