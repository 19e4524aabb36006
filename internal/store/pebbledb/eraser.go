package pebbledb

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// EraseEvery is the time from the start of one pass to the next. With RewriteAfter and two days for
	// the pass itself, it keeps the time that a purged record stays on a disk under 30 days.
	EraseEvery = 21 * 24 * time.Hour
	// failedEvery takes its place after a pass that has left files out.
	failedEvery = 24 * time.Hour
	// eraseTables is how many tables of the last level make one step, if the disk has room for them.
	eraseTables = 16
)

// Eraser takes deleted rows off the disk. Left to itself, Pebble may keep one for good: it compacts only where
// much is written, and rewrites only the blob files with much garbage. A pass writes every table and blob file
// anew, and then each bulk file that has any garbage. The zero value is ready for Open.
type Eraser struct {
	rewriting atomic.Bool               // compactions copy the values in blob files
	passing   atomic.Bool               // a pass is under way
	failed    atomic.Bool               // a step has, and no pass has ended since in which none did
	fences    atomic.Pointer[[2][]byte] // where new tables end during a step
	pinned    atomic.Bool               // the last step for bulk files waited for the Raft log
	sched     *sched.Scheduler
	room      *room
	fs        vfs.FS
	dir       string
	mu        syncx.LongMutex // is held to change the erasure
}

// erasure is how far a node's pass has come. Like Scrub, it is not replicated.
type erasure struct {
	Began actor.Time `cbor:"1,keyasint"`
	From  []byte     `cbor:"2,keyasint,omitempty"` // nil between passes
	// Failed is set if a step of the pass did.
	Failed bool `cbor:"3,keyasint,omitempty"`
	// Files marks the bulk files, from when the tables are done until those are erased too.
	Files uint64 `cbor:"4,keyasint,omitempty"`
}

func newPass(now actor.Time) erasure { return erasure{Began: now, From: []byte{0}} }

func (p erasure) ended() bool { return p.From == nil && p.Files == 0 }

// readOwn decodes one of the node's own rows. It leaves a zero value if that fails, since saving it again is the cure.
func readOwn[T any](db *pebble.DB, k []byte) (row T) {
	if _, err := kv.Get(db, k, func(value []byte) error { return cbor.Unmarshal(value, &row) }); err != nil {
		return *new(T)
	}
	return row
}

func saveOwn(db *pebble.DB, k []byte, row any) error {
	value, err := cbor.Marshal(row)
	if err != nil {
		return err
	}
	return db.Set(k, value, pebble.NoSync)
}

var erasureKey = []byte{0xff, 0xfe, 'e'}

// endOfKeys is above every key in the store.
var endOfKeys = bytes.Repeat([]byte{0xff}, 32)

// Step rewrites about a gigabyte if a pass is due or under way, and reports whether one was. It goes on after a
// step that failed, so that a damaged file does not keep the rest from being erased.
func (e *Eraser) Step(ctx context.Context, db *pebble.DB, now actor.Time, every time.Duration) (worked bool, err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	p := readOwn[erasure](db, erasureKey)
	due := p.Began.Add(every) <= now || p.Failed && p.Began.Add(failedEvery) <= now
	switch {
	case p.From != nil:
		worked = true
		e.passing.Store(true)
		if p.From, err = e.rewrite(ctx, db, p.From); ctx.Err() != nil {
			return false, ctx.Err()
		} else if errors.Is(err, ErrNoRoom) {
			return false, err // The step is made again.
		}
		if p.Failed = p.Failed || err != nil; p.From == nil {
			p.Files = uint64(bulk.Of(db).Mark())
		}
	case p.Files != 0:
		var left bulk.Erasure
		if left, err = bulk.Of(db).Erase(e.sched.For(ctx, sched.Merge), bulk.File(p.Files)); ctx.Err() != nil {
			return false, ctx.Err()
		}
		e.pinned.Store(left == bulk.Pinned)
		switch p.Failed, worked = p.Failed || err != nil, true; {
		case left == bulk.Erased:
			p.Files = 0
		case left == bulk.Erasing:
		case due: // What it waits for must not hold up the tables' next pass, which takes these files over.
			p = newPass(now)
		case left == bulk.BeingRead:
			syncx.Sleep(ctx, wipePoll)
		case left == bulk.Pinned:
			worked = false
		default:
			worked, err = false, errors.Join(err, ErrNoRoom)
		}
	case p.Began == 0 || p.Began > now:
		p.Began = now
	case due:
		p, worked = newPass(now), true
	default:
		return false, nil
	}
	if p.Failed || p.ended() {
		e.failed.Store(p.Failed)
	}
	e.passing.Store(p.From != nil)
	return worked, errors.Join(err, saveOwn(db, erasureKey, p))
}

// Resume recalls a pass from before the start. It then frees its garbage, for which its next Step may be waiting.
func (e *Eraser) Resume(db *pebble.DB) {
	p := readOwn[erasure](db, erasureKey)
	e.passing.Store(p.From != nil)
	e.failed.Store(p.Failed)
}

// Failed reports whether a pass has left files out, and no later one has made up for that.
func (e *Eraser) Failed() bool { return e.failed.Load() }

// WaitsForLog reports whether the Raft log's entries keep bulk files from being erased.
func (e *Eraser) WaitsForLog() bool { return e.pinned.Load() }

// Collect frees the bulk files' garbage until ctx ends. The Raft log must have pinned its files.
func (e *Eraser) Collect(ctx context.Context, db *pebble.DB, failed func(error)) {
	for ctx = e.sched.For(ctx, sched.Merge); syncx.Sleep(ctx, bulk.CollectEvery); sched.Done(ctx) {
		if err := bulk.Of(db).Collect(ctx, time.Now()); err != nil && ctx.Err() == nil {
			failed(err)
		}
	}
}

// mostGarbage is the part of the blob files that may be dead before Pebble rewrites some. A pass copies
// values long before it is done with their files, so on a tight disk it needs that room back sooner.
func (e *Eraser) mostGarbage() float64 {
	if e.passing.Load() && e.room.tight() {
		return tightGarbage
	}
	return usualGarbage
}

// rewrite returns the key to go on from, or nil at the end.
func (e *Eraser) rewrite(ctx context.Context, db *pebble.DB, from []byte) (next []byte, err error) {
	levels, err := db.SSTables(pebble.WithKeyRangeFilter(from, endOfKeys))
	if err != nil {
		return from, err
	}
	to := endOfKeys
	if last := levels[len(levels)-1]; len(last) > eraseTables {
		to = justAfter(last[eraseTables-1].Largest.UserKey)
	}
	defer e.fences.Store(nil)
	if to, err = e.settle(ctx, db, from, to); !bytes.Equal(to, endOfKeys) {
		next = to
	}
	if err != nil {
		return next, err
	}
	if levels, err = db.SSTables(pebble.WithKeyRangeFilter(from, to)); err != nil {
		return next, err
	}
	e.rewriting.Store(true)
	defer e.rewriting.Store(false)
	// A compaction passes over a table that nothing lies on, so each gets a write that changes no row.
	// Merged layers are deleted whole, and have no blob files. A virtual table is what is left of a file with several.
	for _, table := range slices.Concat(levels...) {
		if k := table.Smallest.UserKey; len(k) < 3 || k[2] != kv.TagMerged || table.Virtual {
			if bytes.Compare(k, from) < 0 {
				k = from
			}
			if err := touch(db, k, table.Largest.UserKey); err != nil {
				return next, err
			}
		}
	}
	return next, db.Compact(ctx, from, to, false)
}

// settle brings the deletions in a range to their rows, and returns the end of as much of it as can be written anew.
func (e *Eraser) settle(ctx context.Context, db *pebble.DB, from, to []byte) (end []byte, err error) {
	for to = e.narrow(db, from, to); ; to = end {
		// Else a table of live writes would take all that it lies on into the step. Compact includes its last key.
		e.fences.Store(&[2][]byte{from, justAfter(to)})
		if err := db.Compact(ctx, from, to, false); err != nil {
			return to, err
		}
		if end = e.narrow(db, from, to); bytes.Equal(end, to) {
			return to, nil
		}
	}
}

// narrow leaves tables out at the end of a range until the rest takes half of a compaction's room, or only one is left.
func (e *Eraser) narrow(db *pebble.DB, from, to []byte) []byte {
	levels, err := db.SSTables(pebble.WithKeyRangeFilter(from, to))
	if err != nil {
		return to
	}
	most := e.room.available() / 2
	for last := levels[len(levels)-1]; len(last) > 1; last = last[:len(last)-1] {
		if size, err := db.EstimateDiskUsage(from, to); err != nil || size <= most {
			break
		}
		to = justAfter(last[len(last)-2].Largest.UserKey)
	}
	return to
}

func justAfter(k []byte) []byte { return append(bytes.Clone(k), 0) }

// spanPolicy is the store's, and also ends tables at the fences.
func (e *Eraser) spanPolicy(first []byte) (pebble.SpanPolicy, []byte, error) {
	policy, end := spanPolicy(first)
	if fences := e.fences.Load(); fences != nil {
		for _, fence := range fences {
			if bytes.Compare(first, fence) < 0 && (end == nil || bytes.Compare(fence, end) < 0) {
				end = fence
			}
		}
	}
	return policy, end, nil
}

// touch writes something between two keys, or on the first, that changes no row.
func touch(db *pebble.DB, first, last []byte) error {
	unused := append(bytes.Clone(first), "\x00"+rand.Text()...)
	if bytes.Compare(unused, last) < 0 {
		return db.Delete(unused, pebble.NoSync)
	}
	return db.RangeKeyDelete(first, unused, pebble.NoSync) // The store has no range keys.
}
