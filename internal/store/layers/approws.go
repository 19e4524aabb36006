package layers

import (
	"bytes"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// AppRows reads a shard's app rows as they were when it was opened. It is for one goroutine. Close it soon.
type AppRows struct {
	view    store.View
	list    layerList
	it      *pebble.Iterator // all layers share it
	values  bulk.Reader      // for it
	page    pageReader
	open    *bundles         // the open layer, once it has been read
	cursors []*[]layerCursor // to give back
	met     *roaring.Bitmap  // if set, it collects the repos in layers that have no summary
	err     error            // the first; nothing read is of use after one
}

// OpenAppRows needs no snapshot.
func OpenAppRows(v store.View) (*AppRows, error) {
	r := &AppRows{view: v}
	if r.openShared(); r.err != nil {
		return nil, r.Close()
	}
	r.list.closed = slices.Clone(r.list.closed)
	return r, nil
}

// openShared reads the list of layers, which it may share with other readers. A failure is left in r.
func (r *AppRows) openShared() {
	if r.fail(r.recallList()); r.err == nil && r.list.open == 0 && r.bounded(r.view.Shard.Key(kv.TagOldPublished)).First() {
		r.fail(store.ErrUpgrading)
	}
}

// Close returns the first failure.
func (r *AppRows) Close() error {
	r.release()
	for _, spare := range r.cursors {
		spareCursors.Put(spare)
	}
	r.cursors = nil
	return r.err
}

// release lets go of the moment, with its files and memtables. Only a merge may read on: its layers never change.
func (r *AppRows) release() {
	if r.it != nil {
		r.fail(r.it.Close())
		r.it = nil
		r.values.Close()
	}
}

func (r *AppRows) fail(err error) {
	if r.err == nil {
		r.err = err
	}
}

// between returns the iterator, with new bounds and no position.
func (r *AppRows) between(lo, hi []byte) *pebble.Iterator {
	if r.it == nil {
		var err error
		r.values = bulk.NewReader(r.view.Reader)
		r.it, err = r.view.Reader.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
		must(err) // It has no cause to fail, and panics itself on a closed store.
	} else {
		r.fail(r.it.Error())
		r.it.SetBounds(lo, hi)
	}
	return r.it
}

func (r *AppRows) bounded(prefix kv.Key) *pebble.Iterator { return r.between(prefix, prefix.End()) }

func (r *AppRows) value() []byte {
	value, err := r.values.At(r.it)
	r.fail(err)
	return value
}

// Unwrap lets [bulk.Of] find the store.
func (m *Moment) Unwrap() pebble.Reader { return m.of.db }

// layersOf returns those that may have rows of an app, oldest first.
func (r *AppRows) layersOf(app uint32) []Layer {
	all := append(slices.Clip(r.list.closed), r.list.openLayer())
	return slices.DeleteFunc(all, func(l Layer) bool { return l.inBlocks() && l.apps&appBit(app) == 0 })
}

// find passes fn the row, if l has one, for each of some sorted keys. The row is valid during the call.
func (r *AppRows) find(l *Layer, keys [][]byte, fn func(i int, found kv.Row)) {
	if bundles, ok := r.bundlesOf(l.layerID); ok {
		bundles.find(keys, fn)
		return
	}
	var it *pebble.Iterator
	var at kv.Key
	prefix, inBlock := 0, false
	r.page.tails = r.tailsOf(l, true)
	for i, k := range keys {
		if l.inBlocks() && appKind(k) != kindIndex && !r.summary(l).mayHave(k) {
			continue
		}
		if it == nil {
			if at = l.prefix(make(kv.Key, 0, 64), r.view.Shard); l.inBlocks() {
				at = at.Tag(partBlock)
			}
			it, prefix = r.bounded(at), len(at)
		}
		if at = append(at[:prefix], k...); !l.inBlocks() {
			if it.SeekPrefixGE(at) && bytes.Equal(it.Key(), at) {
				fn(i, l.storedRow(k, r.value()))
			}
			r.fail(it.Error())
			continue
		}
		if !inBlock || bytes.Compare(at, it.Key()) > 0 {
			if inBlock = it.SeekGE(at); !inBlock {
				r.fail(it.Error())
				return
			}
			r.page.reset(r.value())
		}
		r.page.seek(k)
		if r.fail(r.page.err()); bytes.Equal(r.page.Key, k) {
			fn(i, r.page.Row)
		}
	}
}

// mayHold reports whether a layer may have private keys or index entries of a repo.
func (r *AppRows) mayHold(l *Layer, repo uint32) bool {
	return l.repo == repo || l.repo == 0 && (!l.inBlocks() || r.summary(l).repos.Contains(repo))
}

// newest returns a repo's private key or index entry from the last of layers that has it.
func (r *AppRows) newest(layers []Layer, k []byte) (value []byte, found bool) {
	repo, keys := repoOf(k), [][]byte{k}
	for i := len(layers) - 1; i >= 0 && !found && r.err == nil; i-- {
		if l := &layers[i]; r.mayHold(l, repo) {
			r.find(l, keys, func(_ int, row kv.Row) { value, found = row.CopyValue(), true })
		}
	}
	return value, found
}

func (r *AppRows) get(k []byte) ([]byte, error) {
	value, found := r.newest([]Layer{r.list.openLayer()}, k)
	if !found {
		value, _ = r.newest(r.list.closed, k)
	}
	return value, r.err
}

// Private returns the value of a repo's private key, or nil.
func (r *AppRows) Private(s Space, name []byte) ([]byte, error) { return r.get(s.private(nil, name)) }

// Indexed returns the value of a repo's index entry, or nil.
func (r *AppRows) Indexed(s Space, name []byte) ([]byte, error) { return r.get(s.index(nil, name)) }

// Earlier returns a repo's private key as the unpublished stages of its change, then its pending writes, and
// then the store show it. r must show those stages, and all that the repo has written but for pending.
func (r *AppRows) Earlier(k []byte, stages []Layer, pending *store.Pending) ([]byte, error) {
	if value, found := r.newest(stages, k); found {
		return value, r.err
	}
	if written, found := pending.Find(unplacedKey(r.view.Shard, nil, k)); found {
		return layerID{tag: kv.TagOpened}.storedRow(k, written.Value).CopyValue(), r.err
	}
	return r.get(k)
}
