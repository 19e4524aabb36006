package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// openTable reads a table's metadata, past every cache of the store.
func openTable(ctx context.Context, fsys vfs.FS, path string) (*sstable.Reader, error) {
	f, err := fsys.Open(path)
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(f)
	if err != nil {
		f.Close()
		return nil, err
	}
	table, err := sstable.NewReader(ctx, readable, sstable.ReaderOptions{Merger: sumMerger})
	if err != nil {
		readable.Close()
	}
	return table, err
}

// CheckTables opens a shard's tables afresh, in the store's directory. The store keeps
// their metadata while they are open, so it may meet damage there only at its next start.
func (s Shard) CheckTables(ctx context.Context, db *pebble.DB, fsys vfs.FS, dir string) error {
	for _, tag := range spanStarts {
		prefix := s.key(tag)[:2]
		levels, err := db.SSTables(pebble.WithKeyRangeFilter(prefix, prefix.end()))
		if err != nil {
			return err
		}
		for _, info := range slices.Concat(levels...) {
			path := fsys.PathJoin(dir, info.BackingSSTNum.String()+".sst")
			switch table, err := openTable(ctx, fsys, path); {
			case err == nil:
				table.Close()
			case pebble.IsCorruptionError(err) || errors.Is(err, syscall.EIO):
				return fmt.Errorf("%w: %s: %s", errBadFile, path, err.Error())
			case !errors.Is(err, fs.ErrNotExist): // Else a compaction has replaced it.
				return err
			}
		}
	}
	return nil
}
