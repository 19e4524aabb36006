package pebbledb

import (
	"errors"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/store/bulk"
)

const flushCategory vfs.DiskWriteCategory = "pebble-memtable-flush"

// bulkFS ties a store's bulk files to it: they are synced before each flush, and closed as the store gives up its lock.
type bulkFS struct {
	vfs.FS
	files atomic.Pointer[bulk.Files] // nil until the store is open
}

func (b *bulkFS) Unwrap() vfs.FS { return b.FS }

// open closes db if it fails.
func (b *bulkFS) open(db *pebble.DB, o bulk.Options) error {
	files, err := bulk.Open(db, o)
	if err != nil {
		return errors.Join(err, db.Close())
	}
	b.files.Store(files)
	return nil
}

// Create relies on a flush's memtables being closed by now, so their values have been appended.
func (b *bulkFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == flushCategory {
		if err := b.files.Load().SyncAll(); err != nil {
			panic(err) // No flush can follow, and Pebble would try for ever. The Raft log has what the store lacks.
		}
	}
	return b.FS.Create(name, category)
}

func (b *bulkFS) Lock(name string) (io.Closer, error) {
	lock, err := b.FS.Lock(name)
	if err != nil {
		return nil, err
	}
	return bulkLock{lock, b}, nil
}

type bulkLock struct {
	lock io.Closer
	fs   *bulkFS
}

func (l bulkLock) Close() (err error) {
	if files := l.fs.files.Swap(nil); files != nil {
		err = files.Close()
	}
	return errors.Join(err, l.lock.Close())
}

// writeBackInTurns keeps a sync from putting much in front of the log's. Repairs and flushes may wait for it,
// and what loads bring is bounded by the log's window.
func writeBackInTurns(s *sched.Scheduler) func(f vfs.File, from, to int64) error {
	return func(f vfs.File, from, to int64) (err error) {
		for fd := f.Fd(); canWriteBack && fd != vfs.InvalidFd && from < to && err == nil; from += sched.PieceBytes {
			bytes := min(to-from, sched.PieceBytes)
			err = s.WriteBack(sched.Repair, bytes, func() error { return writeBack(fd, from, bytes) })
		}
		return err
	}
}
