package pebbledb

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/store/bulk"
)

// OpenToSalvage opens a stopped node's store with as few of its files as it can. It consults no table's filter and no
// file of options, and a file that is missing or cut short fails only the reads that need it. fsys must keep writes off the disk.
func OpenToSalvage(fsys vfs.FS, dir string, log *slog.Logger) (*pebble.DB, error) {
	names, err := fsys.List(dir)
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") {
			err = errors.Join(err, fsys.Remove(fsys.PathJoin(dir, name)))
		}
	}
	if err != nil {
		return nil, err
	}
	if err := useManifestCopy(fsys, dir, log); err != nil {
		return nil, fmt.Errorf("the list of its files cannot be read: %w", err)
	}
	ignore := func(pebble.DataCorruptionInfo) {} // The read fails.
	checked := &blobCheckingFS{FS: fsys, report: ignore, openBlobs: new(sync.Map)}
	opts := &pebble.Options{
		FS: lostTablesFS{checked}, Merger: SumMerger, Logger: pebbleLogger{log}, EventListener: &pebble.EventListener{DataCorruption: ignore},
		DisableWAL: true, DisableAutomaticCompactions: true, DisableConsistencyCheck: true, DisableTableStats: true,
		CacheSize: 512 << 20, MemTableSize: 64 << 20, L0StopWritesThreshold: math.MaxInt32, ReadOnly: true,
	}
	// Only an open store tells which files it should have.
	db, err := pebble.Open(dir, opts)
	if errors.Is(err, syscall.EAGAIN) {
		return nil, errors.New("a node is running on it: stop that node, or leave --data out to salvage through it")
	} else if err != nil {
		return nil, err
	}
	version := db.DebugCurrentVersion()
	for file := range version.BlobFiles.All() {
		checked.lost = append(checked.lost, file.Physical.FileNum.String()+blobSuffix)
	}
	for _, level := range version.Levels {
		for table := range level.All() {
			checked.lost = append(checked.lost, table.TableBacking.DiskFileNum.String()+".sst")
		}
	}
	slices.Sort(names)
	checked.lost = slices.DeleteFunc(checked.lost, func(name string) bool { _, found := slices.BinarySearch(names, name); return found })
	if _, err := describe(fsys, dir); errors.Join(err, db.Close()) != nil {
		return nil, fmt.Errorf("the list of its files cannot be read: %w", err)
	}
	withBulk := &bulkFS{FS: opts.FS}
	opts.FS, opts.ReadOnly = withBulk, false
	if db, err = pebble.Open(dir, opts); err != nil {
		return nil, err
	} else if err := withBulk.open(db, bulk.Options{FS: fsys, Dir: dir, MostOpen: bulkHandles}); err != nil {
		return nil, err
	}
	return db, nil
}

// lostTablesFS takes a missing table for damage, where Pebble would end the process.
type lostTablesFS struct{ *blobCheckingFS }

func (l lostTablesFS) Open(path string, opts ...vfs.OpenOption) (vfs.File, error) {
	if slices.Contains(l.lost, l.PathBase(path)) {
		return nil, fmt.Errorf("%w: %s", errBadFile, path)
	}
	return l.blobCheckingFS.Open(path, opts...)
}
