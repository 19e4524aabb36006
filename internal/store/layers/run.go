package layers

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/internal/pagefile"
)

// run is rows under wide keys, in order. As among layers, the newest run that has an entry decides it, and a counter is the sum over all.
type run struct {
	ID uint64
	// Newest is the last taking that went into it, and Purge the first whose purges older runs have yet to heed, or 0.
	Newest, Purge uint64
	// Since is when its oldest deletion was taken. A Clean run has none, as it was made with no run before it, at that time.
	Since actor.Time
	Clean bool
	// Apps has the shards with rows of each app. Each shard numbers its own apps.
	Apps  map[uint32]shardSet
	Parts []part

	reads *atomic.Int64 // of its pages, by readers
}

// part is one file of a run. It counts for the keys from its own From up to the next part's.
type part struct {
	ID    uint64
	Bytes int64
	From  []byte

	file *file
}

type shardSet []uint64

func (set shardSet) has(s store.Shard) bool { return int(s/64) < len(set) && set[s/64]>>(s%64)&1 != 0 }

func (set *shardSet) add(s store.Shard) {
	for int(s/64) >= len(*set) {
		*set = append(*set, 0)
	}
	(*set)[s/64] |= 1 << (s % 64)
}

func (set shardSet) all(yield func(store.Shard) bool) {
	for i, word := range set {
		for ; word != 0; word &= word - 1 {
			if !yield(store.Shard(64*i + bits.TrailingZeros64(word))) {
				return
			}
		}
	}
}

func (r *run) bytes() (size int64) {
	for _, p := range r.Parts {
		size += p.Bytes
	}
	return size
}

// counts reports whether the run's rows of a shard do. since has each shard's first taking that counts, or 0 if none does.
func (r *run) counts(since []uint64, s store.Shard) bool {
	return int(s) < len(since) && since[s] != 0 && since[s] <= r.Newest
}

func (r *run) layer() Layer { return Layer{layerID: layerID{tag: kv.TagMerged}, run: r} }

func (r *run) partAt(s kv.Span) int {
	return pagefile.Range(s).Place(len(r.Parts), func(i int) []byte { return r.Parts[i].From })
}

// mayCount reports whether the run may have shares of the counter whose wide keys lie in a span.
func (r *run) mayCount(name []byte, s kv.Span) bool {
	for i := r.partAt(s); i < len(r.Parts) && bytes.Compare(r.Parts[i].From, s.Hi) < 0; i++ {
		if filter := r.Parts[i].file.filter; len(filter) == 0 || keyFilter.MayContain(pebble.TableFilter, filter, name) {
			return true
		}
	}
	return false
}

// from returns what is left of the run without the keys before one.
func (r *run) from(k []byte) *run {
	left := *r
	if left.Parts = slices.Clone(r.Parts[r.partAt(kv.Span{Lo: k}):]); bytes.Compare(left.Parts[0].From, k) < 0 {
		left.Parts[0].From = k
	}
	return &left
}

// fetchPages is fetchBlocks for a run.
func (c *layerCursor) fetchPages(r *AppRows) {
	parts := c.layer.run.Parts
	if from := parts[0].From; !c.begun && bytes.Compare(c.span.Lo, from) < 0 {
		c.span.Lo, c.wanted.Lo = from, from
	}
	c.begun, c.blocks = true, c.spareBlocks[:0]
	if c.ended = c.span.Hi != nil && bytes.Compare(c.span.Lo, c.span.Hi) >= 0; c.ended {
		return
	}
	at, left := c.layer.run.partAt(c.span), pagefile.Range(c.span)
	if c.merging == 0 {
		c.layer.run.reads.Add(1)
	}
	f := parts[at].file
	buf, add := turn(&c.fetched), func(page []byte) { c.addBlocks(&r.page, page) }
	rest, err := f.Read(left, c.ahead, buf, add)
	if err != nil { // A disk may fail a read only now and then.
		c.blocks = c.blocks[:0]
		rest, err = f.Read(left, c.ahead, buf, add)
	}
	switch {
	case err != nil:
		f.index.drop(f, err)
		r.fail(ErrIndexDropped)
	case rest != nil:
	case left.Reverse && at > 0 && left.Splits(parts[at].From):
		rest = parts[at].From
	case !left.Reverse && at+1 < len(parts) && left.Splits(parts[at+1].From):
		rest = parts[at+1].From
	}
	if c.spareBlocks, c.ended, c.ahead = c.blocks, rest == nil, min(4*c.ahead, mostAhead); left.Reverse {
		c.span.Hi = rest
	} else {
		c.span.Lo = rest
	}
}

// file is one of the index's. Its note is its filter of counters after that's length, and then its run's purged repos.
type file struct {
	*pagefile.File
	index          *Index
	id             uint64
	bytes          int64
	filter, purged []byte

	users  atomic.Int32
	needed atomic.Bool // a manifest that the store has, or may go back to, names it
}

func fileName(id uint64) string { return fmt.Sprintf("%016x.run", id) }

func (x *Index) path(id uint64) string { return x.fs.PathJoin(x.dir, fileName(id)) }

// newID names a run, a file or a cover. None is 0.
func newID() uint64 { return rand.Uint64() | 1 } //nolint:gosec // It need only differ.

// openFile returns one with one user.
func (x *Index) openFile(id uint64, size int64) (*file, error) {
	pages, err := pagefile.Open(x.fs, x.path(id), id, size, x.cache)
	if err != nil {
		return nil, err
	}
	f, note := &file{File: pages, index: x, id: id, bytes: size}, codec.Codec{In: pages.Note}
	f.filter = note.ReadBytes()
	f.purged = note.In
	f.users.Store(1)
	f.needed.Store(true)
	x.noteFile(id, true)
	return f, nil
}

func (x *Index) noteFile(id uint64, exists bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.onDisk[id] = true; !exists {
		delete(x.onDisk, id)
	}
}

func (x *Index) createFile(id uint64) (*pagefile.Writer, error) {
	if _, err := x.fs.Stat(x.dir); err != nil {
		if err := x.fs.MkdirAll(x.dir, 0o700); err != nil {
			return nil, err
		} else if err := syncDir(x.fs, x.fs.PathDir(x.dir)); err != nil {
			return nil, err
		}
	}
	w, err := pagefile.Create(x.fs, x.path(id), id)
	x.noteFile(id, err == nil)
	return w, err
}

func syncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

// removeFile leaves one that it cannot delete to the next start.
func (x *Index) removeFile(id uint64) {
	if err := x.fs.Remove(x.path(id)); err == nil || errors.Is(err, os.ErrNotExist) {
		x.noteFile(id, false)
	}
}

func releaseAll(files []*file) {
	for _, f := range files {
		if f.users.Add(-1) != 0 {
			continue
		} else if f.Close(); f.needed.Load() {
			f.index.noteFile(f.id, false)
		} else {
			f.index.removeFile(f.id)
		}
	}
}
