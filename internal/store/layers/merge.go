package layers

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/larkfeed/atmirror/internal/crashpoint"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

var (
	// The tables are whole, and not in the store yet: they must be deleted, and the merge made again.
	beforeIngest = crashpoint.New("merge-before-ingest")
	// The merged layer is on the disk, and the list still names its inputs: they must go on serving reads, and a
	// later merge must delete it.
	beforeListing = crashpoint.New("merge-before-listing")
	// The new list is in a memtable: whether or not that is flushed, each row must count once.
	afterListing = crashpoint.New("merge-after-listing")
	// A shard's rows of format 1 are deleted, and their space may be free: the other shards must go on from there.
	afterUpgrade = crashpoint.New("upgrade-after-shard")
)

const (
	mergedTableBytes = 64 << 20
	// A merge pauses after about a millisecond's rows.
	pauseRows = 8192
)

var errInputsGone = errors.New("the layers of a merge have been replaced")

// merge makes one layer of adjacent ones. It writes tables that the store takes as they are. No other keys
// fall between theirs, so they go to its last level and are never compacted.
type merge struct {
	*Merger
	shard store.Shard
	// The passed layers, and then the output, take the place of the replaced ones. The others are the inputs.
	replaced, passed, inputs []Layer
	bottom                   bool // no layer is older
	output                   Layer

	writer *layerWriter
	paths  []string
	table  *sstable.Writer
	size   int // of table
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
	err = errors.Join(m.write(ctx), m.closeTable())
	// What looks like damage is none if the replica has been replaced meanwhile.
	failure := guard(func() error {
		if err != nil {
			return err
		}
		return m.install()
	})
	if failure != nil || m.inputs[0].tag != kv.TagApp {
		return failure
	}
	err = m.oldRows.free(ctx, m.DB, m.shard, m.inputs[0].bytes)
	afterUpgrade.Hit()
	return err
}

func (m *merge) write(ctx context.Context) error {
	view := store.View{Shard: m.shard, Reader: m.DB}
	apps, err := view.Apps()
	if err != nil {
		return err
	}
	r := &AppRows{view: view}
	defer r.Close() // Its errors are in r.err, and are returned below.
	w := newLayerWriter(m.shard, m.output, m.put)
	m.writer = w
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
			if err := m.pause(ctx); err != nil {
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

func (m *merge) put(k, value []byte) error {
	if m.size >= mergedTableBytes {
		if err := m.closeTable(); err != nil {
			return err
		}
	}
	if m.table == nil {
		path := m.FS.PathJoin(m.Dir, fmt.Sprintf("%d-%d.sst", m.output.id, len(m.paths)))
		table, err := pebbledb.CreateTable(m.DB, m.FS, path, compression(m.writer.rows, m.writer.bytes))
		if err != nil {
			return err
		}
		m.table, m.paths = table, append(m.paths, path)
	}
	m.size += len(k) + len(value)
	return m.table.Set(k, value)
}

// compression is worth trying only on long rows. Blocks of short ones have nothing left to remove.
func compression(rows, bytes int64) *sstable.CompressionProfile {
	if bytes > 32*rows {
		return sstable.FastestCompression
	}
	return sstable.NoCompression
}

func (m *merge) closeTable() error {
	table := m.table
	if m.table, m.size = nil, 0; table == nil {
		return nil
	}
	return table.Close()
}

// install puts the output in the inputs' place. The tables are durable at once. The list and the deletions
// are one batch, which a crash may lose like any other that has not been flushed.
func (m *merge) install() error {
	view := store.View{Shard: m.shard, Reader: m.DB}
	r, err := OpenAppRows(view)
	if err != nil {
		return err
	}
	list, strays := r.list, m.shard.NewWrites()
	r.deleteUnlisted(strays)
	if err := r.Close(); err != nil {
		return err
	}
	at := slices.IndexFunc(list.closed, m.inputs[0].is)
	if at < 0 || len(list.closed)-at < len(m.replaced) || !slices.EqualFunc(list.closed[at:][:len(m.replaced)], m.replaced, Layer.is) {
		return errInputsGone
	}
	if err := strays.CommitLocally(m.DB); err != nil {
		return err
	}
	outputs := slices.Clip(m.passed)
	if len(m.paths) > 0 {
		beforeIngest.Hit()
		if err := m.DB.Ingest(context.Background(), m.paths); err != nil {
			return err
		}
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

// deleteUnlisted removes the merged layers that a crash, here or on the sender of a snapshot, left out of the list.
func (r *AppRows) deleteUnlisted(w *store.Writes) {
	all := r.view.Shard.Key(kv.TagMerged)
	it := r.bounded(all)
	for ok := it.First(); ok; {
		l := layerID{kv.TagMerged, binary.BigEndian.Uint64(it.Key()[len(all):])}
		if !slices.ContainsFunc(r.list.closed, l.is) {
			deleteLayer(w, l)
		}
		ok = it.SeekGE(l.prefix(nil, r.view.Shard).End())
	}
	r.fail(it.Error())
}
