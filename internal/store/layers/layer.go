// Package layers keeps the apps' rows. A [Draft] gathers those of one change, the leader's [Stack] places
// them, [AppRows] reads them, and each replica's [Merger] keeps the layers few.
//
// A shard's app rows lie in layers. The newest layer that has a private key or an index entry decides it, and
// a counter is the sum over all layers.
//
//   - The open layer is on top. It takes the rows of small changes, in bundles. The leader
//     makes a stage of it when it is large or old enough. A new leader closes it as it is.
//   - A stage is the rows of one large change, in blocks. The leader writes it ahead and publishes it.
//   - A merged layer is what a replica has made of adjacent layers by itself, with no log entry. So replicas
//     differ in their layers and agree in their rows, and the shard's keys are whole at any moment.
//   - Format 1 kept all rows in place. They are the oldest layer, until it is merged.
//
// A node's [Index] has the counters and index entries of all its shards' older layers once more, sorted together.
// A [Reading] joins it with the layers that it has yet to take.
package layers

import (
	"encoding/binary"
	"fmt"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

type layerID struct {
	tag byte // kv.TagApp, kv.TagOpened, kv.TagStage or kv.TagMerged
	id  uint64
}

// Layer describes a layer that no longer changes.
type Layer struct {
	layerID
	bytes int64
	since actor.Time // of its oldest write
	apps  uint64     // appBit of each app with rows in it; only purgeBit unless it is in blocks
	last  uint64     // it and those before it are the first so many that were published; 0 if they are not

	// The rest is known of layers in blocks only.
	rows    int64    // 0 if a backup has left some out
	repo    uint32   // the only repo with rows in it, or 0
	summary uint64   // the checksum of its summary
	loaded  *summary // once a read has needed it

	run *run // if set, the layer only stands for that, for a cursor's sake
}

// purgeBit is app 0's, which has the marks of purged repos.
const purgeBit = 1

// appBits is how many bits the other apps share.
const appBits = 63

func appBit(app uint32) uint64 {
	if app == 0 {
		return purgeBit
	}
	return 2 << (app % appBits)
}

func codeLayer(c *codec.Codec, l *Layer) {
	codec.Numbers(c, &l.tag)
	codec.Numbers(c, &l.id, &l.apps, &l.summary, &l.last)
	codec.Numbers(c, &l.bytes, &l.rows)
	codec.Numbers(c, &l.since)
	codec.Numbers(c, &l.repo)
}

func (l layerID) inBlocks() bool { return l.tag == kv.TagStage || l.tag == kv.TagMerged }

func (l layerID) is(other Layer) bool { return l == other.layerID }

// prefix starts all the layer's keys in the store.
func (l layerID) prefix(dst kv.Key, s store.Shard) kv.Key {
	if dst = kv.AppendPrefix(dst, uint16(s), l.tag); l.tag == kv.TagApp {
		return dst
	}
	return dst.U64(l.id)
}

// What follows the prefix of a layer in blocks.
const (
	partBlock   = 'b' // last key -> page
	partSummary = 's'
)

// What follows kv.TagLayers.
const (
	listHead      = 'h' // -> layerHead
	listCover     = 'i' // -> cover
	listOwn       = 'o' // -> how many of those this replica has taken over, and the layers it has made of them
	listPublished = 'p' // number -> Layer
)

// layerHead is what all replicas agree on about a shard's layers.
type layerHead struct {
	open      uint64 // the open layer's ID, or 0 until a leader of this format has run
	published uint64 // how many ever were
	backups   uint64 // how many have begun
	cuts      cuts
}

// cuts has the last layer that was published before each of two backups. No merge joins it with the next
// unless a deletion is overdue, so that a later backup need not copy what came before.
type cuts [2]uint64

func codeHead(c *codec.Codec, h *layerHead) {
	codec.Numbers(c, &h.open, &h.published, &h.backups, &h.cuts[0], &h.cuts[1])
}

func putHead(w *store.Writes, h layerHead) {
	c := codec.Codec{Writing: true}
	codeHead(&c, &h)
	w.Set(listKey(w.Shard, listHead), c.Out)
}

// layerList is a shard's layers as one replica has them.
type layerList struct {
	layerHead
	closed []Layer // oldest first
	taken  uint64
	cover  cover
}

// cover says that a shard's first layers hold, between them, what they did when an index gave it a stamp. Merges keep
// that true, so it stays true on any replica that a snapshot takes it to. Only the index that knows the stamp uses it.
type cover struct{ stamp, layers uint64 }

func readCover(v store.View) (found cover, err error) {
	_, err = v.Get(listKey(v.Shard, listCover), func(row []byte) error {
		codec.Numbers(&codec.Codec{In: row}, &found.stamp, &found.layers)
		return nil
	})
	return found, err
}

func putCover(w *store.Writes, c cover) {
	if k := listKey(w.Shard, listCover); c.layers == 0 {
		w.Delete(k)
	} else {
		w.Set(k, binary.AppendUvarint(binary.AppendUvarint(nil, c.stamp), c.layers))
	}
}

// afterMerge returns the cover once so many outputs have replaced the layers from one place up to another.
func (c cover) afterMerge(from, to, outputs int) cover {
	switch n := int(c.layers); {
	case to <= n:
		return cover{c.stamp, uint64(n - (to - from) + outputs)}
	case from < n:
		return cover{}
	}
	return c
}

func listKey(s store.Shard, part byte) kv.Key { return s.Key(kv.TagLayers).Tag(part) }

func (list *layerList) openLayer() Layer {
	if list.open == 0 {
		return Layer{layerID: layerID{tag: kv.TagApp}}
	}
	return Layer{layerID: layerID{kv.TagOpened, list.open}}
}

func (r *AppRows) readList() error {
	list, it := &r.list, r.bounded(r.view.Shard.Key(kv.TagLayers))
	c := codec.Codec{}
	// Seeking skips the old versions of a row, which stepping would visit.
	at := func(k kv.Key) (found bool) {
		if found = it.SeekGE(k) && string(it.Key()) == string(k); found {
			c.In = r.value()
		}
		return found
	}
	more := func() {
		list.closed = append(list.closed, Layer{})
		codeLayer(&c, &list.closed[len(list.closed)-1])
	}
	if at(listKey(r.view.Shard, listHead)) {
		codeHead(&c, &list.layerHead)
	}
	if list.published > 0 && at(listKey(r.view.Shard, listCover)) {
		codec.Numbers(&c, &list.cover.stamp, &list.cover.layers)
	}
	if list.published > 0 && at(listKey(r.view.Shard, listOwn)) {
		for codec.Numbers(&c, &list.taken); len(c.In) > 0; {
			more()
		}
	}
	n := list.taken
	if n < list.published {
		for ok := it.SeekGE(listKey(r.view.Shard, listPublished).U64(n + 1)); ok; ok = n < list.published && it.Next() {
			c.In, n = r.value(), n+1
			more()
		}
	}
	if r.fail(it.Error()); r.err == nil && (c.Failed || n != list.published || list.cover.layers > uint64(len(list.closed))) {
		return fmt.Errorf("%w: the list of layers", store.ErrCorrupt)
	}
	return r.err
}

// putOwnList replaces old with layers, on this replica alone.
func putOwnList(w *store.Writes, old *layerList, layers []Layer) {
	c := codec.Codec{Writing: true, Out: binary.AppendUvarint(nil, old.published)}
	for i := range layers {
		codeLayer(&c, &layers[i])
	}
	w.Set(listKey(w.Shard, listOwn), c.Out)
	for n := old.taken + 1; n <= old.published; n++ {
		w.Delete(listKey(w.Shard, listPublished).U64(n))
	}
}

// must is for failures that only a bug can cause.
func must(err error) {
	if err != nil {
		panic(fmt.Sprintf("layers: %v", err))
	}
}
