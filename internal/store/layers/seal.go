package layers

import (
	"bytes"
	"iter"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// inheritedBytes is how much of a seal's keys is read at once.
const inheritedBytes = 1 << 20

// EndSeal removes a seal, and has the rows that it kept deleted as layers are merged. w must go through [Stack.Add].
func EndSeal(w *store.Writes, s store.Seal) {
	w.DeleteSeal(s)
	putOpenRow(w, nil, &kv.Row{Key: Space{}.start(nil, kindPurged).U32(s.Retired), Deleted: true})
}

// Sealed yields the private keys that an app has under a retired ID. If they cannot be read, the draft fails.
func (d *Draft) Sealed(v store.View, from Space) iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		prefix := from.private(nil, nil)
		for span, more := (kv.Span{Lo: prefix, Hi: prefix.End()}), true; more && d.err == nil; {
			page, err := readRows(v, from, span)
			d.fail(err)
			for _, row := range page {
				if span.Lo = kv.After(row.Key); !row.Deleted && !yield(row.Key[len(prefix):], row.Value) {
					return
				}
			}
			more = len(page) > 0
		}
	}
}

// readRows returns the first of a repo's rows in a span. It lets go of the store, since a draft may wait for long.
func readRows(v store.View, of Space, span kv.Span) (page []kv.Row, err error) {
	r, err := OpenAppRows(v)
	if err != nil {
		return nil, err
	}
	var layers []Layer
	for _, l := range r.layersOf(of.App) {
		if r.mayHold(&l, of.Repo) {
			layers = append(layers, l)
		}
	}
	for rows, size := r.merged(layers, span, leastAhead), 0; size < inheritedBytes && rows.next(); size += len(rows.Key) + len(rows.Value) {
		page = append(page, kv.Row{Key: bytes.Clone(rows.Key), Value: rows.CopyValue(), Deleted: rows.Deleted})
	}
	return page, r.Close()
}
