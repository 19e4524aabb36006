package bulk

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// A file ends with the write that takes it to this size. Small files of stages die sooner.
var usualFileBytes = [kinds]int64{256 << 20, 16 << 20}

// Each start skips up to so many numbers. The newest files may be missing, and rows that name those must not find others.
const mostSkipped = 1 << 24

var kindNames = [kinds]string{"packs", "stages"}

// Options describes a store's files.
type Options struct {
	FS  vfs.FS
	Dir string
	// MostOpen bounds the open files, but for those that a call is using.
	MostOpen int
	// FileBytes, if set, replaces the usual sizes.
	FileBytes int64
	// WriteBack, if set, sends a part of a file to the disk before its sync.
	WriteBack func(f vfs.File, from, to int64) error
	// Room, if set, says how much the collector may write, and whether the disk is nearly full.
	Room func() (bytes uint64, tight bool)
	// OnDamage, if set, is told of a file that is missing or damaged. The read fails too.
	OnDamage func(pebble.DataCorruptionInfo)
}

// Files are those of one open store. Nil stands for a store that has none, and writes none.
type Files struct {
	Options
	db      *pebble.DB
	allowed atomic.Pointer[func() bool]
	failure atomic.Pointer[error] // of a sync, after which nothing is known to be on the disk
	bytes   atomic.Int64
	writers atomic.Int32 // open handles
	readers atomic.Pointer[generation]
	handles *handles
	shards  sync.Map // uint16 -> *shard

	mu   sync.Mutex
	all  map[File]*file // with those that await deletion
	next File

	collector collector
}

type shard struct {
	// swapping keeps commits from coming between the collector's look at a ref and its replacement.
	swapping syncx.LongMutex
	tails    [kinds]tail
}

type file struct {
	id     File
	stream Stream
	size   atomic.Int64

	// Files.mu guards these.
	pins   int
	sealed bool // nothing more is appended

	// The collector's.
	live    int64 // at the last sweep
	cleanAt File  // the newest mark after which it was found to hold no dead byte
	doomed  bool
}

// Open lists db's files. db must be open, since its lock covers them.
func Open(db *pebble.DB, o Options) (*Files, error) {
	names, err := o.FS.List(o.Dir)
	if err != nil {
		return nil, err
	}
	f := &Files{Options: o, db: db, all: map[File]*file{}, next: 1, handles: newHandles(max(o.MostOpen/2, 1))}
	f.readers.Store(new(generation))
	f.collector.small = map[Stream]int64{}
	var sizes errgroup.Group
	sizes.SetLimit(16) // A cold disk reads a block for every few.
	for _, name := range names {
		if found, ok := parseName(name); ok {
			f.all[found.id], f.next = found, max(f.next, found.id+1)
			sizes.Go(func() error {
				if info, err := o.FS.Stat(f.path(found)); err == nil { // Else its reads say what is wrong.
					f.grow(found, info.Size())
				}
				return nil
			})
		}
	}
	f.next += File(rand.IntN(mostSkipped))
	opened.Store(reflect.ValueOf(db).Pointer(), f)
	return f, sizes.Wait()
}

// Close syncs nothing: what the store had not flushed is in the Raft log.
func (f *Files) Close() (err error) {
	opened.Delete(reflect.ValueOf(f.db).Pointer())
	for _, s := range f.shards.Range {
		for kind := range kinds {
			err = errors.Join(err, f.closeTail(&s.(*shard).tails[kind]))
		}
	}
	f.handles.closeAll()
	return err
}

// opened has the process's Files, by the address of their store.
var opened sync.Map

// Pebble keeps a snapshot's store to itself.
var snapshotDB, _ = reflect.TypeFor[pebble.Snapshot]().FieldByName("db")

// Of returns the files that a reader's refs name. A reader that is no store or snapshot needs an Unwrap method.
func Of(r pebble.Reader) *Files {
	var db uintptr
	switch r := r.(type) {
	case *pebble.DB:
		db = reflect.ValueOf(r).Pointer()
	case *pebble.Snapshot:
		db = reflect.ValueOf(r).Elem().Field(snapshotDB.Index[0]).Pointer()
	case interface{ Unwrap() pebble.Reader }:
		return Of(r.Unwrap())
	}
	found, _ := opened.Load(db)
	f, _ := found.(*Files)
	return f
}

// Allow has Put move values for as long as allowed reports true. Until this call it moves none.
func (f *Files) Allow(allowed func() bool) {
	if f != nil {
		f.allowed.Store(&allowed)
	}
}

// Allowed reports whether Put would move values now.
func (f *Files) Allowed() bool {
	if f == nil {
		return false
	}
	allowed := f.allowed.Load()
	return allowed != nil && (*allowed)()
}

// DiskBytes is the size of the files.
func (f *Files) DiskBytes() uint64 {
	if f == nil {
		return 0
	}
	return uint64(f.bytes.Load())
}

// Commit commits a batch unsynced. Any batch that may write or delete a shard's packs or stages must go through it.
func (f *Files) Commit(shard uint16, b *pebble.Batch) error {
	if f != nil {
		s := f.shard(shard)
		s.swapping.Lock()
		defer s.swapping.Unlock()
	}
	return b.Commit(pebble.NoSync)
}

func (f *Files) shard(n uint16) *shard {
	s, ok := f.shards.Load(n)
	if !ok {
		s, _ = f.shards.LoadOrStore(n, new(shard))
	}
	return s.(*shard)
}

func (f *Files) fullBytes(k Kind) int64 { return cmp.Or(f.FileBytes, usualFileBytes[k]) }

func (f *Files) grow(file *file, bytes int64) {
	file.size.Add(bytes)
	f.bytes.Add(bytes)
}

func (f *Files) find(id File) *file {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.all[id]
}

// list returns each stream's files, oldest first.
func (f *Files) list() map[Stream][]*file {
	streams := map[Stream][]*file{}
	f.mu.Lock()
	for _, file := range f.all {
		streams[file.stream] = append(streams[file.stream], file)
	}
	f.mu.Unlock()
	for _, files := range streams {
		slices.SortFunc(files, func(a, b *file) int { return cmp.Compare(a.id, b.id) })
	}
	return streams
}

func nameOf(id File, s Stream) string {
	return fmt.Sprintf("%06d-%d.%s", id, s.Shard, kindNames[s.Kind])
}

func (f *Files) path(file *file) string { return f.FS.PathJoin(f.Dir, nameOf(file.id, file.stream)) }

// IsFile reports whether a name in the store's directory is one of this package's.
func IsFile(name string) bool {
	_, ok := parseName(name)
	return ok
}

func parseName(name string) (*file, bool) {
	stem, suffix, _ := strings.Cut(name, ".")
	kind := slices.Index(kindNames[:], suffix)
	if kind < 0 {
		return nil, false
	}
	number, rest, _ := strings.Cut(stem, "-")
	id, _ := strconv.ParseUint(number, 10, 48)
	shard, _ := strconv.ParseUint(rest, 10, 16)
	found := &file{id: File(id), stream: Stream{uint16(shard), Kind(kind)}, sealed: true, live: math.MaxInt64}
	return found, shard < kv.StageSpan && nameOf(found.id, found.stream) == name
}
