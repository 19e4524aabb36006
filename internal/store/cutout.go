package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/actor"
)

// A repair gives a repo a new copy and deletes the old one. But a compaction reads deleted rows too, and so may a
// scan, so a table's damaged block would stop both for ever. It is cut out once it can hold no copy that is in use.

// ErrStillNeeded means that a damaged block may hold records that have not been fetched again.
var ErrStillNeeded = errors.New("the damaged block may hold a copy that is in use")

// BadBlocks is the unreadable part of a table, where that holds only repos' records.
type BadBlocks struct {
	Shard         Shard
	tag           byte
	before, after uint64 // the nearest copies that it may not, or not wholly, cover
}

// FindBadBlocks reads a damaged table from both ends, and reports whether there is such a part.
func FindBadBlocks(ctx context.Context, fs vfs.FS, info pebble.DataCorruptionInfo) (b BadBlocks, found bool) {
	if !strings.HasSuffix(info.Path, ".sst") {
		return b, false
	}
	f, err := fs.Open(info.Path)
	if err != nil {
		return b, false
	}
	readable, err := sstable.NewSimpleReadable(f)
	if err != nil {
		f.Close()
		return b, false
	}
	table, err := sstable.NewReader(ctx, readable, sstable.ReaderOptions{Merger: sumMerger})
	if err != nil {
		readable.Close()
		return b, false
	}
	defer table.Close()
	it, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.DebugHandlesBlobContext)
	if err != nil {
		return b, false
	}
	defer it.Close()
	lo, hi := bytes.Clone(info.Bounds.Start), bytes.Clone(info.Bounds.End.Key)
	for kv := it.First(); kv != nil; kv = it.Next() {
		lo = append(lo[:0], kv.K.UserKey...)
	}
	for kv := it.Last(); kv != nil; kv = it.Prev() {
		hi = append(hi[:0], kv.K.UserKey...)
	}
	const prefix = 3
	if it.Error() == nil || min(len(lo), len(hi)) < prefix+8 || !bytes.Equal(lo[:prefix], hi[:prefix]) {
		return b, false
	}
	b = BadBlocks{Shard(binary.BigEndian.Uint16(lo)), lo[2], binary.BigEndian.Uint64(lo[prefix:]), binary.BigEndian.Uint64(hi[prefix:])}
	if b.Shard >= stageSpan || b.tag != tagPack && b.tag != tagRow {
		return b, false
	}
	// A copy with no key in this table may lie beside the blocks. No read of it fails, so no repair would replace it.
	for b.before+1 < b.after && it.SeekGE(b.start(b.after-1), 0) != nil {
		b.after--
	}
	for b.before+1 < b.after && it.SeekLT(b.start(b.before+2), 0) != nil {
		b.before++
	}
	return b, true
}

func (b BadBlocks) start(copyID uint64) []byte { return b.Shard.key(b.tag).u64(copyID) }

// Unused returns the keys around the blocks that belong to no copy in use, or ErrStillNeeded.
func (b BadBlocks) Unused(r pebble.Reader) (pebble.KeyRange, error) {
	v := View{Shard: b.Shard, Reader: r}
	from, to, needed := b.before, min(b.after, math.MaxUint64-1)+1, false
	inUse := func(id uint64) {
		switch {
		case id == b.before:
			from = id + 1
		case id == b.after:
			to = id
		case b.before < id && id < b.after:
			needed = true
		}
	}
	intents, err := v.Intents()
	for _, id := range intents {
		inUse(id)
	}
	err = errors.Join(err, v.States("", func(_ string, s *actor.State) bool {
		inUse(s.Copy)
		return !needed
	}))
	if err == nil && (needed || from >= to) {
		err = ErrStillNeeded
	}
	return pebble.KeyRange{Start: b.start(from), End: b.start(to)}, err
}
