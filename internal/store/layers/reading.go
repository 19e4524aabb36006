package layers

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/internal/pagefile"
)

// Reading reads one app's counters and index entries in some of a node's shards, as one: the index's runs,
// and each shard's layers after its cover. It is for one goroutine. Nothing read is of use unless Close returns nil.
type Reading struct {
	app    uint32
	tag    appTag
	shards []shardReading
	places []uint16 // in shards, plus one, by shard
	since  []uint64 // as for run.counts, and 0 for a shard that is not read through the index
	runs   []Layer
	index  *AppRows // reads them
}

type shardReading struct {
	AppRows
	layers []Layer // those that the index lacks, and that may have the app's rows
}

// Read begins one. The views must share one snapshot, and have the app under one ID. It uses the index if that is a [Moment].
func Read(views []store.View, app uint32) *Reading {
	if m, _ := views[0].Reader.(*Moment); m != nil && m.of.index != nil && !m.of.index.asked.Load() {
		m.of.index.asked.Store(true)
	}
	return read(views, app, editionOf(views[0]), 0)
}

// ReadRepo shows fn the layers of a shard that may have a repo's entries, unless it is not served. They find those sooner than the index.
func ReadRepo(v store.View, app uint32, did string, fn func(rows *Scanner, repo uint32) error) error {
	s, err := v.State(did)
	if err != nil {
		return shardError{err, v.Shard}
	} else if !s.Served() {
		return nil
	}
	x := read([]store.View{v}, app, nil, s.ID)
	err = fn(x.Scanner(), s.ID)
	return cmp.Or(x.Close(), err)
}

func read(views []store.View, app uint32, e *edition, repo uint32) *Reading {
	x := &Reading{app: app, shards: make([]shardReading, len(views)), index: new(AppRows)}
	var last store.Shard
	for _, v := range views {
		last = max(last, v.Shard)
	}
	x.places, x.since = make([]uint16, last+1), make([]uint64, last+1)
	layers, indexed := make([]Layer, 0, 2*len(views)), false
	for i, v := range views {
		r, from := &x.shards[i], len(layers)
		r.view, x.places[v.Shard] = v, uint16(i+1)
		if r.openShared(); r.err != nil {
			continue
		}
		covered := e.covered(v.Shard, r.list.cover)
		if covered > 0 {
			apps, err := SharedApps(v)
			if r.fail(err); !indexed {
				x.tag = tagOf(apps, app)
			} else if tagOf(apps, app) != x.tag { // Callers give shards of one app and version.
				covered = 0
			}
		}
		if covered > 0 {
			x.since[v.Shard], indexed = e.Shards[v.Shard].Since, true
		}
		for _, l := range r.list.closed[covered:] {
			if (!l.inBlocks() || l.apps&appBit(app) != 0) && (repo == 0 || r.mayHold(&l, repo)) {
				layers = append(layers, l)
			}
		}
		layers = append(layers, r.list.openLayer())
		r.layers = layers[from:]
	}
	for i := 0; indexed && i < len(e.Runs); i++ {
		if e.Runs[i].Apps[app] != nil {
			x.runs = append(x.runs, e.Runs[i].layer())
		}
	}
	return x
}

// wideStart is that of all the app's wide keys of a kind.
func (x *Reading) wideStart(kind byte) kv.Key {
	return append(Space{App: x.app}.start(nil, kind), x.tag[:]...).Clip()
}

// Unindexed returns how many of a shard's layers a Reading must look in, beside the open one.
func Unindexed(v store.View) (int, error) {
	r := AppRows{view: v}
	r.openShared()
	return len(r.list.closed) - editionOf(v).covered(v.Shard, r.list.cover), r.Close()
}

// Close returns the first failure. FailedShard tells whose it is.
func (x *Reading) Close() error {
	err := x.index.Close()
	for i := range x.shards {
		if failure := x.shards[i].Close(); failure != nil && err == nil {
			err = shardError{failure, x.shards[i].view.Shard}
		}
	}
	return err
}

// FailedShard returns the shard whose rows a Reading could not read, if that is why it failed.
func FailedShard(err error) (store.Shard, bool) {
	found, ok := errors.AsType[shardError](err)
	return found.shard, ok
}

// Sums returns the shards' shares of some counters, added up.
func (x *Reading) Sums(names [][]byte) []int64 {
	sums, all := make([]int64, len(names)), inOrderOfNames(names)
	x.shares(names, func(store.Shard) []int32 { return all }, func(counter int32, _ store.Shard, value int64) { sums[counter] += value })
	return sums
}

func inOrderOfNames(names [][]byte) []int32 {
	order := make([]int32, len(names))
	for i := range order {
		order[i] = int32(i)
	}
	slices.SortFunc(order, func(a, b int32) int { return bytes.Compare(names[a], names[b]) })
	return order
}

// shares passes fn all that adds to each shard's wanted counters, which are in order of name. It may pass others' too.
func (x *Reading) shares(names [][]byte, wanted func(store.Shard) []int32, fn func(counter int32, s store.Shard, value int64)) {
	all, hashes, inRuns := make([][]byte, len(names)), make([]uint64, len(names)), make([]bool, len(names))
	var buf kv.Key
	var keys [][]byte
	var sought []int32
	for i := range x.shards {
		r := &x.shards[i]
		s := r.view.Shard
		counters, indexed := wanted(s), x.since[s] != 0
		for _, counter := range counters {
			if from := len(buf); all[counter] == nil {
				buf = Space{App: x.app}.counter(buf, names[counter])
				all[counter], hashes[counter] = buf[from:].Clip(), bundleHash(buf[from:])
			}
			inRuns[counter] = inRuns[counter] || indexed
		}
		for l := 0; l < len(r.layers) && len(counters) > 0; l++ {
			keys, sought = keys[:0], sought[:0]
			bundles, bundled := r.bundlesOf(r.layers[l].layerID)
			for _, counter := range counters {
				if !bundled || bundles.mayCount(hashes[counter]) {
					keys, sought = append(keys, all[counter]), append(sought, counter)
				}
			}
			if len(keys) > 0 {
				r.find(&r.layers[l], keys, func(n int, found kv.Row) { fn(sought[n], s, codec.Varint(found.Value)) })
			}
		}
	}
	if len(x.runs) == 0 {
		return
	}
	spans, sought := make([]kv.Span, len(names)), slices.DeleteFunc(inOrderOfNames(names), func(counter int32) bool { return !inRuns[counter] })
	for _, counter := range sought {
		lo := widen(make(kv.Key, 0, 2*(len(all[counter])+len(x.tag)+wideSuffix)), all[counter], x.tag, 0)
		spans[counter] = kv.Span{Lo: lo, Hi: append(append(lo[len(lo):], nameOf(lo)...), 0, 2)}
	}
	pages := sparePages.Get().(*pagefile.Buffer)
	defer sparePages.Put(pages)
	for _, l := range x.runs {
		for _, counter := range sought {
			x.index.fail(l.run.shares(spans[counter], &x.index.page, pages, func(s store.Shard, value int64) {
				if l.run.counts(x.since, s) {
					fn(counter, s, value)
				}
			}))
		}
	}
}

var sparePages = sync.Pool{New: func() any { return new(pagefile.Buffer) }}

// ExpiringSums is Sums for expiring counters.
func (x *Reading) ExpiringSums(names [][]byte, now time.Time) []int64 {
	sums, rows := make([]int64, len(names)), x.newWalk()
	for i, name := range names {
		start := x.wideStart(kindExpiring).Escaped(name).Tag(0).Tag(1)
		span := kv.Span{Lo: start, Hi: start.End()}
		for rows.start(span, span); rows.valid(); rows.next() {
			if !lapsed(nameOf(rows.key()), minuteOf(now)) {
				sums[i] += rows.share()
			}
		}
	}
	return sums
}

// Counter is a counter's name and its value, or some shards' share of that.
type Counter struct {
	Key   []byte
	Value int64
}

// Cursor is the counter's place for Range.After. It is never empty, and orders as Key does.
func (c Counter) Cursor() []byte { return append(slices.Clip(c.Key), 0) }

// Counters visits the shards' share of each counter in a range, whatever its Limit and With, until fn returns false. A share may be zero.
func (x *Reading) Counters(r Range, fn func(Counter) bool) {
	start := x.wideStart(kindCounter)
	narrow := r.within(append(start, r.Prefix...), func(k kv.Key, b []byte) kv.Key { return append(k, b...) })
	if len(r.After) > 0 {
		narrow.StartAt(append(start, r.After[:len(r.After)-1]...))
	}
	// An escaped name that ends in 0, 1 sorts among others as the plain name does.
	bound := func(k []byte) []byte {
		if !bytes.HasPrefix(k, start) {
			return k
		}
		return start.Escaped(k[len(start):])
	}
	rows := x.newWalk()
	var name []byte
	for rows.start(narrow, kv.Span{Lo: bound(narrow.Lo), Hi: bound(narrow.Hi), Reverse: r.Reverse}); rows.valid(); {
		var c Counter
		for name = append(name[:0], nameOf(rows.key())...); rows.valid() && bytes.Equal(nameOf(rows.key()), name); rows.next() {
			c.Value += rows.share()
		}
		if c.Key = unescaped(name[len(start):]); r.follows(c.Cursor()) && !fn(c) {
			return
		}
	}
}
