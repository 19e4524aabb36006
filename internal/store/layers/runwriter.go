package layers

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/internal/pagefile"
)

const (
	// A run has up to mostParts files, so that they all stay open, and a merge can free its inputs as it goes.
	mostParts, leastPartBytes = 32, 256 << 20
	// Runs made of less than gatheredRunBytes have filters, unless a file has over filteredCounters.
	filteredCounters = 1 << 23
)

var errNoRoom = errors.New("the disk has too little room for the index")

// runWriter makes a run of the rows of a merge.
type runWriter struct {
	*Merger
	run
	// purged has the repos whose entries are left out, each with its shard below it.
	purged *roaring64.Bitmap
	// keeps returns the shards that still have an app. If it is nil, all do.
	keeps     func(app uint32) shardSet
	partBytes int64
	// onPart, if set, follows each part but the last. The run then has all rows before a key, and no others.
	onPart func(next []byte) error

	out      *pagefile.Writer
	part     part
	page     pageWriter
	label    []byte // of the page
	filter   pebble.FilterWriter
	counters int
	small    bool
}

func (m *Merger) newRunWriter(inputBytes int64) *runWriter {
	w := &runWriter{Merger: m, run: run{ID: newID(), Apps: map[uint32]shardSet{}, reads: new(atomic.Int64)}, purged: roaring64.New()}
	w.partBytes, w.page.mark = max(m.leastPart, inputBytes/mostParts), wideMark
	if w.small = inputBytes < gatheredRunBytes; m.leastPart == 0 {
		w.partBytes = max(w.partBytes, leastPartBytes)
	}
	return w
}

// close deletes the files that no manifest has named.
func (w *runWriter) close() {
	if w.out != nil {
		w.out.Abandon()
		w.Index.removeFile(w.part.ID)
	}
	releaseAll(filesOf([]*run{&w.run}))
}

// write takes all the rows. It calls rest before each pause.
func (w *runWriter) write(ctx context.Context, rows *mergeRows, rest func()) error {
	app, droppable, purges := uint32(math.MaxUint32), w.droppableMinute(), !w.purged.IsEmpty()
	var keeps, has shardSet
	for n := 1; rows.next(); n++ {
		if n%pauseRows == 0 {
			rest()
			if err := pause(ctx); err != nil {
				return err
			}
		}
		if (app >= 0x80 || rows.Key[0] != byte(app)) && appOf(rows.Key) != app {
			if app, has = appOf(rows.Key), nil; w.keeps != nil {
				keeps = w.keeps(app)
			}
		}
		s, keep := shardOf(rows.Key), true
		if rows.kind == kindCounter {
			keep = codec.Varint(rows.Value) != 0 && !lapsed(nameOf(rows.Key), droppable)
		} else if rows.Deleted && w.Clean || purges && w.purged.Contains(binary.BigEndian.Uint64(rows.Key[len(rows.Key)-wideSuffix:])&^nameEnd) {
			keep = false
		}
		if !keep || w.keeps != nil && !keeps.has(s) {
			continue
		} else if err := w.add(&rows.Row, rows.kind); err != nil {
			return err
		}
		if !has.has(s) {
			has = append(shardSet(nil), has...) // A manifest may have it.
			has.add(s)
			w.Apps[app] = has
		}
	}
	if err := rows.checkCounts(); err != nil {
		return err
	}
	if w.out == nil && purges && !w.Clean { // The purges need a file.
		if err := w.beginPart(); err != nil {
			return err
		}
	}
	if w.out == nil {
		return nil
	}
	w.page.finish()
	sched.Done(ctx) // The rest waits for the disk.
	return errors.Join(w.out.Add(w.label, w.page.out), w.endPart())
}

func (w *runWriter) add(r *kv.Row, kind byte) error {
	if len(w.page.out) >= pageBytes {
		if err := w.endPage(r.Key); err != nil {
			return err
		}
	}
	if w.out == nil {
		if err := w.beginPart(); err != nil {
			return err
		}
	}
	if kind == kindCounter && w.filtered() {
		if name := nameOf(r.Key); len(w.page.out) == 0 || !bytes.Equal(name, w.page.last[:w.page.name]) {
			w.filter.AddKey(name)
			w.counters++
		}
	}
	w.page.add(r, true)
	return nil
}

func (w *runWriter) filtered() bool { return w.small && w.counters <= filteredCounters }

// endPage labels the next with as little of its first key as tells it from the last.
func (w *runWriter) endPage(next []byte) error {
	w.page.finish()
	if err := w.out.Add(w.label, w.page.out); err != nil {
		return err
	}
	w.label = append(w.label[:0], next[:atp.SharedPrefix(w.page.last, next)+1]...)
	if w.page.reset(); w.out.Size() < w.partBytes {
		return nil
	} else if err := w.endPart(); err != nil || w.onPart == nil {
		return err
	}
	return w.onPart(bytes.Clone(w.label))
}

func (w *runWriter) beginPart() (err error) {
	if len(w.Parts) > 0 && w.mostRoom() < w.partBytes {
		return errNoRoom
	}
	w.part, w.counters = part{ID: newID(), From: bytes.Clone(w.label), Checked: actor.At(time.Now())}, 0
	w.filter = keyFilter.NewWriter(pebble.TableFilter)
	w.out, err = w.Index.createFile(w.part.ID)
	return err
}

func (w *runWriter) endPart() (err error) {
	var filter, purged []byte
	if w.filtered() {
		filter = w.filter.Finish(nil)
	}
	if !w.Clean && !w.purged.IsEmpty() {
		purged, err = w.purged.ToBytes()
	}
	x, p, out := w.Index, w.part, w.out
	w.out = nil
	err = errors.Join(err, out.Finish(append(append(binary.AppendUvarint(nil, uint64(len(filter))), filter...), purged...)), syncDir(x.fs, x.dir))
	if p.Bytes = out.Size(); err == nil {
		p.file, err = x.openFile(p.ID, p.Bytes)
	}
	if err != nil {
		x.removeFile(p.ID)
		return err
	}
	p.file.needed.Store(false)
	w.Parts = append(w.Parts, p)
	return nil
}

// sofar returns the run for a manifest, or none if it has no file.
func (w *runWriter) sofar() []*run {
	if len(w.Parts) == 0 {
		return nil
	}
	r := w.run
	r.Parts, r.Apps = slices.Clone(r.Parts), maps.Clone(r.Apps)
	return []*run{&r}
}
