package store

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// Range selects index entries.
type Range struct {
	// Prefix is what their keys start with.
	Prefix []byte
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
func (v View) Scan(app uint32, r Range, fn func(IndexEntry) bool) error {
	prefix := Space{App: app}.start(nil, kindIndex).clip()
	s := span{lo: prefix.escaped(r.Prefix), reverse: r.Reverse}
	s.hi = key(s.lo).end()
	shared := len(s.lo)
	// A cursor is an entry's key in its shard, then the shard. Seek to the key,
	// and leave the shard to the comparison below.
	if len(r.After) > 2 {
		at := append(prefix, r.After[:len(r.After)-2]...)
		if r.Reverse && bytes.Compare(at, s.hi) < 0 {
			s.hi = after([]byte(at))
		} else if !r.Reverse && bytes.Compare(at, s.lo) > 0 {
			s.lo = at
		}
	}
	if bytes.Compare(s.lo, s.hi) >= 0 {
		return nil
	}
	rd, err := v.OpenAppRows()
	if err != nil {
		return err
	}
	layers, owners := rd.layersOf(app), map[uint32]string{}
	var with []*companions
	for _, other := range r.With {
		with = append(with, rd.companions(layers, prefix.escaped(other), r.Reverse))
	}
	for found := rd.merged(layers, s, leastAhead); found.next(); {
		place := found.key[len(prefix):]
		e := IndexEntry{Cursor: binary.BigEndian.AppendUint16(slices.Clone(place), uint16(v.Shard))}
		order := bytes.Compare(e.Cursor, r.After)
		if len(r.After) > 0 && (r.Reverse && order >= 0 || !r.Reverse && order <= 0) {
			continue
		}
		repo := repoOf(found.key)
		wanted := !found.deleted && !slices.ContainsFunc(with, func(w *companions) bool { return !w.has(found.key[shared:]) })
		owner, known := owners[repo]
		if !known && wanted {
			did, served, err := v.Owner(repo)
			if rd.fail(err); served {
				owner = did
			}
			owners[repo] = owner
		}
		if owner != "" && wanted {
			e.DID, e.Value = owner, found.copy()
			e.Key = bytes.ReplaceAll(place[:len(place)-indexSuffix], []byte{0, 0xff}, []byte{0})
		}
		if !fn(e) {
			break
		}
	}
	return rd.Close()
}

// companions finds the entries under one of a Range's With prefixes. They are asked for in the scan's order, so
// the next is often in a block that has been decoded.
type companions struct {
	r       *AppRows
	span    span
	cursors []layerCursor // oldest first
	key     key
}

func (r *AppRows) companions(layers []Layer, prefix key, reverse bool) *companions {
	w := &companions{r: r, span: span{prefix, prefix.end(), reverse}, cursors: make([]layerCursor, len(layers))}
	for i, l := range layers {
		w.cursors[i].layer = l
	}
	return w
}

// has reports whether there is an entry whose key ends in rest.
func (w *companions) has(rest []byte) bool {
	w.key = append(append(w.key[:0], w.span.lo...), rest...)
	repo := repoOf(w.key)
	for i := len(w.cursors) - 1; i >= 0; i-- {
		if c := &w.cursors[i]; w.r.mayHold(&c.layer, repo) {
			if found := c.skipTo(w.r, w.key, w.span); found != nil {
				return !found.deleted
			}
		}
	}
	return false
}
