package store

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// Earlier returns a repo's private key as its pending writes, its stage (0 for
// none) and the store show it. The order matters while the stage drains: a
// chunk that has gone is in place.
func (v View) Earlier(k []byte, stage uint64, pending Pending) ([]byte, error) {
	r, found, err := pending.find(k)
	if !found && err == nil && stage != 0 {
		var s staged
		s, err = v.staged(stage, k)
		r, found = s.row, s.found
	}
	switch {
	case err != nil || r.deleted:
		return nil, err
	case found:
		return append([]byte{}, r.value...), nil
	}
	return v.copyOf(k)
}

// Private returns the value of a repo's private key, or nil.
func (v View) Private(s Space, name []byte, stage uint64) ([]byte, error) {
	return v.Earlier(s.private(nil, name), stage, nil)
}

// Indexed returns the value of a repo's index entry, or nil.
func (v View) Indexed(s Space, name []byte, stage uint64) ([]byte, error) {
	return v.Earlier(s.index(nil, name), stage, nil)
}

// Sums returns this shard's share of an app's counters. v must be a snapshot.
func (v View) Sums(app uint32, names [][]byte) ([]int64, error) {
	stages, err := v.ids(tagPublished)
	if err != nil {
		return nil, err
	}
	space := Space{Shard: v.Shard, App: app}
	sums := make([]int64, len(names))
	// In key order, one iterator mostly moves within blocks that it has open.
	order := make([]int, len(names))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return bytes.Compare(names[a], names[b]) })
	prefix := space.counter(nil, nil)
	rd := reading{view: v}
	it := rd.open(prefix, prefix.end())
	var k key
	for _, i := range order {
		if rd.err != nil {
			break
		}
		if k = space.counter(k[:0], names[i]); it.SeekPrefixGE(k) {
			sums[i] = varint(it.Value())
		}
		rd.err = it.Error()
		for _, stage := range stages {
			s, err := v.staged(stage, k)
			if sums[i] += varint(s.value); err != nil {
				rd.err = err
			}
		}
	}
	return sums, rd.close()
}

// Range selects index entries.
type Range struct {
	// Prefix is what their keys start with.
	Prefix []byte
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
// deleted or whose repo is not served has only its Cursor: the caller decides how many of those
// to pass over. v must be a snapshot.
func (v View) Scan(app uint32, r Range, fn func(IndexEntry) bool) error {
	stages, err := v.ids(tagPublished)
	if err != nil {
		return err
	}
	prefix := Space{Shard: v.Shard, App: app}.start(nil, kindIndex).clip()
	s := span{lo: prefix.escaped(r.Prefix), reverse: r.Reverse}
	s.hi = key(s.lo).end()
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
	rd := reading{view: v}
	next := rd.rows(nil, s)
	for _, stage := range stages {
		next = overlay(next, rd.chunks(v.Shard.key(tagStage).u64(stage), s, decodeChunk), r.Reverse)
	}
	owners := map[uint32]string{}
	for found, ok := next(); ok; found, ok = next() {
		place := found.key[len(prefix):]
		e := IndexEntry{Cursor: binary.BigEndian.AppendUint16(slices.Clone(place), uint16(v.Shard))}
		order := bytes.Compare(e.Cursor, r.After)
		if len(r.After) > 0 && (r.Reverse && order >= 0 || !r.Reverse && order <= 0) {
			continue
		}
		repo := binary.BigEndian.Uint32(place[len(place)-4:])
		owner, known := owners[repo]
		if !known {
			did, served, err := v.Owner(repo)
			if rd.err == nil {
				rd.err = err
			}
			if served {
				owner = did
			}
			owners[repo] = owner
		}
		if owner != "" && !found.deleted {
			e.DID, e.Value = owner, found.value
			e.Key = bytes.ReplaceAll(place[:len(place)-indexSuffix], []byte{0, 0xff}, []byte{0})
		}
		if !fn(e) {
			break
		}
	}
	return rd.close()
}
