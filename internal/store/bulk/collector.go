package bulk

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// CollectEvery is how often Collect is worth calling.
	CollectEvery = time.Second
	// A stream is swept again after leastRest, or after a second for so many of its bytes. That takes half a percent of a core.
	leastRest, sweptPerSecond = 10 * time.Second, 4 << 20
	// A value that is too small for a file is read with the refs, which costs as much as those of so many bytes.
	smallValueBytes = 32 << 10
	// mostTwice is how many full files' values may have been moved while a view, such as a backup's, keeps the old ones.
	mostTwice = 16
	// hurried divides that rest for stages, and on a tight disk.
	hurried = 16
	// A flush of the collector's own makes small tables, so doomed files wait for so many bytes, or for so long.
	flushBytes, flushAfter = 256 << 20, 2 * time.Minute
)

// unusedKey is among the node's own rows, and never has a value.
var unusedKey = []byte{0xff, 0xfe, 'b'}

type collector struct {
	recount sync.Map // of shards

	mu      syncx.LongMutex
	sweptAt map[Stream]time.Time
	small   map[Stream]int64 // how many values its last scan has found that are no refs
	doomed  []*file          // the store names them no longer, but may after a crash
	since   time.Time
	dying   []*dying // oldest first
}

// dying is files that the flushed store names no longer.
type dying struct {
	files []*file
	after pebble.SeqNum // later snapshots cannot name them
	// readers is set once the earlier snapshots are closed. It has those whose iterators may still name them.
	readers *generation
}

// Recount has a shard's files swept and freed at the next Collect. Call it after deleting the shard.
func (f *Files) Recount(shard uint16) {
	if f != nil {
		f.collector.recount.Store(shard, true)
	}
}

// Collect sweeps the streams that are due, and deletes the files that nothing needs any more. It waits for no reader.
// Every ref outside the store must be pinned before the first call.
func (f *Files) Collect(ctx context.Context, now time.Time) (err error) {
	c := &f.collector
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sweptAt == nil {
		c.sweptAt, err = map[Stream]time.Time{}, f.lookForLost()
	}
	_, urgent := f.room()
	recount := map[uint16]bool{}
	for shard := range c.recount.Range {
		c.recount.Delete(shard)
		recount[shard.(uint16)] = true
	}
	budget := stepFiles * f.fullBytes(Packs)
	for s, files := range f.list() {
		rest := c.restFor(s, files, urgent || s.Kind == Stages)
		if c.sweptAt[s].IsZero() { // A start must not sweep all at once.
			c.sweptAt[s] = now.Add(-rest / 16 * time.Duration(s.Shard%16))
		}
		if !recount[s.Shard] && now.Sub(c.sweptAt[s]).Abs() < rest || budget <= 0 || ctx.Err() != nil {
			continue
		}
		left, failure := f.sweep(ctx, s, files, 0, &budget)
		if err = errors.Join(err, failure); !left.forBudget || failure != nil {
			c.sweptAt[s] = now
		}
	}
	if len(c.doomed) == 0 {
		c.since = now
	}
	urgent = urgent || len(recount) > 0 || sizeOf(c.doomed) >= flushBytes || now.Sub(c.since).Abs() >= flushAfter
	return errors.Join(err, f.free(ctx, urgent))
}

// heldUp reports whether views keep so many values on the disk twice that no more are to be moved.
func (f *Files) heldUp() bool {
	var twice int64
	for _, d := range f.collector.dying {
		for _, file := range d.files {
			twice += file.live
		}
	}
	return twice >= mostTwice*f.fullBytes(Packs)
}

func sizeOf(files []*file) (bytes int64) {
	for _, file := range files {
		bytes += file.size.Load()
	}
	return bytes
}

func (c *collector) restFor(s Stream, files []*file, hurry bool) time.Duration {
	rest := time.Duration((sizeOf(files)+c.small[s]*smallValueBytes)/sweptPerSecond) * time.Second
	if hurry {
		rest /= hurried
	}
	return max(rest, leastRest)
}

// free takes doomed files as far towards their deletion as they can go now.
func (f *Files) free(ctx context.Context, flush bool) (err error) {
	c := &f.collector
	if flush && len(c.doomed) > 0 {
		after, err := f.flush(ctx)
		if err != nil {
			return err
		}
		c.dying, c.doomed = append(c.dying, &dying{files: c.doomed, after: after}), nil
	}
	if len(c.dying) == 0 {
		return nil
	}
	views := f.db.Metrics().Snapshots
	for _, d := range c.dying {
		if d.readers == nil && (views.Count == 0 || views.EarliestSeqNum > d.after) {
			d.readers = f.readers.Swap(new(generation))
		}
	}
	for ; len(c.dying) > 0 && c.dying[0].readers != nil && c.dying[0].readers.readers.Load() == 0; c.dying = c.dying[1:] {
		err = errors.Join(err, f.remove(c.dying[0].files))
	}
	return err
}

// flush makes all commits so far durable, and returns a number that follows theirs.
func (f *Files) flush(ctx context.Context) (pebble.SeqNum, error) {
	b := f.db.NewBatch()
	defer b.Close()
	if err := errors.Join(b.Delete(unusedKey, nil), b.Commit(pebble.NoSync)); err != nil {
		return 0, err
	}
	flushed, err := f.db.AsyncFlush()
	if err != nil {
		return 0, err
	}
	select {
	case <-flushed:
		return b.SeqNum(), nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// remove leaves a file that it cannot delete to a later sweep.
func (f *Files) remove(files []*file) (err error) {
	for _, file := range files {
		file.doomed = false
		// That also closes it for writing.
		failure := f.syncTail(&f.shard(file.stream.Shard).tails[file.stream.Kind])
		if f.handles.close(file.id); failure == nil {
			failure = f.FS.Remove(f.path(file))
		}
		if failure != nil && !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
			continue
		}
		f.mu.Lock()
		delete(f.all, file.id)
		f.mu.Unlock()
		f.bytes.Add(-file.size.Load())
	}
	return errors.Join(err, f.syncDir())
}

// Mark ends the files that are being written. It returns a number above those of all files and marks so far, or 0 if there are no files.
func (f *Files) Mark() File {
	if f == nil {
		return 0
	}
	f.collector.mu.Lock() // A move may have read a value that has been deleted since.
	defer f.collector.mu.Unlock()
	for _, files := range f.list() {
		f.seal(files[len(files)-1])
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.all) == 0 {
		return 0
	}
	f.next++
	return f.next
}

// Erasure says how far Erase has come.
type Erasure int

// The outcomes of a step.
const (
	Erased     Erasure = iota // no file before the mark has a byte that was dead when the mark was made
	Erasing                   // the next step can follow at once
	Pinned                    // what is left waits for the Raft log
	BeingRead                 // or for a view to close
	OutOfSpace                // or for room
)

// Erase rewrites about a gigabyte of the files before a mark that hold any dead byte.
// An error means that some stream cannot be rid of them. It does not hold up the others.
func (f *Files) Erase(ctx context.Context, mark File) (outcome Erasure, err error) {
	c := &f.collector
	c.mu.Lock()
	defer c.mu.Unlock()
	f.mu.Lock()
	f.next = max(f.next, mark) // The mark may be from before a restart.
	f.mu.Unlock()
	if f.heldUp() {
		return BeingRead, f.free(ctx, true)
	}
	budget, cramped, pinned := stepFiles*f.fullBytes(Packs), false, false
	unclean := func(file *file) bool { return file.id < mark && file.cleanAt < mark && !file.doomed }
	for s, files := range f.list() {
		if !slices.ContainsFunc(files, unclean) {
			continue
		} else if budget <= 0 || ctx.Err() != nil {
			outcome = Erasing
			break
		}
		left, failure := f.sweep(ctx, s, files, mark, &budget)
		if left.forBudget && failure == nil {
			outcome = Erasing
		}
		err, cramped, pinned = errors.Join(err, failure), cramped || left.forRoom, pinned || left.forPins
	}
	before := f.bytes.Load()
	err = errors.Join(err, f.free(ctx, true), ctx.Err())
	switch {
	case outcome == Erasing, cramped && f.bytes.Load() < before:
		return Erasing, err
	case pinned:
		return Pinned, err
	case slices.ContainsFunc(c.dying, func(d *dying) bool { return slices.ContainsFunc(d.files, func(f *file) bool { return f.id < mark }) }):
		return BeingRead, err
	case cramped:
		return OutOfSpace, err
	}
	return Erased, err
}
