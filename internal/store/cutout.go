package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"sort"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

// A repair gives a repo a new copy and deletes the old one. But a compaction reads deleted rows too, and so may a
// scan, so a table's damaged block would stop both for ever. It is cut out once it can hold no copy that is in use.

// ErrStillNeeded means that a damaged block may hold records that have not been fetched again.
var ErrStillNeeded = errors.New("the damaged block may hold a copy that is in use")

// BadBlocks is an unreadable part of a table, where that holds only repos' records.
type BadBlocks struct {
	Shard         Shard
	tag           byte
	before, after uint64 // the nearest copies that can be read without it
}

// FindBadBlocks returns those of a table, up to the first damage that lies in other rows.
func FindBadBlocks(ctx context.Context, fs vfs.FS, info pebble.DataCorruptionInfo) (all []BadBlocks) {
	if !strings.HasSuffix(info.Path, ".sst") {
		return nil
	}
	table, err := pebbledb.OpenTable(ctx, fs, info.Path)
	if err != nil {
		return nil
	}
	defer table.Close()
	it, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.DebugHandlesBlobContext)
	if err != nil {
		return nil
	}
	defer it.Close()
	last := bytes.Clone(info.Bounds.Start)
	for kv := it.First(); ctx.Err() == nil; {
		for ; kv != nil; kv = it.Next() {
			last = append(last[:0], kv.K.UserKey...)
		}
		if it.Error() == nil {
			break
		}
		b, ok := badBlocksAfter(it, last, info.Bounds.End.Key)
		if !ok {
			break
		}
		all, last = append(all, b), b.start(b.after)
		if bytes.Compare(last, info.Bounds.End.Key) > 0 {
			break
		}
		kv = it.SeekGE(last, 0)
	}
	return all
}

// badBlocksAfter measures the damage that follows a key, in a table that ends with another.
func badBlocksAfter(it sstable.Iterator, last, end []byte) (b BadBlocks, ok bool) {
	const prefix, widest = 3, 1 << 48
	if len(last) < prefix+8 {
		return b, false
	}
	b = BadBlocks{Shard: Shard(binary.BigEndian.Uint16(last)), tag: last[2], before: binary.BigEndian.Uint64(last[prefix:])}
	if b.Shard >= kv.StageSpan || b.tag != kv.TagPack && b.tag != kv.TagRow {
		return b, false
	}
	isPast := func(n int) bool {
		k := b.start(b.before + uint64(n))
		return bytes.Compare(k, end) > 0 || it.SeekGE(k, 0) != nil || it.Error() == nil
	}
	// Pebble searches a bad block for a flipped bit at each read, so the seeks that fail must be few.
	width := 1
	for ; !isPast(width); width *= 2 {
		if width == widest {
			return b, false // It reaches into other rows.
		}
	}
	width = width/2 + 1 + sort.Search(width-width/2-1, func(n int) bool { return isPast(width/2 + 1 + n) })
	b.after = b.before + uint64(width)
	if kv := it.SeekLT(b.start(b.before+1), 0); b.before > 0 && (it.Error() != nil || kv != nil && bytes.Compare(kv.K.UserKey, last) > 0) {
		b.before-- // They begin inside that copy, so its reads fail, and it must be repaired first.
		return b, true
	}
	// A copy with no key in this table may lie beside the blocks. No read of it fails, so no repair would replace it.
	for b.before+1 < b.after && it.SeekLT(b.start(b.before+2), 0) != nil {
		b.before++
	}
	return b, true
}

func (b BadBlocks) start(copyID uint64) []byte { return b.Shard.Key(b.tag).U64(copyID) }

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
