package pebbledb

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// inspect refuses a store that Pebble would harm by opening it, and returns the names of the blob
// files that it has lost. It changes nothing, so that what is missing can still be put back.
func inspect(dir string, opts *pebble.Options) (lost []string, err error) {
	names, _ := opts.FS.List(dir) // Pebble creates the directory, or says what is wrong with it.
	if err := checkDir(dir, slices.Clone(names)); err != nil {
		return nil, err
	} else if !slices.ContainsFunc(names, isDataFile) {
		return nil, nil // There is nothing to lose, and a crash may have cut its creation short.
	}
	// The lock comes first, as a running node's files keep changing.
	opts = opts.Clone()
	if opts.Lock, err = pebble.LockDirectory(dir, opts.FS); err != nil {
		return nil, err
	}
	defer opts.Lock.Close()
	if _, err := describe(opts.FS, dir); err != nil {
		return nil, err
	}
	opts.ReadOnly = true
	db, err := pebble.Open(dir, opts)
	if errors.Is(err, fs.ErrNotExist) { // a table
		return nil, fmt.Errorf("%w: %s", errBadFile, err.Error())
	} else if err != nil {
		return nil, err
	}
	names, err = opts.FS.List(dir)
	slices.Sort(names)
	for file := range db.DebugCurrentVersion().BlobFiles.All() {
		name := file.Physical.FileNum.String() + blobSuffix
		if _, found := slices.BinarySearch(names, name); !found {
			lost = append(lost, name)
		}
	}
	return lost, errors.Join(err, db.Close())
}

// describe checks a store's markers and its manifest.
func describe(fsys vfs.FS, dir string) (*pebble.DBDesc, error) {
	desc, err := pebble.Peek(dir, fsys)
	if err != nil {
		return nil, err
	}
	const noMarker = "%s has tables, but lacks the empty file marker.%s.*: put it back, as from the directory that this is a copy of"
	if !desc.Exists {
		return nil, fmt.Errorf(noMarker, dir, "manifest")
	} else if desc.FormatMajorVersion == pebble.FormatDefault {
		return nil, fmt.Errorf(noMarker, dir, "format-version")
	}
	return desc, checkManifest(fsys, desc.ManifestFilename)
}

func isDataFile(name string) bool {
	return strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, blobSuffix)
}

// checkDir refuses a directory that holds somebody's own files and no store.
// Pebble would take those with names like 2024.log for its own.
func checkDir(dir string, names []string) error {
	names = slices.DeleteFunc(names, func(name string) bool { return name == "lost+found" || strings.HasPrefix(name, ".") })
	isStore := func(name string) bool { return name == "LOCK" || strings.HasPrefix(name, manifestPrefix) }
	if len(names) == 0 || slices.ContainsFunc(names, isStore) {
		return nil
	}
	return fmt.Errorf("%s holds files that are not a node's, such as %q: give the node a directory of its own", dir, slices.Min(names))
}

// markerSyncingFS syncs the directory before Pebble creates the marker that names its newest manifest. Pebble does
// so only afterwards, and a power loss in between may keep the marker and lose the manifest.
type markerSyncingFS struct{ vfs.FS }

func (fs markerSyncingFS) Unwrap() vfs.FS { return fs.FS }

func (fs markerSyncingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(fs.PathBase(name), "marker.") {
		dir, err := fs.OpenDir(fs.PathDir(name))
		if err != nil {
			return nil, err
		} else if err := errors.Join(dir.Sync(), dir.Close()); err != nil {
			return nil, err
		}
	}
	return fs.FS.Create(name, category)
}
