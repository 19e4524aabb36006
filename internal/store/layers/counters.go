package layers

import (
	"bytes"
	"slices"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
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
func Counters(v store.View, app uint32, r Range, fn func(Counter) bool) error {
	start := Space{App: app}.start(nil, kindCounter).Clip()
	s := r.within(append(start, r.Prefix...), func(k kv.Key, b []byte) kv.Key { return append(k, b...) })
	if len(r.After) > 0 {
		s.StartAt(append(start, r.After[:len(r.After)-1]...))
	}
	if bytes.Compare(s.Lo, s.Hi) >= 0 {
		return nil
	}
	rows, err := OpenAppRows(v)
	if err != nil {
		return err
	}
	for found := rows.merged(rows.layersOf(app), s, leastAhead); found.next(); {
		c := Counter{bytes.Clone(found.Key[len(start):]), codec.Varint(found.Value)}
		if r.follows(c.Cursor()) && !fn(c) {
			break
		}
	}
	return rows.Close()
}
