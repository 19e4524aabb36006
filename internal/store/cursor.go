package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// rowIter yields rows in order. They stay valid after the next call.
type rowIter func() (row, bool)

// span is a range of keys, and the direction in which to read it. A nil hi
// means no upper limit.
type span struct {
	lo, hi  []byte
	reverse bool
}

// reading owns the iterators behind some cursors and collects their errors. A
// cursor that fails ends early, so nothing read is of use unless close succeeds.
type reading struct {
	view  View
	iters []*pebble.Iterator
	err   error
}

func (r *reading) close() error {
	for _, it := range r.iters {
		r.err = errors.Join(r.err, it.Close())
	}
	r.iters = nil
	return r.err
}

func (r *reading) open(lo, hi []byte) *pebble.Iterator {
	it, err := r.view.Reader.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
	if err != nil {
		r.err = err
		return nil
	}
	r.iters = append(r.iters, it)
	return it
}

// step moves it on, or to its start the first time, and returns the value there.
func (r *reading) step(it *pebble.Iterator, start *func() bool, reverse bool) ([]byte, bool) {
	if r.err != nil {
		return nil, false
	}
	var ok bool
	switch {
	case *start != nil:
		ok, *start = (*start)(), nil
	case !it.Valid():
	case reverse:
		ok = it.Prev()
	default:
		ok = it.Next()
	}
	if !ok {
		r.err = it.Error()
		return nil, false
	}
	value, err := it.ValueAndErr()
	r.err = err
	return value, err == nil
}

// rows reads plain rows under prefix. Keys come without the prefix.
func (r *reading) rows(prefix key, s span) rowIter {
	hi := append(prefix.clip(), s.hi...)
	if s.hi == nil {
		hi = prefix.end()
	}
	it := r.open(append(prefix.clip(), s.lo...), hi)
	start := it.First
	if s.reverse {
		start = it.Last
	}
	return func() (row, bool) {
		value, ok := r.step(it, &start, s.reverse)
		if !ok {
			return row{}, false
		}
		return row{key: bytes.Clone(it.Key()[len(prefix):]), value: bytes.Clone(value)}, true
	}
}

// chunks reads rows that are stored many to a value, under prefix and the last
// of their keys. decode must copy what it keeps.
func (r *reading) chunks(prefix key, s span, decode func([]byte) ([]row, error)) rowIter {
	it := r.open(append(prefix.clip(), s.lo...), prefix.end())
	start := it.First
	if s.reverse {
		start = func() bool {
			return s.hi != nil && it.SeekGE(append(prefix.clip(), s.hi...)) || it.Error() == nil && it.Last()
		}
	}
	var rows []row
	return func() (row, bool) {
		for {
			for len(rows) == 0 {
				value, ok := r.step(it, &start, s.reverse)
				if !ok {
					return row{}, false
				}
				if rows, r.err = decode(value); s.reverse {
					slices.Reverse(rows)
				}
			}
			next := rows[0]
			below, above := bytes.Compare(next.key, s.lo) < 0, s.hi != nil && bytes.Compare(next.key, s.hi) >= 0
			if below && s.reverse || above && !s.reverse {
				return row{}, false
			}
			if rows = rows[1:]; !below && !above {
				return next, true
			}
		}
	}
}

// overlay merges two cursors. Where both have a key, top wins.
func overlay(base, top rowIter, reverse bool) rowIter {
	b, hasBase := base()
	t, hasTop := top()
	return func() (next row, ok bool) {
		order := -1
		switch {
		case !hasBase && !hasTop:
			return row{}, false
		case !hasBase:
			order = 1
		case hasTop && reverse:
			order = bytes.Compare(t.key, b.key)
		case hasTop:
			order = bytes.Compare(b.key, t.key)
		}
		if order <= 0 {
			next = b
			b, hasBase = base()
		}
		if order >= 0 {
			next = t
			t, hasTop = top()
		}
		return next, true
	}
}
