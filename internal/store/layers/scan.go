package layers

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// Range selects index entries.
type Range struct {
	// Prefix is what their keys start with.
	Prefix []byte
	// From and To, if set, bound what follows Prefix in a key: it is at least From, and less than To.
	From, To []byte
	// With keeps only the entries whose repo also has the same key with each of these in
	// the place of Prefix. That intersects lists, such as those of a search's words.
	With [][]byte
	// After is the Cursor of the last entry of the previous page.
	After []byte
	// Reverse reads from the highest key down.
	Reverse bool
	// Limit is the size of the page.
	Limit int
}

// IndexEntry is an entry of an app's index.
type IndexEntry struct {
	Key, Value []byte
	// DID is the repo that wrote it.
	DID string
	// Cursor is the entry's place among those of all shards; it orders as Key does.
	Cursor []byte
}

// within returns the keys that start with prefix and go on with something from r.From up to r.To.
func (r Range) within(prefix kv.Key, extend func(kv.Key, []byte) kv.Key) kv.Span {
	s := kv.Span{Lo: extend(prefix.Clip(), r.From), Hi: prefix.End(), Reverse: r.Reverse}
	if len(r.To) > 0 {
		s.Hi = extend(prefix.Clip(), r.To)
	}
	return s
}

// follows reports whether a cursor comes after r.After in the range's direction.
func (r Range) follows(cursor []byte) bool {
	order := bytes.Compare(cursor, r.After)
	return len(r.After) == 0 || r.Reverse && order < 0 || !r.Reverse && order > 0
}

// Scanner reads ranges of a Reading's entries, one after another.
type Scanner struct {
	*Reading
	start  kv.Key
	walks  []*walk           // for a range's own prefix, and then each of With
	owners map[uint64]string // by repo and shard; "" for one that is not served
}

// Scanner returns one.
func (x *Reading) Scanner() *Scanner {
	return &Scanner{Reading: x, start: Space{App: x.app}.start(nil, kindIndex).Clip(), owners: map[uint64]string{}}
}

// Visit is shown an entry and its shard, and returns whether to go on. An entry that is deleted, that With leaves out, whose
// repo is not served or whose shard was not asked for has only its Cursor, or is passed over. The caller decides how many of those to bear.
type Visit func(IndexEntry, store.Shard) bool

// Scan visits the entries in a range, whatever its Limit. A cursor is an entry's key in its shard, and then the shard.
func (x *Scanner) Scan(r Range, fn Visit) { x.scan(r, 0, x.start, nil, fn) }

// ScanList is Scan for one of several numbered lists that the caller merges. Its cursors leave the prefix out and end
// in the number, so they order the entries of all the lists. Unless repo is 0, only its entries count.
func (x *Scanner) ScanList(r Range, number uint16, repo uint32, fn Visit) {
	x.scan(r, repo, x.start.Escaped(r.Prefix).Clip(), binary.BigEndian.AppendUint16(nil, number), fn)
}

// scan makes each cursor of what follows base in the entry's wide key, and then tail.
func (x *Scanner) scan(r Range, only uint32, base kv.Key, tail []byte, fn Visit) {
	prefix := x.start.Escaped(r.Prefix).Clip()
	span := r.within(prefix, kv.Key.Escaped)
	if end := len(r.After) - len(tail) - 2; end > 0 { // Seek to the key, and leave the rest to the comparison below.
		span = entriesFrom(span, append(base, r.After[:end]...))
	}
	for len(x.walks) <= len(r.With) {
		x.walks = append(x.walks, x.newWalk())
	}
	rows, others := x.walks[0], make([]companion, len(r.With))
	for i, other := range r.With {
		others[i] = companion{walk: x.walks[1+i], prefix: x.start.Escaped(other).Clip()}
	}
	var k kv.Key
	for rows.start(span, span); rows.valid(); {
		k = append(k[:0], rows.key()...)
		e, next := IndexEntry{Cursor: slices.Concat(k[len(base):], tail)}, k[len(prefix):]
		wanted := r.follows(e.Cursor)
		matches := wanted && rows.present() && (only == 0 || repoOf(k[:len(k)-2]) == only)
		for i := 0; matches && i < len(others); i++ {
			matches, next = others[i].has(next, r.Reverse)
		}
		if matches {
			e.DID = x.owner(k)
		}
		if e.DID != "" {
			e.Key, e.Value = unescaped(nameOf(k)[len(x.start):]), rows.heap[0].row().CopyValue()
		}
		if wanted && !fn(e, shardOf(k)) || next == nil {
			return
		}
		for rows.next(); rows.valid() && bytes.Equal(rows.key(), k); {
			rows.next()
		}
		if len(others) > 0 {
			rows.skipTo(span, append(prefix, next...))
		}
	}
}

func (x *Scanner) owner(wide []byte) string {
	id := binary.BigEndian.Uint64(wide[len(wide)-wideSuffix:])
	if did, known := x.owners[id]; known {
		return did
	}
	r := &x.shards[x.places[shardOf(wide)]-1]
	did, served, err := r.view.Owner(uint32(id >> 16))
	if r.fail(err); !served {
		did = ""
	}
	x.owners[id] = did
	return did
}

// companion finds the entries under one of a Range's With prefixes, in the scan's order.
type companion struct {
	*walk
	prefix kv.Key
	begun  bool
}

// has reports whether there is an entry whose wide key ends in rest. The scan may leap to next, and ends if that is nil.
func (c *companion) has(rest []byte, reverse bool) (found bool, next []byte) {
	k, span := append(c.prefix, rest...), kv.Span{Lo: c.prefix, Hi: c.prefix.End(), Reverse: reverse}
	if !c.begun {
		left := leftOf(span, k)
		c.start(left, left)
		c.begun = true
	}
	if c.skipTo(span, k); !c.valid() {
		return false, nil
	}
	return bytes.Equal(c.key(), k) && c.present(), c.key()[len(c.prefix):]
}
