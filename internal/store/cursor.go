package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// rowIter yields rows in order. They stay valid after the next call.
type rowIter func() (kv.Row, bool)

// reading owns the iterators behind some cursors and collects their errors. A
// cursor that fails ends early, so nothing read is of use unless close succeeds.
type reading struct {
	view   View
	iters  []*pebble.Iterator
	values bulk.Reader
	err    error
}

func (r *reading) close() error {
	for _, it := range r.iters {
		r.err = errors.Join(r.err, it.Close())
	}
	r.iters = nil
	r.values.Close()
	return r.err
}

func (r *reading) open(lo, hi []byte) *pebble.Iterator {
	if r.iters == nil {
		r.values = bulk.NewReader(r.view.Reader)
	}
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
	value, err := r.values.At(it)
	r.err = err
	return value, err == nil
}

// rows reads plain rows under prefix. Keys come without the prefix.
func (r *reading) rows(prefix kv.Key, s kv.Span) rowIter {
	hi := append(prefix.Clip(), s.Hi...)
	if s.Hi == nil {
		hi = prefix.End()
	}
	it := r.open(append(prefix.Clip(), s.Lo...), hi)
	start := it.First
	if s.Reverse {
		start = it.Last
	}
	return func() (kv.Row, bool) {
		value, ok := r.step(it, &start, s.Reverse)
		if !ok {
			return kv.Row{}, false
		}
		return kv.Row{Key: bytes.Clone(it.Key()[len(prefix):]), Value: bytes.Clone(value)}, true
	}
}

// chunks reads rows that are stored many to a value, under prefix and the last
// of their keys. decode must copy what it keeps.
func (r *reading) chunks(prefix kv.Key, s kv.Span, decode func([]byte) ([]kv.Row, error)) rowIter {
	it := r.open(append(prefix.Clip(), s.Lo...), prefix.End())
	start := it.First
	if s.Reverse {
		start = func() bool {
			return s.Hi != nil && it.SeekGE(append(prefix.Clip(), s.Hi...)) || it.Error() == nil && it.Last()
		}
	}
	var rows []kv.Row
	return func() (kv.Row, bool) {
		for {
			for len(rows) == 0 {
				value, ok := r.step(it, &start, s.Reverse)
				if !ok {
					return kv.Row{}, false
				}
				if rows, r.err = decode(value); s.Reverse {
					slices.Reverse(rows)
				}
			}
			next := rows[0]
			below, above := bytes.Compare(next.Key, s.Lo) < 0, s.Hi != nil && bytes.Compare(next.Key, s.Hi) >= 0
			if below && s.Reverse || above && !s.Reverse {
				return kv.Row{}, false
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
	return func() (next kv.Row, ok bool) {
		order := -1
		switch {
		case !hasBase && !hasTop:
			return kv.Row{}, false
		case !hasBase:
			order = 1
		case hasTop && reverse:
			order = bytes.Compare(t.Key, b.Key)
		case hasTop:
			order = bytes.Compare(b.Key, t.Key)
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
