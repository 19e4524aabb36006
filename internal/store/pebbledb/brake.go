package pebbledb

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/sched"
)

const (
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	// pebbleBufferBytes is the most that Pebble writes as it finishes a file.
	pebbleBufferBytes = 4096
)

// Brake calls a store's compactions off. Pebble waits for them as it opens and as it closes, and one can take minutes.
type Brake struct {
	on   atomic.Bool
	room *room
}

// Borrowed is about how much of the disk the open store's compactions will soon give back.
func (b *Brake) Borrowed() uint64 { return b.room.borrowed() }

// Close closes the store that has this brake, and discards what its running compactions have written.
func (b *Brake) Close(db *pebble.DB) error {
	b.on.Store(true)
	return db.Close()
}

// brakingFS fails the writes of compactions while its brake is on, or if they lack room.
// It also has them take steps. Flushes take none, since live writes wait for them.
type brakingFS struct {
	bufferedFS
	brake *Brake
	room  *room
	sched *sched.Scheduler
}

func (fs brakingFS) Unwrap() vfs.FS { return fs.bufferedFS }

func (fs brakingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category != compactionCategory && category != rewriteCategory {
		return fs.bufferedFS.Create(name, category)
	}
	for fs.room.resting() && !fs.brake.on.Load() {
		time.Sleep(100 * time.Millisecond)
	}
	if fs.brake.on.Load() {
		return nil, pebble.ErrCancelledCompaction
	}
	f, err := fs.bufferedFS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return &brakingFile{bufferedFile: f.(*bufferedFile), fs: fs, name: name, ctx: fs.sched.For(context.Background(), sched.Merge), blob: strings.HasSuffix(name, blobSuffix)}, nil
}

// brakingFile allows for two faults of Pebble 2.1. It panics if a write fails as it finishes
// a blob file, and leaves the file on the disk if an earlier one does.
type brakingFile struct {
	*bufferedFile
	fs        brakingFS
	name      string
	ctx       context.Context
	blob      bool
	unclaimed int // bytes that the room has not been told of
	err       error
}

func (f *brakingFile) Write(p []byte) (int, error) {
	_ = sched.Step(f.ctx) // That context never ends.
	switch f.unclaimed += len(p); {
	case f.err != nil || f.blob && len(p) <= pebbleBufferBytes:
	case f.fs.brake.on.Load():
		f.err = pebble.ErrCancelledCompaction
	case f.unclaimed >= claimBytes:
		for began := time.Now(); f.fs.room.awaitsDeletions(f.unclaimed) && !f.fs.brake.on.Load() && time.Since(began) < compactionLingers; {
			time.Sleep(20 * time.Millisecond)
		}
		f.err, f.unclaimed = f.fs.room.claim(f.name, f.unclaimed), 0
	}
	if f.err != nil {
		f.discard()
		return 0, f.err
	} else if len(p) > f.w.Available() {
		sched.Done(f.ctx) // It may wait for the disk.
	}
	return f.bufferedFile.Write(p)
}

// SyncTo only hurries the writing, so it is left out while the brake is on.
func (f *brakingFile) SyncTo(length int64) (fullSync bool, err error) {
	if f.fs.brake.on.Load() {
		return false, nil
	}
	return f.bufferedFile.SyncTo(length)
}

func (f *brakingFile) Close() error {
	if f.err == nil {
		_ = f.fs.room.claim(f.name, f.unclaimed) // The compaction's next file finds out.
		return f.bufferedFile.Close()
	}
	err := f.bufferedFile.Close()
	if f.blob {
		_ = f.fs.Remove(f.name) // Else the next start does.
	}
	return err
}
