package pebbledb

import (
	"cmp"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/sched"
)

// TakingTurns returns a file system whose new files go to the disk in turns, so that they do not stall the log's syncs.
// They must be written from start to end.
func TakingTurns(fs vfs.FS, s *sched.Scheduler, c sched.Class) vfs.FS {
	return turnsFS{FS: fs, sched: s, class: c}
}

type turnsFS struct {
	vfs.FS
	sched *sched.Scheduler
	class sched.Class
	// onlyData leaves out the store's manifest, for which live writes may wait.
	onlyData bool
}

func (fs turnsFS) Unwrap() vfs.FS { return fs.FS }

func (fs turnsFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil || fs.onlyData && !isDataFile(name) || f.Fd() == vfs.InvalidFd {
		return f, err
	} else if category == flushCategory {
		return &turnsFile{File: f}, nil // Live writes may wait for it, so it waits for no turn.
	}
	return &turnsFile{File: f, sched: fs.sched, class: fs.class}, nil
}

// turnsFile fills one piece while the last is on its way.
type turnsFile struct {
	vfs.File
	sched         *sched.Scheduler
	class         sched.Class
	written, sent int64
	sending       sync.WaitGroup
	err           error // of sending
}

func (f *turnsFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	for f.written += int64(n); err == nil && f.written-f.sent >= sched.PieceBytes; {
		err = f.send(sched.PieceBytes)
	}
	return n, err
}

func (f *turnsFile) send(bytes int64) error {
	from, err := f.sent, f.wait()
	if f.sent += bytes; err == nil && canWriteBack && bytes > 0 {
		f.sending.Go(func() {
			f.err = f.sched.WriteBack(f.class, bytes, func() error { return writeBack(f.Fd(), from, bytes) })
		})
	}
	return err
}

// sendRest keeps a sync from sending a last piece out of turn.
func (f *turnsFile) sendRest() error { return cmp.Or(f.send(f.written-f.sent), f.wait()) }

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

func (f *turnsFile) Sync() error     { return cmp.Or(f.sendRest(), f.File.Sync()) }
func (f *turnsFile) SyncData() error { return cmp.Or(f.sendRest(), f.File.SyncData()) }
func (f *turnsFile) Close() error    { return cmp.Or(f.wait(), f.File.Close()) }
