package pebbledb

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/store/bulk"
)

// openChecked opens a store unless Pebble would harm it, and notes in blobs the files that it has lost.
// A refusal changes nothing, so that what is missing can still be put back. The brake must be on.
func openChecked(dir string, opts *pebble.Options, blobs *blobCheckingFS) (*pebble.DB, error) {
	names, err := inspect(dir, opts.FS)
	if err != nil {
		return nil, err
	}
	db, err := pebble.Open(dir, opts) // It looks for every table before it deletes any.
	if errors.Is(err, fs.ErrNotExist) && hasData(names) || isWrongSize(err) {
		return nil, fmt.Errorf("%w: %s", errBadFile, err.Error())
	} else if err != nil {
		return nil, err
	}
	present := make(map[string]bool, len(names))
	for _, name := range names {
		present[name] = true
	}
	var lost []string
	for file := range db.DebugCurrentVersion().BlobFiles.All() {
		if name := file.Physical.FileNum.String() + blobSuffix; !present[name] {
			lost = append(lost, name)
		}
	}
	if len(lost) == 0 {
		return db, nil
	} else if err := db.Close(); err != nil {
		return nil, err
	}
	blobs.lost = lost
	return pebble.Open(dir, opts)
}

// isWrongSize knows Pebble's error for a table that was cut short, which has no type.
func isWrongSize(err error) bool {
	return err != nil && strings.Contains(err.Error(), "object size mismatch")
}

// inspect checks the files that describe a store, and lists its directory.
func inspect(dir string, fsys vfs.FS) (names []string, err error) {
	names, _ = fsys.List(dir) // Pebble creates the directory, or says what is wrong with it.
	if !hasData(names) {
		return names, nil // There is nothing to lose, and a crash may have cut its creation short.
	}
	lock, err := pebble.LockDirectory(dir, fsys) // A running node's files keep changing.
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if _, err := describe(fsys, dir); err != nil {
		return nil, err
	}
	return fsys.List(dir)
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

func hasData(names []string) bool {
	return slices.ContainsFunc(names, isDataFile) || slices.ContainsFunc(names, bulk.IsFile)
}

func isDataFile(name string) bool {
	return strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, blobSuffix)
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
