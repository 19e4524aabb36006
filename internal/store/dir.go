package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// checkDir refuses a directory that holds somebody's own files and no store.
// Pebble would take those with names like 2024.log for its own.
func checkDir(fs vfs.FS, dir string) error {
	names, _ := fs.List(dir) // Pebble creates the directory, or says what is wrong with it.
	names = slices.DeleteFunc(names, func(name string) bool { return name == "lost+found" || strings.HasPrefix(name, ".") })
	isStore := func(name string) bool { return name == "LOCK" || strings.HasPrefix(name, "MANIFEST-") }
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
