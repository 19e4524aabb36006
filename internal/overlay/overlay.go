// Package overlay lets a program change a directory in memory alone. So a disk that is damaged,
// full or mounted read-only can be opened as usual, and stays as it was.
package overlay

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS shows the files of a disk with the changes made through it. Paths must be absolute.
type FS struct {
	vfs.FS          // the files that have been written
	disk   vfs.FS   // only read
	hidden sync.Map // the paths that have been written or removed
}

// New returns a view of disk with no changes.
func New(disk vfs.FS) *FS { return &FS{FS: vfs.NewMem(), disk: disk} }

func (o *FS) layerOf(path string) vfs.FS {
	if _, hidden := o.hidden.Load(path); hidden {
		return o.FS
	}
	return o.disk
}

// hide gives a path over to memory.
func (o *FS) hide(path string) error {
	o.hidden.Store(path, nil)
	return o.MkdirAll(o.PathDir(path), 0o700)
}

// copyUp is hide that keeps the file, if there is one.
func (o *FS) copyUp(path string) error {
	from := o.layerOf(path)
	if err := o.hide(path); err != nil || from != o.disk {
		return err
	} else if err := vfs.CopyAcrossFS(o.disk, path, o.FS, path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Create implements [vfs.FS].
func (o *FS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := o.hide(path); err != nil {
		return nil, err
	}
	return o.FS.Create(path, category)
}

// Open implements [vfs.FS].
func (o *FS) Open(path string, opts ...vfs.OpenOption) (vfs.File, error) {
	return o.layerOf(path).Open(path, opts...)
}

// OpenReadWrite implements [vfs.FS].
func (o *FS) OpenReadWrite(path string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	if err := o.copyUp(path); err != nil {
		return nil, err
	}
	return o.FS.OpenReadWrite(path, category, opts...)
}

// OpenDir implements [vfs.FS].
func (o *FS) OpenDir(dir string) (vfs.File, error) {
	if err := o.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	return o.FS.OpenDir(dir)
}

// Remove implements [vfs.FS]. A missing file is no error.
func (o *FS) Remove(path string) error { return errors.Join(o.hide(path), o.RemoveAll(path)) }

// Rename implements [vfs.FS].
func (o *FS) Rename(from, to string) error {
	if err := errors.Join(o.copyUp(from), o.hide(to)); err != nil {
		return err
	}
	return o.FS.Rename(from, to)
}

// ReuseForWrite implements [vfs.FS].
func (o *FS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := o.Remove(from); err != nil {
		return nil, err
	}
	return o.Create(to, category)
}

// Lock locks the file on the disk, so that no other process changes it meanwhile. A disk that is mounted read-only needs no lock.
func (o *FS) Lock(path string) (io.Closer, error) {
	lock, err := o.disk.Lock(path)
	if errors.Is(err, syscall.EROFS) {
		return io.NopCloser(nil), nil
	}
	return lock, err
}

// List implements [vfs.FS].
func (o *FS) List(dir string) ([]string, error) {
	names, err := o.disk.List(dir)
	written, _ := o.FS.List(dir) // It fails only if nothing has been written there.
	return append(slices.DeleteFunc(names, func(name string) bool { return o.layerOf(o.PathJoin(dir, name)) != o.disk }), written...), err
}

// Stat implements [vfs.FS].
func (o *FS) Stat(path string) (vfs.FileInfo, error) { return o.layerOf(path).Stat(path) }
