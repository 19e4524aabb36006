package store

import (
	"bytes"
	"slices"
)

// Counter is a counter's name and its value, or one shard's share of that.
type Counter struct {
	Key   []byte
	Value int64
}

// Cursor is the counter's place for Range.After. It is never empty, and orders as Key does.
func (c Counter) Cursor() []byte { return append(slices.Clip(c.Key), 0) }

// Counters visits this shard's share of each of an app's counters in a range, whatever
// its Limit and With, until fn returns false. A share may be zero.
func (v View) Counters(app uint32, r Range, fn func(Counter) bool) error {
	start := Space{App: app}.start(nil, kindCounter).clip()
	s := r.within(append(start, r.Prefix...), func(k key, b []byte) key { return append(k, b...) })
	if len(r.After) > 0 {
		s.startAt(append(start, r.After[:len(r.After)-1]...))
	}
	if bytes.Compare(s.lo, s.hi) >= 0 {
		return nil
	}
	rows, err := v.OpenAppRows()
	if err != nil {
		return err
	}
	for found := rows.merged(rows.layersOf(app), s, leastAhead); found.next(); {
		c := Counter{bytes.Clone(found.key[len(start):]), varint(found.value)}
		if r.follows(c.Cursor()) && !fn(c) {
			break
		}
	}
	return rows.Close()
}
