package layers

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/larkfeed/atmirror/internal/crashpoint"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

var (
	// The output is whole, and not all in the store yet: it must be deleted, and the merge made again.
	beforeIngest = crashpoint.New("merge-before-ingest")
	// The merged layer is in the store, and the list still names its inputs: they must go on serving reads, and a
	// later merge must delete it.
	beforeListing = crashpoint.New("merge-before-listing")
	// The new list is in a memtable: whether or not that is flushed, each row must count once.
	afterListing = crashpoint.New("merge-after-listing")
	// A shard's rows of format 1 are deleted, and their space may be free: the other shards must go on from there.
	afterUpgrade = crashpoint.New("upgrade-after-shard")
)

// A merge pauses after about a millisecond's rows.
const pauseRows = 8192

var errInputsGone = errors.New("the layers of a merge have been replaced")

// merge makes one layer of adjacent ones. Its keys get tables of their own, which no others overlap, so the store has no cause to compact them.
type merge struct {
	*Merger
	shard store.Shard
	// The passed layers, and then the output, take the place of the replaced ones. The others are the inputs.
	replaced, passed, inputs []Layer
	bottom                   bool // no layer is older
	output                   Layer

	writer *layerWriter
	// The output goes into batches, or if batch is nil into tables.
	batch   *store.Writes
	batches int // that have been committed
	paths   []string
	table   *sstable.Writer
	size    int // of table
}

func (m *merge) uses(s store.Shard) []Layer {
	if s != m.shard {
		return nil
	}
	return m.replaced
}

func (m *merge) room() int64 { return planOf(m.inputs).bytes }

func (m *merge) run(ctx context.Context, guard Guard) (err error) {
	defer func() {
		for _, path := range m.paths {
			_ = m.FS.Remove(path) // Ingest has removed it, as a rule.
		}
	}()
	put := m.putInTable
	if m.room() <= cmp.Or(m.ingestAbove, ingestedBytes) && m.inputs[0].tag != kv.TagApp {
		m.batch, put = m.shard.NewWrites(), func(k, value []byte) error { return m.putInBatch(ctx, guard, k, value) }
	}
	err = m.write(ctx, put)
	sched.Done(ctx) // The rest waits for the disk.
	err = errors.Join(err, m.closeTable())
	defer m.writing.Delete(unlisted{m.shard, m.output.layerID})
	// What looks like damage is none if the replica has been replaced meanwhile.
	failure := guard(func() error {
		if err == nil {
			err = m.install()
		}
		if m.writing.Delete(unlisted{m.shard, m.output.layerID}); err != nil && m.batches > 0 {
			_ = m.deleteStrays() // So does the next merge.
		}
		return err
	})
	if failure != nil || m.inputs[0].tag != kv.TagApp {
		return failure
	}
	err = m.oldRows.free(ctx, m.DB, m.shard, m.inputs[0].bytes)
	afterUpgrade.Hit()
	return err
}

func (m *merge) write(ctx context.Context, put func(k, value []byte) error) error {
	view := store.View{Shard: m.shard, Reader: m.DB}
	apps, err := view.Apps()
	if err != nil {
		return err
	}
	r := &AppRows{view: view}
	defer r.Close() // Its errors are in r.err, and are returned below.
	w := newLayerWriter(m.shard, m.output, put)
	if m.writer = w; m.Packing != nil && m.Packing() {
		w.page.mark = packedMark
	}
	for _, l := range m.inputs {
		if l.repo != 0 {
			w.repos.Add(l.repo)
		} else if l.inBlocks() {
			w.repos.Or(r.summary(&l).repos)
		}
	}
	purged := roaring.New() // Their marks sort first.
	app, exists := uint32(0), true
	droppable := m.droppableMinute()
	r.met = w.repos
	rows := newMergeRows(r.mergeInputs(m.inputs, mergeAhead))
	for n := 1; rows.next(); n++ {
		if n%pauseRows == 0 {
			r.release()
			if err := pause(ctx); err != nil {
				return err
			}
		}
		if (app >= 0x80 || rows.Key[0] != byte(app)) && appOf(rows.Key) != app {
			app = appOf(rows.Key)
			exists = slices.ContainsFunc(apps, func(a store.App) bool { return a.ID == app })
		}
		keep := exists && (!rows.Deleted || !m.bottom)
		switch rows.kind {
		case kindPurged:
			purged.Add(repoOf(rows.Key))
		case kindCounter:
			keep = keep && codec.Varint(rows.Value) != 0 && !lapsed(rows.Key, droppable)
		default:
			keep = keep && (purged.IsEmpty() || !purged.Contains(repoOf(rows.Key)))
		}
		if keep {
			r.fail(w.add(&rows.Row))
		}
	}
	if r.fail(rows.checkCounts()); r.err == nil {
		r.fail(w.finish())
	}
	m.output = w.Layer
	return r.err
}

// install puts the output in the inputs' place. Tables are durable at once, and batches no later than what follows them.
// The list and the deletions are one batch, which a crash may lose like any other that has not been flushed.
func (m *merge) install() error {
	view := store.View{Shard: m.shard, Reader: m.DB}
	r, err := OpenAppRows(view)
	if err != nil {
		return err
	}
	list := r.list
	if err := r.Close(); err != nil {
		return err
	}
	at := slices.IndexFunc(list.closed, m.inputs[0].is)
	if at < 0 || len(list.closed)-at < len(m.replaced) || !slices.EqualFunc(list.closed[at:][:len(m.replaced)], m.replaced, Layer.is) {
		return errInputsGone
	}
	beforeIngest.Hit()
	if m.batch != nil {
		err = m.commitBatch()
	} else if err = m.deleteStrays(); err == nil && len(m.paths) > 0 {
		err = m.DB.Ingest(context.Background(), m.paths)
	}
	if err != nil {
		return err
	}
	outputs := slices.Clip(m.passed)
	if m.output.rows > 0 {
		outputs = append(outputs, m.output)
		beforeListing.Hit()
	}
	w := m.shard.NewWrites()
	if list.cover.layers > 0 {
		putCover(w, list.cover.afterMerge(at, at+len(m.replaced), len(outputs)))
	}
	putOwnList(w, &list, slices.Replace(list.closed, at, at+len(m.replaced), outputs...))
	for _, l := range m.inputs {
		deleteLayer(w, l.layerID)
		summaries.forget(l.summary)
	}
	err = w.CommitLocally(m.DB)
	afterListing.Hit()
	return err
}

// deleteLayer starts inside the layer, before its first row, so that spanPolicy can tell it from a wider deletion.
func deleteLayer(w *store.Writes, l layerID) {
	prefix := l.prefix(nil, w.Shard).Clip()
	w.DeleteRange(prefix.Tag(0), prefix.End())
}
