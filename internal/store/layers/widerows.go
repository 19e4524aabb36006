package layers

import (
	"encoding/binary"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

const (
	// A batch has up to wideBatchBytes, and those of all shards up to allBatchBytes.
	wideBatchBytes, allBatchBytes = 256 << 10, 16 << 20
	// A batch has left the cache by the time that it is read, so that fetches warmBytes at once.
	warmBytes = 2 << 10
	// In a batch, a word before each row has its kind, the length of its key, and its storedLength. Eight zeros follow the key.
	kindShift, keyLengthShift = 56, 32
)

// wideRows reads one shard's layers as one, with the keys that the index has. It works in batches, since the state of
// all a taking's layers does not fit a core's cache: in one tournament, each row would wait for memory several times.
type wideRows struct {
	narrow *mergeRows
	shard  store.Shard
	apps   []store.App
	purged *roaring64.Bitmap // takes the marks, which sort first

	app        uint32
	tag        appTag // app's
	batch      kv.Key
	batchBytes int
	at         int
	warm       int // so much of it has been fetched for reading
}

// newWideRows reads one of so many shares. A failure is left in r.
func newWideRows(r *AppRows, layers []Layer, shares int, purged *roaring64.Bitmap) *wideRows {
	apps, err := r.view.Apps() // An app in a layer was added before, so it is here unless it has been dropped.
	r.fail(err)
	w := &wideRows{narrow: newMergeRows(r.mergeInputs(layers, takingAhead)), shard: r.view.Shard, apps: apps, purged: purged}
	w.batchBytes = int(min(wideBatchBytes, int64(allBatchBytes/shares), 1+planOf(layers).bytes))
	w.batch = make(kv.Key, 0, w.batchBytes+2*usualKeyBytes)
	return w
}

// next shows a row in r, which is valid until the call after the batch is spent.
func (w *wideRows) next(r *blockReader) bool {
	if w.spent() {
		if w.fill(); w.spent() {
			return false
		}
	}
	rest := w.batch[w.at:]
	if w.at+usualKeyBytes > w.warm {
		w.warm = w.at + warmBytes
		w.narrow.warm(rest[:min(len(rest), warmBytes)])
	}
	head := binary.LittleEndian.Uint64(rest)
	keyEnd, stored := 8+int(head>>keyLengthShift&(1<<(kindShift-keyLengthShift)-1)), int(uint32(head))
	end := keyEnd + 8 + max(stored, 1) - 1
	r.Key, r.Value, r.Deleted, r.kind = rest[8:keyEnd], rest[keyEnd+8:end], stored == 0, byte(head>>kindShift)
	w.at += end
	return true
}

func (w *wideRows) spent() bool { return w.at == len(w.batch) }

func (w *wideRows) fill() {
	batch, row := w.batch[:0], w.narrow
	for len(batch) < w.batchBytes && row.next() {
		switch row.kind {
		case kindPurged:
			w.purged.Add(uint64(repoOf(row.Key))<<16 | uint64(w.shard))
		case kindCounter, kindIndex:
			if app := appOf(row.Key); app != w.app || len(batch) == 0 {
				w.app, w.tag = app, tagOf(w.apps, app)
			}
			at := len(batch)
			batch = widen(batch.U64(0), row.Key, w.tag, w.shard)
			binary.LittleEndian.PutUint64(batch[at:], uint64(row.kind)<<kindShift|uint64(len(batch)-at-8)<<keyLengthShift|uint64(storedLength(&row.Row)))
			if batch = batch.U64(0); len(row.Value) > 0 && !row.Deleted {
				batch = append(batch, row.Value...)
			}
		}
	}
	w.batch, w.at, w.warm = batch, 0, 0
}
