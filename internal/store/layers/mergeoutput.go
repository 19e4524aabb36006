package layers

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// While the store ingests a table, no write of any shard becomes visible, and that lasts two syncs or more. So
// the many small merges go through the memtable, as other writes do. Those above ingestedBytes make tables
// of their own: compactions would write them a second time, and leave them in many small files.
const (
	ingestedBytes    = 16 << 20
	mergedTableBytes = 64 << 20
	// mergeBatchBytes are committed at once. Pebble publishes batches in order, so a large one holds up every shard's.
	mergeBatchBytes = 128 << 10
	// Every so many batches, a merge waits while more than mostUnflushed memtables do. A few more would stop all the store's writes.
	batchesPerLook, mostUnflushed = 32, 1
)

// unlisted names a layer that a merge is writing.
type unlisted struct {
	shard store.Shard
	layerID
}

func (m *merge) putInBatch(ctx context.Context, guard Guard, k, value []byte) error {
	if m.batch.Set(k, value); m.batch.Len() < mergeBatchBytes {
		return nil
	}
	for m.batches%batchesPerLook == 0 && pebbledb.FlushBacklog(pebbledb.Metrics(m.DB)) > mostUnflushed {
		if sched.Done(ctx); !syncx.Sleep(ctx, planEvery/10) {
			return ctx.Err()
		}
	}
	return guard(m.commitBatch)
}

// commitBatch needs the guard.
func (m *merge) commitBatch() error {
	if m.batches == 0 {
		if err := m.deleteStrays(); err != nil { // One may have this ID.
			return err
		}
		m.writing.Store(unlisted{m.shard, m.output.layerID}, nil)
	}
	m.batches++
	defer m.batch.Reset()
	return m.batch.CommitLocally(m.DB)
}

// deleteStrays removes the merged layers that a failure, a crash or the sender of a snapshot left out of the list. It needs the guard.
func (m *merge) deleteStrays() error {
	r, err := OpenAppRows(store.View{Shard: m.shard, Reader: m.DB})
	if err != nil {
		return err
	}
	all, strays := m.shard.Key(kv.TagMerged), m.shard.NewWrites()
	it := r.bounded(all)
	for ok := it.First(); ok; {
		l := layerID{kv.TagMerged, binary.BigEndian.Uint64(it.Key()[len(all):])}
		if _, writing := m.writing.Load(unlisted{m.shard, l}); !writing && !slices.ContainsFunc(r.list.closed, l.is) {
			deleteLayer(strays, l)
		}
		ok = it.SeekGE(l.prefix(nil, m.shard).End())
	}
	if r.fail(it.Error()); r.Close() != nil {
		return r.err
	}
	return strays.CommitLocally(m.DB)
}

func (m *merge) putInTable(k, value []byte) error {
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
