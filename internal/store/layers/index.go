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

// Scan visits the entries in a range, whatever its Limit, until fn returns false. One that is
// deleted, that With leaves out or whose repo is not served has only its Cursor: the caller decides
// how many of those to pass over. v must be a snapshot.
func Scan(v store.View, app uint32, r Range, fn func(IndexEntry) bool) error {
	s, err := OpenIndex(v, app)
	if err != nil {
		return err
	}
	// A cursor is an entry's key in its shard, then the shard.
	s.scan(r, 0, s.start, binary.BigEndian.AppendUint16(nil, uint16(v.Shard)), fn)
	return s.Close()
}

// Index reads one app's index. It is for one goroutine. Close it soon.
type Index struct {
	*AppRows
	start  kv.Key
	layers []Layer
	owners map[uint32]string // "" for a repo that is not served
}

// OpenIndex needs v to be a snapshot.
func OpenIndex(v store.View, app uint32) (*Index, error) {
	rows, err := OpenAppRows(v)
	if err != nil {
		return nil, err
	}
	return &Index{rows, Space{App: app}.start(nil, kindIndex).Clip(), rows.layersOf(app), map[uint32]string{}}, nil
}

// ScanList is [View.Scan] for one of several numbered lists that the caller merges. Its cursors leave
// the prefix out, so they order the entries of all the lists. Unless repo is 0, only its entries count.
func (x *Index) ScanList(r Range, number uint16, repo uint32, fn func(IndexEntry) bool) error {
	x.scan(r, repo, x.start.Escaped(r.Prefix).Clip(), kv.Key(nil).U32(uint32(x.view.Shard)<<16|uint32(number)), fn)
	return x.err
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

// scan makes each cursor of what follows base in the entry's key, and then tail.
func (x *Index) scan(r Range, only uint32, base kv.Key, tail []byte, fn func(IndexEntry) bool) {
	prefix := x.start.Escaped(r.Prefix)
	s := r.within(prefix, kv.Key.Escaped)
	if len(r.After) > len(tail) { // Seek to the key, and leave the tail to the comparison below.
		s.StartAt(append(base, r.After[:len(r.After)-len(tail)]...))
	}
	if bytes.Compare(s.Lo, s.Hi) >= 0 {
		return
	}
	layers := x.layersWith(only)
	var with []*companions
	for _, other := range r.With {
		with = append(with, x.companions(layers, x.start.Escaped(other), r.Reverse))
	}
	for found := x.merged(layers, s, leastAhead); found.next(); {
		e := IndexEntry{Cursor: slices.Concat(found.Key[len(base):], tail)}
		if !r.follows(e.Cursor) {
			continue
		}
		repo := repoOf(found.Key)
		lacks := func(w *companions) bool { return !w.has(found.Key[len(prefix):]) }
		if !found.Deleted && (only == 0 || repo == only) && !slices.ContainsFunc(with, lacks) {
			e.DID = x.owner(repo)
		}
		if e.DID != "" {
			e.Value = found.CopyValue()
			e.Key = bytes.ReplaceAll(found.Key[len(x.start):len(found.Key)-indexSuffix], []byte{0, 0xff}, []byte{0})
		}
		if !fn(e) {
			return
		}
	}
}

// layersWith returns the layers that may have a repo's entries, or all for repo 0.
func (x *Index) layersWith(repo uint32) (layers []Layer) {
	if repo == 0 {
		return x.layers
	}
	for i := range x.layers {
		if x.mayHold(&x.layers[i], repo) {
			layers = append(layers, x.layers[i])
		}
	}
	return layers
}

func (x *Index) owner(repo uint32) string {
	if did, known := x.owners[repo]; known {
		return did
	}
	did, served, err := x.view.Owner(repo)
	if x.fail(err); !served {
		did = ""
	}
	x.owners[repo] = did
	return did
}

// companions finds the entries under one of a Range's With prefixes. They are asked for in the scan's order, so
// the next is often in a block that has been decoded.
type companions struct {
	r       *AppRows
	span    kv.Span
	cursors []layerCursor // oldest first
	key     kv.Key
}

func (r *AppRows) companions(layers []Layer, prefix kv.Key, reverse bool) *companions {
	return &companions{r: r, span: kv.Span{Lo: prefix, Hi: prefix.End(), Reverse: reverse}, cursors: r.newCursors(layers)}
}

// has reports whether there is an entry whose key ends in rest.
func (w *companions) has(rest []byte) bool {
	w.key = append(append(w.key[:0], w.span.Lo...), rest...)
	repo := repoOf(w.key)
	for i := len(w.cursors) - 1; i >= 0; i-- {
		if c := &w.cursors[i]; w.r.mayHold(&c.layer, repo) {
			if found := c.skipTo(w.r, w.key, w.span); found != nil {
				return !found.Deleted
			}
		}
	}
	return false
}
