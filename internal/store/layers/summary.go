package layers

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// filteredKeys is the most counters and private keys that a layer's filter holds. A filter pays only while it
// stays in memory. Small layers are many, and larger ones few enough to search.
const filteredKeys = 1 << 18

const keyFilter = bloom.FilterPolicy(10)

// summary lets a read pass over a layer in blocks. It is stored as the filter after its length, then the repos, then any tails.
type summary struct {
	filter []byte // empty if the layer has too many keys
	repos  *roaring.Bitmap
	tails  []byte
}

func (s *summary) mayHave(k []byte) bool {
	return len(s.filter) == 0 || keyFilter.MayContain(pebble.TableFilter, s.filter, k)
}

// layerWriter turns rows in key order into blocks and a summary. It passes each to put, with its key in the store.
type layerWriter struct {
	Layer
	put   func(k, value []byte) error
	repos *roaring.Bitmap // the caller adds to it

	page   pageWriter
	label  kv.Key
	filter pebble.FilterWriter
	keys   int
	// start is that of the last key. As a rule it is the app and the kind.
	start   [2]byte
	isIndex bool
}

func newLayerWriter(s store.Shard, l Layer, put func(k, value []byte) error) *layerWriter {
	return &layerWriter{Layer: l, put: put, repos: roaring.New(), label: l.prefix(nil, s), filter: keyFilter.NewWriter(pebble.TableFilter)}
}

func (w *layerWriter) add(r *kv.Row) error {
	if len(r.Key) < 2 || [2]byte(r.Key) != w.start || r.Key[0] >= 0x80 {
		copy(w.start[:], r.Key)
		w.isIndex, w.apps = appKind(r.Key) == kindIndex, w.apps|appBit(appOf(r.Key))
	}
	if !w.isIndex {
		if w.keys++; w.keys <= filteredKeys {
			w.filter.AddKey(r.Key)
		}
	}
	w.rows++
	if w.page.add(r, w.isIndex); len(w.page.out) < pageBytes {
		return nil
	}
	return w.closePage()
}

func (w *layerWriter) closePage() error {
	if len(w.page.out) == 0 {
		return nil
	}
	defer w.page.reset()
	w.page.finish()
	return w.write(partBlock, w.page.last, w.page.out)
}

func (w *layerWriter) write(part byte, rest, value []byte) error {
	k := append(w.label.Tag(part), rest...)
	w.label, w.bytes = k[:len(w.label)], w.bytes+int64(len(rest)+len(value))
	return w.put(k, value)
}

// finish writes nothing for a layer without rows.
func (w *layerWriter) finish() error {
	if err := w.closePage(); err != nil || w.rows == 0 {
		return err
	}
	var filter []byte
	if w.keys <= filteredKeys {
		filter = w.filter.Finish(nil)
	}
	w.repos.RunOptimize()
	repos, err := w.repos.ToBytes()
	if err != nil {
		return err
	}
	value := append(append(binary.AppendUvarint(nil, uint64(len(filter))), filter...), repos...)
	if t := w.page.tails; t != nil {
		value, w.bytes = append(value, t.list...), w.bytes+tailSaves*t.uses
	}
	w.summary = xxhash.Sum64(value)
	return w.write(partSummary, nil, value)
}

// summaries holds the summaries that reads have used, by checksum, for all the process's stores.
var summaries = newSummaryCache(memory.Share(256<<20, 32))

type summaryCache struct {
	mu   sync.Mutex
	lru  *simplelru.LRU[uint64, *summary]
	room int64
}

func newSummaryCache(bytes int64) *summaryCache {
	c := &summaryCache{room: bytes}
	c.lru, _ = simplelru.NewLRU(math.MaxInt, func(_ uint64, s *summary) { c.room += s.size() }) // It refuses only a size below 1.
	return c
}

func (s *summary) size() int64 {
	return 256 + int64(len(s.filter)+len(s.tails)) + int64(s.repos.GetSizeInBytes())
}

func (c *summaryCache) get(sum uint64) (*summary, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lru.Get(sum)
}

func (c *summaryCache) add(sum uint64, s *summary) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lru.Remove(sum)
	c.lru.Add(sum, s)
	for c.room -= s.size(); c.room < 0; {
		c.lru.RemoveOldest()
	}
}

func (c *summaryCache) forget(sum uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lru.Remove(sum)
}

// summary returns that of a layer in blocks. A failure is left in r.
func (r *AppRows) summary(l *Layer) *summary {
	if l.loaded == nil {
		l.loaded = r.loadSummary(l)
	}
	return l.loaded
}

func (r *AppRows) loadSummary(l *Layer) *summary {
	s, ok := summaries.get(l.summary)
	if !ok {
		if s = r.readSummary(l); r.err == nil {
			summaries.add(l.summary, s)
		}
	}
	return s
}

func (r *AppRows) readSummary(l *Layer) *summary {
	s, c := &summary{repos: roaring.New()}, codec.Codec{In: r.storedSummary(l)}
	if r.err == nil {
		s.filter = append(s.filter, c.ReadBytes()...)
		n, err := s.repos.ReadFrom(bytes.NewReader(c.In))
		r.fail(err)
		s.tails = append(s.tails, c.In[n:]...)
	}
	return s
}

// storedSummary is valid until r's next read.
func (r *AppRows) storedSummary(l *Layer) (value []byte) {
	it := r.bounded(l.prefix(nil, r.view.Shard).Tag(partSummary))
	if it.First() {
		value = r.value()
	}
	if r.fail(it.Error()); r.err == nil && xxhash.Sum64(value) != l.summary {
		r.fail(fmt.Errorf("%w: the summary of a layer", store.ErrCorrupt))
	}
	return value
}
