package layers

import (
	"bytes"

	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// walk visits the rows of all a Reading's runs and layers by their wide keys. Of rows with one key, the newest comes first.
type walk struct {
	*Reading
	sources []source // oldest first
	heap    []*source
	reverse bool
}

type source struct {
	*layerCursor
	of   *AppRows
	rank int
	key  kv.Key // the row's wide one
	own  kv.Key // room for that, in a shard's layer
}

func (x *Reading) newWalk() *walk {
	all := x.runs[:len(x.runs):len(x.runs)]
	for i := range x.shards {
		all = append(all, x.shards[i].layers...)
	}
	cursors, w := x.index.newCursors(all), &walk{Reading: x, sources: make([]source, 0, len(all))}
	add := func(of *AppRows, layers []Layer) {
		for range layers {
			w.sources = append(w.sources, source{layerCursor: &cursors[len(w.sources)], of: of, rank: len(w.sources)})
		}
	}
	add(x.index, x.runs)
	for i := range x.shards {
		add(&x.shards[i].AppRows, x.shards[i].layers)
	}
	return w
}

// start moves to the first row of a span, which is given for shards' keys and for wide ones. Both have the app's tag.
func (w *walk) start(narrow, wide kv.Span) {
	w.heap, w.reverse = w.heap[:0], narrow.Reverse
	if bytes.Compare(narrow.Lo, narrow.Hi) >= 0 {
		return
	}
	narrow = untagged(narrow)
	for i := range w.sources {
		s, span := &w.sources[i], narrow
		if s.layer.run != nil {
			span = wide
		}
		if s.start(s.of, span) {
			s.noteKey(w.tag)
			w.heap = append(w.heap, s)
		}
	}
	for i := len(w.heap)/2 - 1; i >= 0; i-- {
		w.sink(i)
	}
}

func (s *source) row() *kv.Row { return &s.rows[s.at] }

func (s *source) noteKey(tag appTag) {
	if s.key = s.row().Key; s.layer.run == nil {
		s.own = widen(s.own[:0], s.key, tag, s.of.view.Shard)
		s.key = s.own
	}
}

// before reports whether a wide key comes before another in the walk.
func (w *walk) before(a, b []byte) bool {
	order := bytes.Compare(a, b)
	return order != 0 && order < 0 != w.reverse
}

func (w *walk) first(a, b *source) bool {
	if order := bytes.Compare(a.key, b.key); order != 0 {
		return order < 0 != w.reverse
	}
	return a.rank > b.rank
}

func (w *walk) sink(at int) {
	for h := w.heap; 2*at+1 < len(h); {
		child := 2*at + 1
		if child+1 < len(h) && w.first(h[child+1], h[child]) {
			child++
		}
		if !w.first(h[child], h[at]) {
			return
		}
		h[at], h[child], at = h[child], h[at], child
	}
}

func (w *walk) valid() bool { return len(w.heap) > 0 }

// key is valid until the next step.
func (w *walk) key() []byte { return w.heap[0].key }

// counts is false for a row of a shard that was not asked for, or of an earlier replica.
func (w *walk) counts() bool {
	s := w.heap[0]
	return s.layer.run == nil || s.layer.run.counts(w.since, shardOf(s.key))
}

// share is what the row adds to a counter.
func (w *walk) share() int64 {
	if !w.counts() {
		return 0
	}
	return codec.Varint(w.heap[0].row().Value)
}

// present reports whether the row is an entry, and not a deletion.
func (w *walk) present() bool { return w.counts() && !w.heap[0].row().Deleted }

func (w *walk) next() { w.moved(w.heap[0].next(w.heap[0].of)) }

// moved follows a move of the first source.
func (w *walk) moved(hasRow bool) {
	switch last := len(w.heap) - 1; {
	case hasRow:
		w.heap[0].noteKey(w.tag)
	case w.heap[0].of.err != nil:
		w.heap = w.heap[:0]
	default:
		w.heap[0], w.heap = w.heap[last], w.heap[:last]
	}
	w.sink(0)
}

// leftOf returns what is left of a span of entries from a wide key on, with all other shards' entries of that name and repo.
func leftOf(s kv.Span, wide []byte) kv.Span { return entriesFrom(s, wide[:len(wide)-2]) }

// entriesFrom is Span.StartAt for an entry's key. The result bounds wide keys just as well.
func entriesFrom(s kv.Span, k kv.Key) kv.Span {
	if !s.Reverse && bytes.Compare(k, s.Lo) > 0 {
		s.Lo = bytes.Clone(k)
	} else if end := k.End(); s.Reverse && bytes.Compare(end, s.Hi) < 0 {
		s.Hi = end
	}
	return s
}

// skipTo moves on to the first entry in a span that is not before a wide key.
func (w *walk) skipTo(span kv.Span, wide []byte) {
	if !w.valid() || !w.before(w.key(), wide) {
		return
	}
	if span = leftOf(span, wide); bytes.Compare(span.Lo, span.Hi) >= 0 {
		w.heap = w.heap[:0]
	}
	for w.valid() && w.before(w.key(), wide) {
		if s := w.heap[0]; bytes.Equal(s.key[:len(s.key)-2], wide[:len(wide)-2]) {
			w.next()
		} else if s.layer.run != nil {
			w.moved(s.skipTo(s.of, span))
		} else {
			w.moved(s.skipTo(s.of, untagged(span)))
		}
	}
}
