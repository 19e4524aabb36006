// Package backlinks is an app that says which records link to a record, an account or a web page, in any lexicon.
// It serves the three methods of Constellation that do so, and uses only the engine's public API.
// The flag --backlinks adds it to any program that is built on package cli.
package backlinks

import (
	"bytes"
	"context"
	"encoding/binary"
	"net/http"
	"slices"

	"github.com/larkfeed/atmirror"
)

// Config registers the app. Raise the version when keys.go, links.go or normal.go change.
var Config = atmirror.AppConfig{Name: "backlinks", Version: 2, App: app{usualGathered}, ActiveOnly: true}

const usualGathered = 1 << 18

// Enable adds the app and its routes to a node's configuration, unless that has the app already.
func Enable(cfg *atmirror.Config) {
	if slices.ContainsFunc(cfg.Apps, func(a atmirror.AppConfig) bool { return a.Name == Config.Name }) {
		return
	}
	others := cfg.Routes
	cfg.Apps, cfg.Routes = append(slices.Clip(cfg.Apps), Config), func(mux *http.ServeMux, engine *atmirror.Engine) {
		if Routes(mux, engine); others != nil {
			others(mux, engine)
		}
	}
}

type app struct {
	// gathered is how many edits a change holds in memory.
	gathered int
}

func (a app) Apply(_ context.Context, change *atmirror.Change, batch *atmirror.Batch) error {
	w := writer{batch: batch, did: change.DID, isFirst: change.Since == 0, isLast: change.Kind == atmirror.Withdraw || change.Kind == atmirror.Purge}
	for op := range change.Ops {
		if op.Action != atmirror.Create {
			w.gather(op, op.Old, -1)
		}
		if op.Action != atmirror.Delete {
			w.gather(op, op.Record, +1)
		}
		if len(w.edits) >= a.gathered {
			if w.met == nil {
				w.met = new(listFilter)
			}
			w.flush()
		}
	}
	w.flush()
	return nil
}

// writer holds one change's work.
type writer struct {
	finder
	batch *atmirror.Batch
	did   string
	// A first change finds no rows, and a last one leaves none. So they read only what they may have written themselves.
	isFirst, isLast bool
	met             *listFilter // nil while all edits fit in memory

	edits     []edit
	keys, row []byte
}

// edit adds (+1) or removes (-1) a link, whose key lies in the writer's keys.
type edit struct {
	list     list
	delta    int8
	from, to uint32
}

func (w *writer) keyOf(e edit) []byte { return w.keys[e.from:e.to] }

func (w *writer) gather(op atmirror.Op, record atmirror.Record, delta int8) {
	lists, from := w.listsOf(op.Collection(), op.RKey(), record), len(w.keys)
	if len(lists) > 0 {
		w.keys = appendKey(w.keys, op.RKey())
	}
	for _, l := range lists {
		w.edits = append(w.edits, edit{l, delta, uint32(from), uint32(len(w.keys))})
	}
}

// flush writes the edits, list by list. A link that an update keeps is left alone.
func (w *writer) flush() {
	order := func(a, b edit) int {
		if a.list != b.list {
			return a.list.compare(b.list)
		}
		return bytes.Compare(w.keyOf(a), w.keyOf(b))
	}
	slices.SortFunc(w.edits, order)
	net := w.edits[:0]
	for _, e := range w.edits {
		if last := len(net) - 1; last >= 0 && order(net[last], e) == 0 {
			net = net[:last]
		} else {
			net = append(net, e)
		}
	}
	for n := 1; n <= len(net); n++ {
		if n == len(net) || net[n].list != net[0].list {
			w.write(net[:n])
			net, n = net[n:], 0
		}
	}
	w.edits, w.keys = w.edits[:0], w.keys[:0]
}

// write makes the edits of one list.
func (w *writer) write(edits []edit) {
	name, delta := edits[0].list[:], int64(0)
	for _, e := range edits {
		delta += int64(e.delta)
		w.entry(name, nil, w.keyOf(e), e.delta)
	}
	var before holding
	if !w.isFirst && !w.isLast || w.met.add(edits[0].list) {
		before = holdingOf(w.batch.Lookup(name))
	} else if w.isLast {
		before.links = -delta
	}
	after := before.links + delta
	if w.isLast {
		after = 0
	}
	isSeveral := after > 1 || before.isSeveral()
	if isSeveral || w.isLast {
		owner := ownerOf(w.did)
		if before.only != nil && after > 1 {
			w.entry(name, owner, before.only, +1)
		}
		for _, e := range edits {
			w.entry(name, owner, w.keyOf(e), e.delta)
		}
	}
	switch {
	case after <= 0:
		w.batch.Unindex(name)
	case isSeveral:
		w.batch.Index(name, binary.AppendVarint(append(w.row[:0], several), after))
	default:
		w.batch.Index(name, w.keyOf(slices.MaxFunc(edits, func(a, b edit) int { return int(a.delta - b.delta) })))
	}
	w.batch.Add(name, delta)
	if repeats := delta - (min(after, 1) - min(before.links, 1)); repeats != 0 {
		w.batch.Add(repeatsKey(w.row[:0], edits[0].list), repeats)
	}
}

func (w *writer) entry(name, owner, key []byte, delta int8) {
	if w.row = append(append(append(w.row[:0], name...), owner...), key...); delta > 0 {
		w.batch.Index(w.row, nil)
	} else {
		w.batch.Unindex(w.row)
	}
}

// listFilter has a bit for each list that a large change has written. Some lists share one.
type listFilter [1 << 24]byte

// add reports whether l may have been added before.
func (f *listFilter) add(l list) bool {
	if f == nil {
		return false
	}
	bits, bit := &f[binary.BigEndian.Uint32(l[:])>>8], byte(1)<<(l[3]%8)
	had := *bits&bit != 0
	*bits |= bit
	return had
}
