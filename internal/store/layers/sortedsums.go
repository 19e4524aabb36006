package layers

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/internal/pagefile"
)

// SortedSums is Sums for very many counters, whose names ascend and differ. Each run and layer is read once,
// in step with the names, so it costs the lesser of a look for each name and a look at each row.
func (x *Reading) SortedSums(names [][]byte, sums []int64, e *Effort) {
	if len(names) == 0 {
		return
	}
	runs := runSums{Reading: x, keys: x.wideKeys(names), sums: sums}
	runs.endings = endingsOf(&runs.keys)
	layers := layerSums{space: Space{App: x.app}, names: names, sums: sums}
	sources := x.newWalk().sources
	for i := 0; i < len(sources) && e.Err == nil; i++ {
		if s := &sources[i]; s.layer.run == nil {
			layers.add(s, e)
		} else {
			runs.add(s.layer.run, e)
		}
	}
}

// wideKeys returns the first of each counter.
func (x *Reading) wideKeys(names [][]byte) Packed {
	start := x.wideStart(kindCounter)
	keys := NewPacked(len(names), len(names)*(len(start)+len(names[0])+1+wideSuffix)+shortBytes)
	for _, name := range names {
		keys.Bytes = kv.Key(append(keys.Bytes, start...)).Escaped(name).U64(nameEnd)
		keys.Ends = append(keys.Ends, uint32(len(keys.Bytes)))
	}
	return keys
}

// gallop returns the first place from one up to another that is not before. It is quick if that is near.
func gallop(at, end int, before func(int) bool) int {
	step := 1
	for ; at+step <= end && before(at+step-1); step *= 2 {
		at += step
	}
	return at + sort.Search(min(step-1, end-at), func(i int) bool { return !before(at + i) })
}

// A filter can be asked about denseNames for the cost of a row in a layer, or of a page in a run. One of manyNames nearly always passes it.
const denseNames, manyNames = 32, 256

// layerSums is the layers' part of SortedSums.
type layerSums struct {
	space Space
	names [][]byte
	sums  []int64

	keys   Packed // of the names, once a layer needs them
	hashes []uint64
}

func (l *layerSums) key(i int) []byte {
	if l.hashes == nil {
		l.keys, l.hashes = NewPacked(len(l.names), len(l.names)*(len(l.names[0])+4)), make([]uint64, len(l.names))
		var k kv.Key
		for n, name := range l.names {
			k = l.space.counter(k[:0], name)
			l.keys.Add(k)
			l.hashes[n] = bundleHash(k)
		}
	}
	return l.keys.At(i)
}

func (l *layerSums) add(s *source, e *Effort) {
	left := kv.Span{Lo: l.space.counter(nil, l.names[0]), Hi: kv.After[[]byte](l.space.counter(nil, l.names[len(l.names)-1]))}
	if b, bundled := s.of.bundlesOf(s.layer.layerID); bundled && b.keysIn(left)*denseNames > len(l.names) {
		l.lookUp(b)
		e.spend(len(l.names))
		return
	}
	at, dense := 0, len(l.names) > manyNames
	mayHave := func() bool { // It moves left on to the next key that the layer may have.
		for ; at < len(l.names) && !dense && s.layer.inBlocks() && !s.of.summary(&s.layer).mayHave(l.key(at)); at++ {
			e.spend(1)
		}
		if e.spend(listRows); at < len(l.names) && at > 0 {
			left.Lo = l.key(at)
		}
		return at < len(l.names) && e.Err == nil
	}
	for ok := mayHave() && s.start(s.of, left); ok; ok = mayHave() && s.skipTo(s.of, left) {
		from, k := at, s.row().Key
		at = gallop(at, len(l.names), func(i int) bool { return bytes.Compare(l.key(i), k) < 0 })
		if dense = at-from >= denseNames; at < len(l.names) && bytes.Equal(l.key(at), k) {
			l.sums[at] += codec.Varint(s.row().Value)
			at++
		}
	}
}

func (l *layerSums) lookUp(b bundles) {
	var keys [][]byte
	var places []int
	l.key(0)
	for i, hash := range l.hashes {
		if b.mayCount(hash) {
			keys, places = append(keys, l.keys.At(i)), append(places, i)
		}
	}
	b.find(keys, func(n int, found kv.Row) { l.sums[places[n]] += codec.Varint(found.Value) })
}

const (
	// ownerBytes end a wide key. What comes before them orders counters.
	ownerBytes = wideSuffix - 2
	// sumsAhead bounds one read of a run whose every page is wanted.
	sumsAhead = 128 << 10
)

// runSums is the runs' part of SortedSums.
type runSums struct {
	*Reading
	keys    Packed // the first wide key of each counter
	endings endings
	sums    []int64

	run    *run
	at     int // the first counter that the run may have more shares of
	blocks [][]byte
	hi     kv.Key
}

func (s *runSums) add(r *run, e *Effort) {
	buf := sparePages.Get().(*pagefile.Buffer)
	defer sparePages.Put(buf)
	s.run, s.at = r, 0
	left := r.within(kv.Span{Lo: s.keys.At(0), Hi: kv.Key(s.counter(len(s.sums) - 1)).End()})
	pages, passed := 0, 0 // by the last read; the second are names
	for s.passTo(left.Lo); e.Err == nil && s.at < len(s.sums); {
		from, dense := s.at, passed >= denseNames*pages && (pages > 0 || len(s.sums) > manyNames)
		if !dense && !s.skipAbsent(e) {
			return
		} else if sought := s.keys.At(s.at); bytes.Compare(sought, left.Lo) > 0 {
			left.Lo = sought
		}
		ahead := 0
		if skipped := s.at - from; (skipped+1)*pages < passed { // The next page is likely to be wanted too.
			ahead = min(2*pages*pageBytes, sumsAhead)
		}
		from, pages, s.blocks = s.at, 0, s.blocks[:0]
		rest, err := r.read(left, ahead, buf, func(page []byte) {
			rows := &s.index.page
			rows.reset(page)
			for more := true; more; more = rows.nextBlock() {
				s.blocks = append(s.blocks, rows.block)
			}
			pages++
		})
		r.reads.Add(1)
		s.index.fail(err)
		if s.addBlocks(left.Lo, rest, e); rest == nil {
			return
		}
		s.passTo(rest)
		left.Lo, passed = rest, s.at-from
	}
}

// counter returns what all the wide keys of one start with.
func (s *runSums) counter(i int) []byte {
	return s.keys.Bytes[s.keys.start(i) : s.keys.Ends[i]-ownerBytes]
}

// passTo moves past the counters whose keys all come before k, and reports whether k is of the next.
func (s *runSums) passTo(k []byte) bool {
	s.at = gallop(s.at, len(s.sums), func(i int) bool {
		its := s.counter(i)
		return bytes.Compare(its, k[:min(len(k), len(its))]) < 0
	})
	return s.at < len(s.sums) && bytes.HasPrefix(k, s.counter(s.at))
}

// skipAbsent moves on to a counter that the run may have, and reports whether there is one.
func (s *runSums) skipAbsent(e *Effort) bool {
	for ; s.at < len(s.sums); s.at++ {
		lo := s.keys.At(s.at)
		if s.hi = append(append(s.hi[:0], nameOf(lo)...), 0, 2); s.run.mayCount(kv.Span{Lo: lo, Hi: s.hi}) {
			return true
		}
		e.spend(listRows)
	}
	return false
}

// addBlocks adds the shares from one key on. Any later block begins at end.
func (s *runSums) addBlocks(from, end []byte, e *Effort) {
	page := &s.index.page
	for i, block := range s.blocks {
		next := end
		if i+1 < len(s.blocks) {
			next = page.firstKey(s.blocks[i+1])
		}
		beyond := func(at int) bool { return at >= len(s.sums) || next != nil && bytes.Compare(s.keys.At(at), next) >= 0 }
		if e.Err != nil {
			return
		} else if beyond(s.at) {
			continue
		}
		rows, most, few := &page.blockReader, packedRows, beyond(s.at+2)
		if few { // The rows after the last name need no reading.
			most = packedRows / 8
		}
		for rows.reset(block); rows.nextEndingIn(s.endings, most); {
			if s.passTo(rows.Key) {
				if s.run.counts(s.since, shardOf(rows.Key)) && bytes.Compare(rows.Key, from) >= 0 {
					s.sums[s.at] += codec.Varint(rows.Value)
				}
			} else if few && beyond(s.at) {
				break
			}
		}
		s.index.fail(rows.err())
		if e.spend(packedRows); next != nil {
			s.passTo(next)
		}
	}
}

// endings has two bits for the last four bytes of each of some names. Those of a hash are random, so few other names find both set.
type endings []uint64

func endingsOf(wide *Packed) endings {
	set := make(endings, 1<<bits.Len(uint(len(wide.Ends)-1)/2))
	for _, end := range wide.Ends {
		word, mask := set.place(wide.Bytes[end-wideSuffix-4:])
		set[word] |= mask
	}
	return set
}

func (set endings) place(ending []byte) (word int, mask uint64) {
	hash := uint64(binary.LittleEndian.Uint32(ending)) * 0x9e3779b97f4a7c15
	return int(hash>>32) & (len(set) - 1), 1<<(hash>>58) | 1<<(hash>>52&63)
}

// nextEndingIn is next for a run's block, but passes over up to so many rows whose names have other endings.
// It is nextPacked with its place in registers, and leaves to that the last row and any that is unusual.
func (r *blockReader) nextEndingIn(set endings, most int) bool {
	if r.left <= 1 || !r.wide {
		return r.next()
	}
	r.Key = slices.Grow(r.Key, quickName+shortBytes)
	u, block, key := &r.unpacker, r.block, (*[quickName + shortBytes]byte)(r.Key[:quickName+shortBytes])
	bit, at, name, left := u.bit, r.at, r.name, r.left
	valueAt, stored, found := 0, 0, false
	var second uint64
	for last := max(1, left-most); left > last && !found && at+16 <= len(block) && int(bit/8)+16 <= len(block); left-- {
		first := binary.LittleEndian.Uint64(block[bit/8:]) >> (bit % 8)
		same, length := u.field(sharedBits, first), int(u.field(nameLength, first))
		known := int(same / 8)
		rest := length - known
		if uint(rest) > 16 || uint(length-4) >= quickName-4 || known > name {
			break
		}
		bit += u.widths[0]
		second = binary.LittleEndian.Uint64(block[bit/8:]) >> (bit % 8)
		differs := uint(min(1, rest, name-known)) // in a byte that both names have
		width := uint(7-same%8) & -differs & 7
		place := &key[uint(known)%quickName]
		*place = (*place>>width^byte(differs))<<width | byte(second>>(u.widths[1]&63))&(1<<width-1)
		*(*[16]byte)(key[uint(known)%quickName+differs&1:]) = [16]byte(block[at:])
		bit, at, name = bit+u.widths[1]+width, at+rest-int(differs), length
		if u.field(valueIsNew, second) != 0 {
			valueAt, stored = at, int(u.field(valueLength, first))
			at += max(stored, 1) - 1
		}
		word, mask := set.place(key[uint(length-4)%quickName:])
		found = set[word]&mask == mask
	}
	if left == r.left {
		return r.next()
	} else if at > len(block) {
		r.left, r.failed = 0, true
		return false
	} else if valueAt != 0 {
		r.at = valueAt
		r.readValue(stored)
	}
	u.bit, r.at, r.left = bit, at, left
	r.owner = uint64(u.field(repoNumber, second))<<16 | uint64(uint16(u.field(shardNumber, second)))
	r.setName(0, name, nil)
	return found || r.next()
}

// quickName bounds the names that nextEndingIn passes over.
const quickName = 128
