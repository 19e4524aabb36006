package store

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const compactionCategory vfs.DiskWriteCategory = "pebble-compaction"

// Brake calls a store's compactions off. Pebble waits for them as it opens and as it closes, and one can take minutes.
type Brake struct{ on atomic.Bool }

// Close closes the store that has this brake, and discards what its running compactions have written.
func (b *Brake) Close(db *pebble.DB) error {
	b.on.Store(true)
	return db.Close()
}

// brakingFS fails the writes of compactions while its brake is on.
type brakingFS struct {
	vfs.FS
	brake *Brake
}

func (fs brakingFS) Unwrap() vfs.FS { return fs.FS }

func (fs brakingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category != compactionCategory {
		return fs.FS.Create(name, category)
	} else if fs.brake.on.Load() {
		return nil, pebble.ErrCancelledCompaction
	}
	f, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return &brakingFile{f, fs.brake}, nil
}

type brakingFile struct {
	vfs.File
	brake *Brake
}

func (f *brakingFile) Write(p []byte) (int, error) {
	if f.brake.on.Load() {
		return 0, pebble.ErrCancelledCompaction
	}
	return f.File.Write(p)
}
