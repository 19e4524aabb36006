package pebbledb

import (
	"bufio"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// bufferedFS gathers the writes to tables and blob files. Pebble's own buffer
// is smaller than a block, which makes one system call of each.
type bufferedFS struct{ vfs.FS }

var fileBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 256<<10) }}

func (fs bufferedFS) Unwrap() vfs.FS { return fs.FS }

func (fs bufferedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil || !isDataFile(name) {
		return f, err
	}
	w := fileBuffers.Get().(*bufio.Writer)
	w.Reset(f)
	return &bufferedFile{f, w}, nil
}

// bufferedFile is written once from start to end, and read through another handle.
type bufferedFile struct {
	vfs.File
	w *bufio.Writer
}

func (f *bufferedFile) Write(p []byte) (int, error) { return f.w.Write(p) }
func (f *bufferedFile) Sync() error                 { return errors.Join(f.w.Flush(), f.File.Sync()) }
func (f *bufferedFile) SyncData() error             { return errors.Join(f.w.Flush(), f.File.SyncData()) }

func (f *bufferedFile) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.w.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

// discard drops what has not been written yet.
func (f *bufferedFile) discard() {
	if f.w != nil {
		f.w.Reset(f.File)
	}
}

func (f *bufferedFile) Close() error {
	var err error
	if f.w != nil {
		err = f.w.Flush()
		fileBuffers.Put(f.w)
		f.w = nil
	}
	return errors.Join(err, f.File.Close())
}
