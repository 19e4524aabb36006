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
	// Without keeps only those whose repo has it with none of these.
	Without [][]byte `cbor:",omitempty"`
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
	walks  []*walk           // for a range's own prefix, and then each of its others
	owners map[uint64]string // by repo and shard; "" for one that is not served
}

// Scanner returns one.
func (x *Reading) Scanner() *Scanner {
	return &Scanner{Reading: x, start: x.wideStart(kindIndex), owners: map[uint64]string{}}
}

// Visit is shown an entry and its shard, and returns whether to go on. An entry that is deleted, that another list leaves out, whose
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
	x.match(r, only, base, tail, func(k, value []byte, matches bool) bool {
		e := IndexEntry{Cursor: slices.Concat(k[len(base):], tail)}
		if matches {
			e.DID = x.owner(k)
		}
		if e.DID != "" {
			e.Key, e.Value = unescaped(nameOf(k)[len(x.start):]), append([]byte{}, value...)
		}
		return fn(e, shardOf(k))
	})
}

// CursorKey returns the key in a cursor of [Scanner.Scan].
func CursorKey(cursor []byte) []byte { return unescaped(cursor[:max(len(cursor)-wideSuffix, 0)]) }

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
