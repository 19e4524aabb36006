package pebbledb

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// See [Eraser.mostGarbage].
	usualGarbage, tightGarbage = 0.2, 0.05
	// rewriteRest is how long no file is rewritten after a failure. Pebble would try the same one again at once.
	rewriteRest = time.Minute

	rewriteCategory vfs.DiskWriteCategory = "pebble-blob-file-rewrite"
)

// rewriteGuardingFS reads a blob file through before Pebble rewrites it, which it does to one at a time. Pebble 2.1
// panics if a read fails in the course of that, but gives up cleanly if it cannot create the new file.
type rewriteGuardingFS struct {
	vfs.FS
	input  atomic.Value // the file's name
	failed atomic.Int64 // when a rewrite last did, in Unix nanoseconds
}

func (g *rewriteGuardingFS) Unwrap() vfs.FS { return g.FS }

func (g *rewriteGuardingFS) begin(info pebble.BlobFileRewriteInfo) {
	g.input.Store(info.Input.DiskFileNum.String() + blobSuffix)
}

func (g *rewriteGuardingFS) end(info pebble.BlobFileRewriteInfo) {
	if info.Err != nil && !errors.Is(info.Err, pebble.ErrCancelledCompaction) {
		g.failed.Store(time.Now().UnixNano())
	}
}

// garbageRatio is Pebble's TargetGarbageRatio for now.
func (g *rewriteGuardingFS) garbageRatio(wanted float64) float64 {
	if time.Since(time.Unix(0, g.failed.Load())).Abs() < rewriteRest {
		return 1
	}
	return wanted
}

func (g *rewriteGuardingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == rewriteCategory {
		if err := g.readThrough(g.PathJoin(g.PathDir(path), g.input.Load().(string))); err != nil {
			return nil, err
		}
	}
	return g.FS.Create(path, category)
}

func (g *rewriteGuardingFS) readThrough(path string) error {
	f, err := g.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	r, err := newBlobReader(f)
	if err != nil {
		return err
	}
	index, err := r.ReadIndexBlock(context.Background(), block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	// After a header of its own, the index has the blocks' offsets and the last one's end as its second column.
	var columns colblk.BlockDecoder
	columns.Init(index.BlockData(), 4)
	offsets := colblk.DecodeColumn(&columns, 1, columns.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	var buf []byte
	for i := 0; i < columns.Rows() && err == nil; i++ {
		buf = append(buf[:0], make([]byte, offsets.At(i+1)-offsets.At(i))...)
		_, err = f.ReadAt(buf, int64(offsets.At(i)))
	}
	return err
}
