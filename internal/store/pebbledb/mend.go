package pebbledb

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// No scan reads a table's filter, which is for lookups, or its index of blob files, which is for rewriting those.
// Both are derived from the rows. So a compaction, which reads neither, makes them anew and loses nothing.

// MendTables checks the derived blocks of a shard's tables, has each table with a damaged one written anew, and returns
// their paths. It calls pause after each table, and stops if that fails. The shard's rows must be readable.
func (c *Cache) MendTables(ctx context.Context, db *pebble.DB, shard uint16, pause func() error) (mended []string, err error) {
	tables, err := shardTables(db, shard)
	if err != nil {
		return nil, err
	}
	for _, table := range tables {
		path := c.files.PathJoin(c.dir, table.BackingSSTNum.String()+".sst")
		sound, failure := derivedBlocksAreSound(ctx, c.files.FS, path)
		if err := pause(); err != nil {
			return mended, err
		} else if sound {
			continue
		}
		parts, err := partsOf(db, table)
		switch {
		case err != nil:
			return mended, err
		case len(parts) == 0: // A compaction has replaced it.
			continue
		case failure != nil:
			return mended, reopenFailure(path, failure)
		}
		for _, part := range parts {
			first, last := part.Smallest.UserKey, part.Largest.UserKey
			if err = touch(db, first, last); err == nil {
				err = db.Compact(ctx, first, justAfter(last), false)
			}
			if err != nil {
				return mended, fmt.Errorf("write %s anew: %w", path, err)
			}
		}
		mended = append(mended, path)
	}
	return mended, nil
}

// partsOf returns what is left of a table. There are several parts once keys have been cut out of it.
func partsOf(db *pebble.DB, table pebble.SSTableInfo) ([]pebble.SSTableInfo, error) {
	levels, err := db.SSTables(pebble.WithKeyRangeFilter(table.Smallest.UserKey, justAfter(table.Largest.UserKey)))
	return slices.DeleteFunc(slices.Concat(levels...), func(t pebble.SSTableInfo) bool { return t.BackingSSTNum != table.BackingSSTNum }), err
}

// derivedBlocksAreSound fails if it cannot find them.
func derivedBlocksAreSound(ctx context.Context, fsys vfs.FS, path string) (bool, error) {
	table, err := OpenTable(ctx, fsys, path)
	if err != nil {
		return false, err
	}
	defer table.Close()
	layout, err := table.Layout()
	if err != nil {
		return false, err
	}
	blocks := []block.Handle{layout.BlobReferenceIndex}
	for _, filter := range layout.Filter {
		blocks = append(blocks, filter.Handle)
	}
	for _, b := range blocks {
		if b.Length == 0 {
			continue
		}
		data := make([]byte, b.Length+block.TrailerLen)
		err := table.BlockReader().Readable().ReadAt(ctx, data, int64(b.Offset))
		if errors.Is(err, syscall.EIO) {
			return false, nil
		} else if sum := len(data) - crc32.Size; err != nil || !sumsTo(data[:sum], data[sum:]) {
			return false, err
		}
	}
	return true, nil
}
