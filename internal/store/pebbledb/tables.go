package pebbledb

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// writeBackBytes is how much of a new file goes to the disk at once. The writer waits for each part before
// the next, so less would leave a fast disk idle. More would stand longer in front of the log's syncs on a slow one.
const writeBackBytes = 2 << 20

// CreateTable begins a table for db to ingest.
func CreateTable(db *pebble.DB, fsys vfs.FS, path string, compression *sstable.CompressionProfile) (*sstable.Writer, error) {
	f, err := bufferedFS{fsys}.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	f = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: writeBackBytes})
	return sstable.NewWriter(objstorageprovider.NewFileWritable(f), sstable.WriterOptions{
		TableFormat: db.TableFormat(), MergerName: SumMerger.Name, BlockSize: 8 << 10, Compression: compression,
	}), nil
}

// OpenTable reads a table's metadata, past every cache of the store.
func OpenTable(ctx context.Context, fsys vfs.FS, path string) (*sstable.Reader, error) {
	f, err := fsys.Open(path)
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(f)
	if err != nil {
		f.Close()
		return nil, err
	}
	table, err := sstable.NewReader(ctx, readable, sstable.ReaderOptions{Merger: SumMerger})
	if err != nil {
		readable.Close()
	}
	return table, err
}

// CheckFiles opens a shard's files afresh. The store keeps them open, with their metadata,
// so it may find only at its next start that one is damaged there, or is gone.
func (c *Cache) CheckFiles(ctx context.Context, db *pebble.DB, shard uint16) error {
	bulk.Of(db).Reopen(shard)
	return c.reopen(ctx, db, func(db *pebble.DB) ([]pebble.SSTableInfo, error) { return shardTables(db, shard) })
}

func (c *Cache) reopen(ctx context.Context, db *pebble.DB, list func(*pebble.DB) ([]pebble.SSTableInfo, error)) error {
	tables, err := list(db)
	if err != nil {
		return err
	}
	for _, info := range tables {
		path := c.files.PathJoin(c.dir, info.BackingSSTNum.String()+".sst")
		table, err := OpenTable(ctx, c.files.FS, path)
		if err == nil {
			table.Close()
			continue
		}
		// A compaction may have replaced it.
		if now, unknown := list(db); unknown != nil || slices.ContainsFunc(now, func(t pebble.SSTableInfo) bool { return t.BackingSSTNum == info.BackingSSTNum }) {
			return reopenFailure(path, err)
		}
	}
	for f, path := range c.files.openBlobs.Range { // The others are checked as they are opened.
		err := c.files.checkFooter(path.(string))
		if _, open := c.files.openBlobs.Load(f); err != nil && open && mayNeedBlob(db, tables, c.files.PathBase(path.(string))) {
			return reopenFailure(path.(string), err)
		}
	}
	return nil
}

func shardTables(db *pebble.DB, shard uint16) (all []pebble.SSTableInfo, _ error) {
	for _, tag := range kv.SpanStarts {
		prefix := kv.AppendPrefix(nil, shard, tag)[:2]
		levels, err := db.SSTables(pebble.WithKeyRangeFilter(prefix, prefix.End()))
		if err != nil {
			return nil, err
		}
		all = append(all, slices.Concat(levels...)...)
	}
	return all, nil
}

// mayNeedBlob reports whether some tables may have values in a blob file. Tables know
// one that has been rewritten only by its first number, so that may be anybody's.
func mayNeedBlob(db *pebble.DB, tables []pebble.SSTableInfo, name string) bool {
	names := func(table pebble.SSTableInfo) bool {
		for _, id := range table.GetBlobReferenceFiles() {
			if fmt.Sprintf("%06d%s", uint64(id), blobSuffix) == name {
				return true
			}
		}
		return false
	}
	all, _ := db.SSTables() // If that fails, none names it.
	return slices.ContainsFunc(tables, names) || !slices.ContainsFunc(slices.Concat(all...), names)
}

func reopenFailure(path string, err error) error {
	if pebble.IsCorruptionError(err) || errors.Is(err, syscall.EIO) || errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s: %s", errBadFile, path, err.Error())
	}
	return err
}
