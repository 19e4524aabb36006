package store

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
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// EraseEvery is the time from the start of one pass to the next. With RewriteAfter and two days for
	// the pass itself, it keeps the time that a purged record stays on a disk under 30 days.
	EraseEvery = 21 * 24 * time.Hour
	// eraseTables is how many tables of the last level make one step.
	eraseTables = 16
)

// Eraser takes deleted rows off the disk. Left to itself, Pebble may keep one for good: it compacts only where
// much is written, and rewrites only the blob files with much garbage. A pass writes every table and blob file
// anew, which also gathers the many small blob files that flushes leave. The zero value is ready for Open.
type Eraser struct {
	rewriting atomic.Bool // compactions copy the values in blob files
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
}

// readOwn decodes one of the node's own rows. It leaves a zero value if that fails, since saving it again is the cure.
func readOwn[T any](db *pebble.DB, k []byte) (row T) {
	if _, err := (View{Reader: db}).get(k, func(value []byte) error { return cbor.Unmarshal(value, &row) }); err != nil {
		return *new(T)
	}
	return row
}

func saveOwn(db *pebble.DB, k []byte, row any) error {
	value, err := cbor.Marshal(row)
	must(err)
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
	switch {
	case p.From != nil:
		worked = true
		if p.From, err = e.rewrite(ctx, db, p.From); ctx.Err() != nil {
			return false, ctx.Err()
		} else if errors.Is(err, ErrNoRoom) {
			return false, err // The step is made again.
		}
		p.Failed = p.Failed || err != nil
	case p.Began == 0 || p.Began > now:
		p.Began = now
	case p.Began.Add(every) <= now:
		p, worked = erasure{Began: now, From: []byte{0}}, true
	default:
		return false, nil
	}
	return worked, errors.Join(err, saveOwn(db, erasureKey, p))
}

// rewrite returns the key to go on from, or nil at the end.
func (e *Eraser) rewrite(ctx context.Context, db *pebble.DB, from []byte) (next []byte, err error) {
	levels, err := db.SSTables(pebble.WithKeyRangeFilter(from, endOfKeys))
	if err != nil {
		return from, err
	}
	to := endOfKeys
	if last := levels[len(levels)-1]; len(last) > eraseTables {
		next = bytes.Clone(last[eraseTables].Smallest.UserKey)
		to = next
	}
	// This brings the deletions to their rows.
	if err := db.Compact(ctx, from, to, false); err != nil {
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
		if k := table.Smallest.UserKey; len(k) < 3 || k[2] != tagMerged || table.Virtual {
			if err := touch(db, k, table.Largest.UserKey); err != nil {
				return next, err
			}
		}
	}
	return next, db.Compact(ctx, from, to, false)
}

// touch writes something between two keys, or on the first, that changes no row.
func touch(db *pebble.DB, first, last []byte) error {
	unused := append(bytes.Clone(first), "\x00"+rand.Text()...)
	if bytes.Compare(unused, last) < 0 {
		return db.Delete(unused, pebble.NoSync)
	}
	return db.RangeKeyDelete(first, unused, pebble.NoSync) // The store has no range keys.
}
