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
	// Checked is when it was written, or last read whole.
	Checked actor.Time `cbor:",omitempty"`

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

// mayCount reports whether the run may have shares of the counter whose wide keys are a span.
func (r *run) mayCount(s kv.Span) bool {
	for i := r.partAt(s); i < len(r.Parts) && bytes.Compare(r.Parts[i].From, s.Hi) < 0; i++ {
		if filter := r.Parts[i].file.filter; len(filter) == 0 || keyFilter.MayContain(pebble.TableFilter, filter, nameOf(s.Lo)) {
			return true
		}
	}
	return false
}

// shares passes fn those of such a counter.
func (r *run) shares(s kv.Span, rows *pageReader, buf *pagefile.Buffer, fn func(store.Shard, int64)) (err error) {
	if !r.mayCount(s) {
		return nil
	}
	s = r.within(s)
	for left := s; left.Lo != nil && err == nil; r.reads.Add(1) {
		left.Lo, err = r.read(left, 0, buf, func(page []byte) {
			rows.reset(page)
			for rows.skipBlocksBefore(s.Lo); rows.next() && bytes.Compare(rows.Key, s.Hi) < 0; {
				if bytes.Compare(rows.Key, s.Lo) >= 0 {
					fn(shardOf(rows.Key), codec.Varint(rows.Value))
				}
			}
		})
	}
	return err
}

// within leaves out the keys before the run's first, which its file may still have.
func (r *run) within(s kv.Span) kv.Span {
	if from := r.Parts[0].From; bytes.Compare(s.Lo, from) < 0 {
		s.Lo = from
	}
	return s
}

// read is [pagefile.File.Read] for a span within the run. A failure drops the index.
func (r *run) read(s kv.Span, ahead int, buf *pagefile.Buffer, fn func(page []byte)) (rest []byte, err error) {
	if s.Hi != nil && bytes.Compare(s.Lo, s.Hi) >= 0 {
		return nil, nil
	}
	at, left := r.partAt(s), pagefile.Range(s)
	f := r.Parts[at].file
	if rest, err = f.Read(left, ahead, buf, fn); err != nil { // A disk may fail a read only now and then.
		rest, err = f.Read(left, ahead, buf, fn)
	}
	switch {
	case err != nil:
		f.index.drop(f, err)
		return nil, ErrIndexDropped
	case rest != nil:
	case left.Reverse && at > 0 && left.Splits(r.Parts[at].From):
		rest = r.Parts[at].From
	case !left.Reverse && at+1 < len(r.Parts) && left.Splits(r.Parts[at+1].From):
		rest = r.Parts[at+1].From
	}
	return rest, nil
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
	run := c.layer.run
	if !c.begun {
		c.span = run.within(c.span)
		c.wanted = c.span
	}
	if c.begun, c.blocks = true, c.spareBlocks[:0]; c.merging == 0 {
		run.reads.Add(1)
	}
	buf := turn(&c.fetched)
	pages := pagefile.Buffer{Bytes: *buf}
	rest, err := run.read(c.span, c.ahead, &pages, func(page []byte) { c.addBlocks(&r.page, page) })
	r.fail(err)
	if *buf, c.spareBlocks, c.ended, c.ahead = pages.Bytes, c.blocks, rest == nil, min(4*c.ahead, mostAhead); c.span.Reverse {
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

	retiredBy uint64 // the first edit without it
	users     atomic.Int32
	needed    atomic.Bool // a manifest that the store has, or may go back to, names it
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
