package pebbledb

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/store/bulk"
)

const blobSuffix = ".blob"

var errBadFile = bulk.ErrDamaged

// IsBadFile reports whether err is a failed checksum, a bad sector or a lost file. Only that is known to be
// this node's own: what the log delivered is the same on every replica.
func IsBadFile(err error) bool {
	return err != nil && (pebble.IsCorruptionError(err) || errors.Is(err, errBadFile))
}

// blobCheckingFS finds a blob file that is missing or damaged before Pebble does. Pebble 2.1 panics
// if it meets that as it opens or rewrites the file, and otherwise tells only the reader.
// It also takes a bad sector for damage, in a table too.
type blobCheckingFS struct {
	vfs.FS
	report    func(pebble.DataCorruptionInfo)
	lost      []string  // the names of the blob files that were missing at the start
	openBlobs *sync.Map // *checkedFile -> its path
}

func (c blobCheckingFS) Unwrap() vfs.FS { return c.FS }

// List includes the lost files, since Pebble opens only those that it has seen here.
func (c blobCheckingFS) List(dir string) ([]string, error) {
	names, err := c.FS.List(dir)
	return append(names, c.lost...), err
}

func (c blobCheckingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := c.FS.Open(name, opts...)
	if !isDataFile(name) {
		return f, err
	}
	damaged := func(err error) error { return c.damaged(name, err) }
	if errors.Is(err, syscall.EIO) {
		return nil, damaged(err)
	} else if err == nil {
		f = &checkedFile{File: f, damaged: damaged, openBlobs: c.openBlobs}
	}
	if !strings.HasSuffix(name, blobSuffix) {
		return f, err
	} else if err == nil {
		var r *blob.FileReader
		if r, err = newBlobReader(f); err == nil {
			f.(*checkedFile).footer = int64(r.IndexHandle().Offset + r.IndexHandle().Length + block.TrailerLen)
			c.openBlobs.Store(f, name)
			return f, nil
		}
		f.Close()
	}
	if errors.Is(err, fs.ErrNotExist) || pebble.IsCorruptionError(err) {
		err = damaged(err)
	}
	return nil, err
}

func (c blobCheckingFS) damaged(name string, err error) error {
	c.report(pebble.DataCorruptionInfo{Path: name, Details: err})
	return fmt.Errorf("%w: %s", errBadFile, err.Error()) // Pebble must not recognise the cause.
}

func (c blobCheckingFS) checkFooter(path string) error {
	f, err := c.FS.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = newBlobReader(f)
	return err
}

// newBlobReader checks the footer. Closing the reader would close f.
func newBlobReader(f vfs.File) (*blob.FileReader, error) {
	readable, err := sstable.NewSimpleReadable(f)
	if err != nil {
		return nil, err
	}
	return blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
}

// checkedFile reports the reads that fail. One before a blob file's footer is of one block, which ends in its checksum.
type checkedFile struct {
	vfs.File
	footer    int64 // 0 in a table
	damaged   func(error) error
	openBlobs *sync.Map
}

func (f *checkedFile) Close() error {
	f.openBlobs.Delete(f)
	return f.File.Close()
}

func (f *checkedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if errors.Is(err, syscall.EIO) {
		return 0, f.damaged(err)
	} else if sum := n - crc32.Size; err == nil && sum > 0 && offset+int64(n) <= f.footer && !sumsTo(p[:sum], p[sum:]) {
		return 0, f.damaged(fmt.Errorf("the block at offset %d fails its checksum", offset))
	}
	return n, err
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// sumsTo reports whether sum begins with the checksum that Pebble's files give to data.
func sumsTo(data, sum []byte) bool {
	c := crc32.Checksum(data, castagnoli)
	return (c>>15|c<<17)+0xa282ead8 == binary.LittleEndian.Uint32(sum)
}
