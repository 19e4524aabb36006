package spool

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/files"
)

// ErrDisk is wrapped by every error of the temporary file: our fault, not the host's.
var ErrDisk = errors.New("spool file")

const (
	writeBytes = 256 << 10
	lineBytes  = 2 << 10
	cacheLines = 2048 // 4 MB
)

// file is an append-only temporary file, unlinked so that a crash leaves nothing behind.
//
// Hosts write blocks by revision and most keys rise with time, so a walk reads near where it
// last read; a small cache saves most system calls. The file is not mapped, because mapped
// pages would count as the process's memory.
type file struct {
	f       vfs.File
	room    func(written, more int64) error
	written int64  // a multiple of writeBytes, so that a cached line never changes
	tail    []byte // follows the written bytes
	lines   [cacheLines]*[lineBytes]byte
	cached  [cacheLines]int64 // which line each holds, plus one
}

// openFiles has an element for each file. The wait for room has an end, since a
// file's holder may itself be waiting for something that the waiter has.
var openFiles = make(chan struct{}, files.Spool)

const filePatience = 20 * time.Second

func createFile(fs vfs.FS, dir string) (*file, error) {
	select {
	case openFiles <- struct{}{}:
	case <-time.After(filePatience):
		return nil, diskError(fmt.Errorf("all %d that the limit of open files allows are in use", files.Spool))
	}
	name := fs.PathJoin(cmp.Or(dir, os.TempDir()), "export-"+rand.Text())
	f, err := fs.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		<-openFiles
		return nil, diskError(err)
	}
	created := &file{f: f}
	if err := fs.Remove(name); err != nil {
		return nil, diskError(errors.Join(err, created.close()))
	}
	return created, nil
}

func (f *file) close() error {
	defer func() { <-openFiles }()
	return f.f.Close()
}

func (f *file) size() int64 { return f.written + int64(len(f.tail)) }

// flush writes out whole runs of writeBytes. After an error the tail still holds them.
func (f *file) flush() error {
	n := len(f.tail) / writeBytes * writeBytes
	if n == 0 {
		return nil
	} else if err := f.mayGrow(int64(n)); err != nil {
		return err
	}
	if _, err := f.f.WriteAt(f.tail[:n], f.written); err != nil {
		return diskError(err)
	}
	f.written += int64(n)
	f.tail = f.tail[:copy(f.tail, f.tail[n:])]
	return nil
}

// read fills dst from offset.
func (f *file) read(dst []byte, offset int64) error {
	if offset+int64(len(dst)) > f.size() {
		return diskError(errDamaged)
	}
	for len(dst) > 0 && offset < f.written {
		line := offset / lineBytes
		i := line % cacheLines
		if f.cached[i] != line+1 {
			if f.cached[i] = 0; f.lines[i] == nil {
				f.lines[i] = new([lineBytes]byte)
			}
			if _, err := f.f.ReadAt(f.lines[i][:], line*lineBytes); err != nil {
				return diskError(err)
			}
			f.cached[i] = line + 1
		}
		n := copy(dst, f.lines[i][offset%lineBytes:])
		dst, offset = dst[n:], offset+int64(n)
	}
	if len(dst) > 0 {
		copy(dst, f.tail[offset-f.written:])
	}
	return nil
}

var errDamaged = errors.New("what was read is not what was written")

func diskError(err error) error { return fmt.Errorf("%w: %w", ErrDisk, err) }
