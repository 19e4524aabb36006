package pebbledb

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// A wipe is a pass of the [Eraser] that is begun for erasures, and that ends only
// once no file is left that can hold a row which was deleted before it.

const (
	wipePoll = 50 * time.Millisecond
	// slowestFlushing spaces the flushes that bring a large store's next manifest nearer.
	slowestFlushing = 5 * time.Second
)

var (
	wipesKey = []byte{0xff, 0xfe, 'w'}

	errPassIncomplete = errors.New("some files could not be written anew")
)

// Wipes is how far a node is with erasures. Each list counts them by shard. It is not replicated.
type Wipes struct {
	Done  map[int]uint32 `cbor:"1,keyasint,omitempty"`
	Doing map[int]uint32 `cbor:"2,keyasint,omitempty"` // empty between wipes
	// LastBlob is the newest blob file from before the wipe.
	LastBlob uint64 `cbor:"3,keyasint,omitempty"`
}

// ReadWipes returns the node's.
func ReadWipes(db *pebble.DB) Wipes {
	w := readOwn[Wipes](db, wipesKey)
	if w.Done == nil {
		w.Done = map[int]uint32{}
	}
	return w
}

// SaveDone writes them with no wipe under way.
func (w Wipes) SaveDone(db *pebble.DB) error { return saveOwn(db, wipesKey, Wipes{Done: w.Done}) }

// BeginWipe saves w, and has Step begin a new pass. It first waits for the readers that can still see rows which
// have been deleted, such as a backup, since compactions keep those rows.
func (e *Eraser) BeginWipe(ctx context.Context, db *pebble.DB, w Wipes) error {
	b := db.NewBatch()
	defer b.Close()
	if err := errors.Join(b.Delete(append(wipesKey[:3:3], 0), nil), b.Commit(pebble.NoSync)); err != nil {
		return err
	}
	err := poll(ctx, func() bool {
		readers := db.Metrics().Snapshots
		return readers.Count == 0 || readers.EarliestSeqNum > b.SeqNum()
	})
	if err == nil {
		_, w.LastBlob, err = e.numbered("", ".blob")
	}
	if err != nil {
		return err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	return errors.Join(saveOwn(db, erasureKey, newPass(actor.At(time.Now()))), saveOwn(db, wipesKey, w))
}

// AwaitPass returns once Step has ended the pass, and the files that it replaced are deleted. After an error, begin again.
// hurry runs while it waits for readers to close those files.
func (e *Eraser) AwaitPass(ctx context.Context, db *pebble.DB, w Wipes, hurry func(context.Context) (stop context.CancelFunc)) error {
	var pass erasure
	err := poll(ctx, func() bool {
		pass = readOwn[erasure](db, erasureKey)
		return pass.From == nil
	})
	if err == nil {
		err = db.Compact(ctx, erasureKey, wipesKey, false) // The pass has saved keys as its place.
	}
	if err == nil {
		defer hurry(ctx)()
		err = poll(ctx, func() bool {
			m := db.Metrics()
			return m.Table.ZombieCount == 0 && m.Table.ObsoleteCount == 0 && m.BlobFiles.ObsoleteCount == 0
		})
	}
	if err != nil {
		return err
	}
	oldest, _, err := e.numbered("", ".blob")
	if err == nil && (incomplete(db, pass) || oldest != 0 && oldest <= w.LastBlob) {
		return errPassIncomplete
	}
	return err
}

// AwaitFiles follows AwaitPass and the shredding of the Raft log. It returns once Step has erased the bulk files too, or
// reports false if the log must be shredded again. wake has Step called, and hurry is as in AwaitPass.
func (e *Eraser) AwaitFiles(ctx context.Context, db *pebble.DB, wake func(), hurry func(context.Context) (stop context.CancelFunc)) (bool, error) {
	defer hurry(ctx)()
	e.mu.Lock()
	e.pinned.Store(false)
	e.mu.Unlock()
	wake()
	var pass erasure
	err := poll(ctx, func() bool {
		pass = readOwn[erasure](db, erasureKey)
		return pass.ended() || e.pinned.Load()
	})
	if err == nil && pass.ended() && incomplete(db, pass) {
		err = errPassIncomplete
	}
	return pass.ended(), err
}

// incomplete allows for the loss of the node's own rows, after which a pass only seems to have ended.
func incomplete(db *pebble.DB, pass erasure) bool {
	kept, unread := kv.Get(db, wipesKey, func([]byte) error { return nil })
	return pass.Failed || !kept || unread != nil
}

// RenewManifest returns once Pebble has deleted its present manifests, which have the first and the last key of tables
// that are gone. It begins a new one only after many edits, so this flushes, the less often the larger the store.
func (e *Eraser) RenewManifest(ctx context.Context, db *pebble.DB) error {
	const prefix = "MANIFEST-"
	oldest, present, err := e.numbered(prefix, "")
	for err == nil && oldest <= present {
		if !syncx.Sleep(ctx, min(time.Duration(db.Metrics().Total().TablesCount)*time.Millisecond, slowestFlushing)) {
			return ctx.Err()
		}
		if err = errors.Join(saveOwn(db, wipesKey, ReadWipes(db)), db.Flush()); err == nil {
			oldest, _, err = e.numbered(prefix, "")
		}
	}
	return err
}

// numbered returns the lowest and the highest number of one kind of the store's files, or zeros.
func (e *Eraser) numbered(prefix, suffix string) (lowest, highest uint64, err error) {
	names, err := e.fs.List(e.dir)
	for _, name := range names {
		if n, err := strconv.ParseUint(strings.TrimSuffix(strings.TrimPrefix(name, prefix), suffix), 10, 64); err == nil {
			if highest = max(highest, n); lowest == 0 || n < lowest {
				lowest = n
			}
		}
	}
	return lowest, highest, err
}

// poll waits for a condition, ever more patiently.
func poll(ctx context.Context, holds func() bool) error {
	for rest := wipePoll; !holds(); rest = min(rest+wipePoll, time.Second) {
		if !syncx.Sleep(ctx, rest) {
			return ctx.Err()
		}
	}
	return nil
}
