package replica

import (
	"errors"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/clock"
	"github.com/larkfeed/atmirror/internal/files"
)

const (
	spaceRetry   = 100 * time.Millisecond
	spaceWarning = 10 * time.Second
)

// WaitForSpace returns a file system on which a write that finds the disk full waits, and says so,
// until there is room. Open the data store on it: Pebble ends the process if it cannot write its
// manifest, and would do so again at every start. Opening a file waits likewise while the process,
// or the program that embeds the node, has too many open.
//
// A failed sync is not tried again, because the kernel may have dropped what it could not write.
func WaitForSpace(fs vfs.FS, logger *slog.Logger) *PatientFS {
	return &PatientFS{FS: fs, logger: logger}
}

// PatientFS is what WaitForSpace returns.
type PatientFS struct {
	vfs.FS
	logger   *slog.Logger
	warnedAt atomic.Int64
	waiting  atomic.Int32
	refused  atomic.Int32 // those of waiting that lack space, and not a file descriptor
}

// Waiting reports whether some write is waiting for space.
func (p *PatientFS) Waiting() bool { return p.waiting.Load() > 0 }

// refusesWrites reports whether a disk is full by its own word. A quota, or a lack of inodes, leaves bytes free.
func refusesWrites(fs vfs.FS) bool {
	p, ok := fs.(*PatientFS)
	return ok && (p.refused.Load() > 0 || refusesWrites(p.FS))
}

func (p *PatientFS) retry(name string, op func() error) error {
	for first := true; ; first = false {
		err := op()
		problem := "the disk is full: waiting for space; nothing is lost"
		if files.Short(err) {
			problem = "too many files are open: waiting for one to close; nothing is lost"
		} else if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
			return err
		}
		if first {
			p.waiting.Add(1)
			defer p.waiting.Add(-1)
			if !files.Short(err) {
				p.refused.Add(1)
				defer p.refused.Add(-1)
			}
		}
		if now, last := clock.Steady(time.Now()).UnixNano(), p.warnedAt.Load(); now-last > int64(spaceWarning) && p.warnedAt.CompareAndSwap(last, now) {
			p.logger.Error(problem, "file", name)
		}
		time.Sleep(spaceRetry)
	}
}

func (p *PatientFS) file(name string, open func() (vfs.File, error)) (vfs.File, error) {
	f := &patientFile{fs: p, name: name}
	if err := p.retry(name, func() (err error) { f.File, err = open(); return err }); err != nil {
		return nil, err
	}
	return f, nil
}

func (p *PatientFS) Unwrap() vfs.FS { return p.FS }

func (p *PatientFS) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return p.file(name, func() (vfs.File, error) { return p.FS.Create(name, c) })
}

func (p *PatientFS) ReuseForWrite(old, name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return p.file(name, func() (vfs.File, error) { return p.FS.ReuseForWrite(old, name, c) })
}

func (p *PatientFS) Open(name string, opts ...vfs.OpenOption) (f vfs.File, err error) {
	err = p.retry(name, func() error { f, err = p.FS.Open(name, opts...); return err })
	return f, err
}

func (p *PatientFS) OpenReadWrite(name string, c vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return p.file(name, func() (vfs.File, error) { return p.FS.OpenReadWrite(name, c, opts...) })
}

func (p *PatientFS) OpenDir(name string) (f vfs.File, err error) {
	err = p.retry(name, func() error { f, err = p.FS.OpenDir(name); return err })
	return f, err
}

func (p *PatientFS) List(dir string) (names []string, err error) {
	err = p.retry(dir, func() error { names, err = p.FS.List(dir); return err })
	return names, err
}

func (p *PatientFS) Rename(old, name string) error {
	return p.retry(name, func() error { return p.FS.Rename(old, name) })
}

func (p *PatientFS) Link(old, name string) error {
	return p.retry(name, func() error { return p.FS.Link(old, name) })
}

func (p *PatientFS) MkdirAll(dir string, perm os.FileMode) error {
	return p.retry(dir, func() error { return p.FS.MkdirAll(dir, perm) })
}

type patientFile struct {
	vfs.File
	fs   *PatientFS
	name string
}

func (f *patientFile) Write(b []byte) (written int, err error) {
	err = f.fs.retry(f.name, func() error {
		n, err := f.File.Write(b[written:])
		written += max(n, 0)
		return err
	})
	return written, err
}

func (f *patientFile) WriteAt(b []byte, offset int64) (written int, err error) {
	err = f.fs.retry(f.name, func() (err error) {
		written, err = f.File.WriteAt(b, offset)
		return err
	})
	return written, err
}
