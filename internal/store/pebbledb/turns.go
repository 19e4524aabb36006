package pebbledb

import (
	"cmp"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/sched"
)

// TakingTurns returns a file system whose tables and blob files go to the disk in turns, so that they do not stall
// the log's syncs.
func TakingTurns(fs vfs.FS, s *sched.Scheduler) vfs.FS { return turnsFS{fs, s} }

type turnsFS struct {
	vfs.FS
	sched *sched.Scheduler
}

func (fs turnsFS) Unwrap() vfs.FS { return fs.FS }

func (fs turnsFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil || !isDataFile(name) || f.Fd() == vfs.InvalidFd {
		return f, err
	}
	return &turnsFile{File: f, sched: fs.sched}, nil
}

// turnsFile fills one piece while the last is on its way.
type turnsFile struct {
	vfs.File
	sched         *sched.Scheduler
	written, sent int64
	sending       sync.WaitGroup
	err           error // of sending
}

func (f *turnsFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	for f.written += int64(n); err == nil && canWriteBack && f.written-f.sent >= sched.PieceBytes; f.sent += sched.PieceBytes {
		if err = f.wait(); err == nil {
			from := f.sent
			f.sending.Go(func() { f.sched.WriteBack(func() { f.err = writeBack(f.Fd(), from, sched.PieceBytes) }) })
		}
	}
	return n, err
}

// wait must come before a sync, which no longer reports a failure that the kernel has reported to a piece.
func (f *turnsFile) wait() error {
	f.sending.Wait()
	return f.err
}

func (f *turnsFile) SyncTo(length int64) (fullSync bool, err error) {
	if canWriteBack {
		return false, nil
	}
	return f.File.SyncTo(length)
}

func (f *turnsFile) Sync() error     { return cmp.Or(f.wait(), f.File.Sync()) }
func (f *turnsFile) SyncData() error { return cmp.Or(f.wait(), f.File.SyncData()) }
func (f *turnsFile) Close() error    { return cmp.Or(f.wait(), f.File.Close()) }
