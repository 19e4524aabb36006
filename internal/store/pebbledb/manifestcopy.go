package pebbledb

import (
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Only the manifest orders the ingested tables, bounds those that have been cut, and ties tables to blob files. So no row can be
// read without it, and a salvage needs a second one. The store works on if that copy fails: the extentFile tells whether it is whole.

const copyPrefix = "manifest-copy-"

// copyPath reports false for a file that is no manifest.
func copyPath(fsys vfs.FS, manifest string) (string, bool) {
	number, ok := strings.CutPrefix(fsys.PathBase(manifest), manifestPrefix)
	return fsys.PathJoin(fsys.PathDir(manifest), copyPrefix+number), ok
}

// manifestCopyingFS writes each manifest twice.
type manifestCopyingFS struct{ vfs.FS }

func (m manifestCopyingFS) Unwrap() vfs.FS { return m.FS }

func (m manifestCopyingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := m.FS.Create(path, category)
	if second, ok := copyPath(m, path); ok && err == nil {
		if spare, err := m.FS.Create(second, category); err == nil { // The store works without it.
			return &copiedFile{File: f, copy: spare}, nil
		}
	}
	return f, err
}

// Remove takes the copy first, since a wipe ends once the manifest is gone.
func (m manifestCopyingFS) Remove(path string) error {
	if second, ok := copyPath(m, path); ok {
		if err := m.FS.Remove(second); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return m.FS.Remove(path)
}

// removeStrayCopies deletes those whose deletion a power loss has undone.
func removeStrayCopies(fsys vfs.FS, dir string) {
	names, _ := fsys.List(dir)
	for _, name := range names {
		if number, ok := strings.CutPrefix(name, copyPrefix); ok && !slices.Contains(names, manifestPrefix+number) {
			_ = fsys.Remove(fsys.PathJoin(dir, name)) // Else the next start does.
		}
	}
}

type copiedFile struct {
	vfs.File
	copy vfs.File
	err  error // of the copy, which then stays short
}

func (f *copiedFile) Write(p []byte) (int, error) {
	if f.err == nil {
		_, f.err = f.copy.Write(slices.Clone(p)) // A file may change what it is given.
	}
	return f.File.Write(p)
}

func (f *copiedFile) Sync() error {
	f.syncCopy()
	return f.File.Sync()
}

func (f *copiedFile) SyncData() error {
	f.syncCopy()
	return f.File.SyncData()
}

func (f *copiedFile) syncCopy() {
	if f.err == nil {
		f.err = f.copy.SyncData()
	}
}

func (f *copiedFile) Close() error {
	_ = f.copy.Close()
	return f.File.Close()
}

// useManifestCopy puts the copy in the place of a damaged manifest, if it is known to have all that was synced.
func useManifestCopy(fsys vfs.FS, dir string, log *slog.Logger) error {
	desc, err := pebble.Peek(dir, fsys)
	if err != nil || !desc.Exists {
		return err
	}
	path := desc.ManifestFilename
	damage, synced := checkManifest(fsys, path), syncedLength(fsys, path)
	if damage == nil {
		return nil
	}
	second, _ := copyPath(fsys, path)
	if synced == 0 || checkRecords(fsys, second, synced) != nil {
		return damage
	}
	log.Warn("the store's manifest is damaged, so its copy is read", "file", path, "err", damage)
	return vfs.Copy(fsys, second, path)
}
