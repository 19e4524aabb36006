package bulk

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/crashpoint"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// The values are on the disk and nothing names them: they are garbage.
var afterSync = crashpoint.New("bulk-after-sync")

// mostBytes bounds one write or read. No entry is larger.
const mostBytes = 64 << 20

// tail is the end of a stream. No file is appended to after a restart, so a torn write lies behind all that is named.
type tail struct {
	syncing syncx.LongMutex // comes before mu, and is not needed to append

	mu      syncx.LongMutex
	writers []*writer // of the files that are not both sealed and synced, oldest first
}

type writer struct {
	*file
	handle vfs.File // nil while the store has too many
	ended  bool     // sealed, as the tail knows it
	// crowded has the handle closed after one write.
	crowded bool
	// The tail's syncing guards these.
	synced int64
	listed bool // its name is durable
}

// Append adds some values to a stream, unsynced, and returns where they begin. Their file goes into pins.
func (f *Files) Append(s Stream, values []byte, pins *Pins) (id File, offset uint32, err error) {
	if len(values) > mostBytes || s.Kind >= kinds {
		return 0, 0, fmt.Errorf("bulk: a write of %d bytes, of kind %d", len(values), s.Kind)
	} else if failure := f.failure.Load(); failure != nil {
		return 0, 0, *failure
	}
	t := &f.shard(s.Shard).tails[s.Kind]
	t.mu.Lock()
	defer t.mu.Unlock()
	w, err := f.writerFor(t, s)
	if err != nil {
		return 0, 0, err
	}
	f.mu.Lock()
	pins.addLocked(f, w.file)
	f.mu.Unlock()
	at := w.size.Load()
	_, err = w.handle.WriteAt(values, at)
	if f.grow(w.file, int64(len(values))); err != nil || w.size.Load() >= f.fullBytes(s.Kind) {
		f.end(w)
	}
	if w.crowded {
		err = errors.Join(err, f.fail(w.handle.SyncData()), f.closeWriter(w))
	}
	return w.id, uint32(at), err
}

// writerFor returns the tail's last, with a handle.
func (f *Files) writerFor(t *tail, s Stream) (w *writer, err error) {
	if n := len(t.writers); n == 0 || t.writers[n-1].ended || f.endIfLost(t.writers[n-1]) {
		w = &writer{file: &file{stream: s, live: math.MaxInt64}}
		f.mu.Lock()
		w.id = f.next
		f.next++
		f.mu.Unlock()
		if w.handle, err = f.FS.Create(f.path(w.file), vfs.WriteCategoryUnspecified); err != nil {
			return nil, err
		}
		t.writers = append(t.writers, w)
		f.mu.Lock()
		f.all[w.id] = w.file
		f.mu.Unlock()
	} else if w = t.writers[n-1]; w.handle != nil {
		return w, nil
	} else if w.handle, err = f.FS.OpenReadWrite(f.path(w.file), vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	w.crowded = int(f.writers.Add(1)) > f.MostOpen/2
	return w, nil
}

// endIfLost ends a file that has been deleted, cut or replaced. Its handle would go on taking writes, and lose the repairs too.
func (f *Files) endIfLost(w *writer) bool {
	info, err := f.FS.Stat(f.path(w.file))
	if err == nil && info.Size() != w.size.Load() {
		err = fmt.Errorf("it has %d bytes, and not %d", info.Size(), w.size.Load())
	} else if !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	f.end(w)
	f.handles.close(w.id)                        // Else the scrub would find it sound.
	_ = f.report(f.damaged(w.id, w.stream, err)) // The write goes to a new file.
	return true
}

func (f *Files) end(w *writer) {
	f.mu.Lock()
	defer f.mu.Unlock()
	w.ended, w.sealed = true, true
}

func (f *Files) closeWriter(w *writer) (err error) {
	if w.handle != nil {
		err, w.handle = w.handle.Close(), nil
		f.writers.Add(-1)
	}
	return err
}

func (f *Files) closeTail(t *tail) (err error) {
	t.syncing.Lock()
	defer t.syncing.Unlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, w := range t.writers {
		err = errors.Join(err, f.closeWriter(w))
	}
	t.writers = nil
	return err
}

// seal ends a file, unless it has ended.
func (f *Files) seal(file *file) {
	t := &f.shard(file.stream.Shard).tails[file.stream.Kind]
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, w := range t.writers {
		if w.file == file {
			f.end(w)
		}
	}
}

// fail remembers a sync's failure: the kernel may have dropped what it could not write, and would not say so again.
func (f *Files) fail(err error) error {
	if err != nil {
		err = fmt.Errorf("sync a file of the data store: %w", err)
		f.failure.CompareAndSwap(nil, &err)
	}
	return err
}

// Sync makes all that has been appended to a shard's streams durable. After a failure, nothing can be appended or synced.
func (f *Files) Sync(shard uint16) error {
	if f == nil {
		return nil
	}
	var both errgroup.Group
	s := f.shard(shard)
	both.Go(func() error { return f.syncTail(&s.tails[Stages]) })
	return cmp.Or(f.syncTail(&s.tails[Packs]), both.Wait())
}

// SyncAll is Sync for every shard.
func (f *Files) SyncAll() error {
	if f == nil {
		return nil
	}
	var all errgroup.Group
	all.SetLimit(4)
	for n := range f.shards.Range {
		all.Go(func() error { return f.Sync(n.(uint16)) })
	}
	return all.Wait()
}

func (f *Files) syncTail(t *tail) error {
	t.syncing.Lock()
	defer t.syncing.Unlock()
	type part struct {
		*writer
		open vfs.File // nil if each write has been synced
		end  int64
	}
	var parts []part
	t.mu.Lock()
	for _, w := range t.writers {
		if size := w.size.Load(); size > w.synced {
			parts = append(parts, part{w, w.handle, size})
		}
	}
	t.mu.Unlock()
	if failure := f.failure.Load(); failure != nil {
		return *failure
	}
	for _, p := range parts {
		var err error
		if p.open != nil && f.WriteBack != nil {
			err = f.WriteBack(p.open, p.synced, p.end)
		}
		if p.open != nil && err == nil {
			err = p.open.SyncData()
		}
		if !p.listed && err == nil {
			err = f.syncDir()
		}
		if err != nil {
			return f.fail(err)
		}
		p.synced, p.listed = p.end, true
		afterSync.Hit()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	var err error
	t.writers = slices.DeleteFunc(t.writers, func(w *writer) bool {
		done := w.ended && w.synced == w.size.Load()
		if done {
			err = errors.Join(err, f.closeWriter(w))
		}
		return done
	})
	return f.fail(err)
}

func (f *Files) syncDir() error {
	dir, err := f.FS.OpenDir(f.Dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
