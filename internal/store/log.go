package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// An app's log is a string of bytes, and a position is an offset in it. Each
// item is a head (its repo and four flags), its length and its data. The string
// is stored in segments, each under the position of its end. The items of a
// large change are written ahead as a run; its segment then holds only the
// run's ID and length.

const (
	segmentInline = 0
	segmentRun    = 1
)

// An item's head.
const (
	itemMore        = 1 // its change goes on
	itemErased      = 2 // see erase.go
	itemRepoShift   = 2
	itemWithdraws   = 1 << (itemRepoShift + 32) // its change is a withdrawal
	itemNamesPurged = itemWithdraws << 1        // it is not the app's, but holds the DID of a purged repo
)

// ErrLogPosition reports a position that is not the end of a stored item.
var ErrLogPosition = errors.New("not a position in the log")

// Items is a string of whole log items.
type Items struct {
	Bytes []byte
	Repo  uint32 // that they are about
	// Withdrawal says that they take a hidden account's records back.
	Withdrawal bool
	last       int // where the last item starts
}

// Continue marks the last item as one whose change goes on.
func (s *Items) Continue() {
	if len(s.Bytes) > 0 {
		s.Bytes[s.last] |= itemMore
	}
}

// Append adds an item that ends its change.
func (s *Items) Append(item []byte) {
	if s.Withdrawal {
		s.append(itemWithdraws, item)
	} else {
		s.append(0, item)
	}
}

// NamePurged adds the item that outlasts the erasure of the repo's own, so that a reader learns whose they were.
func (s *Items) NamePurged(did string) { s.append(itemNamesPurged, []byte(did)) }

func (s *Items) append(flags uint64, item []byte) {
	s.last = len(s.Bytes)
	s.Bytes = binary.AppendUvarint(s.Bytes, uint64(s.Repo)<<itemRepoShift|flags)
	s.Bytes = append(binary.AppendUvarint(s.Bytes, uint64(len(item))), item...)
}

// PutSegment writes items that end at a position.
func (w *Writes) PutSegment(app uint32, end uint64, items []byte) {
	k := w.Shard.Key(kv.TagLog).App(app).U64(end)
	op := w.batch.SetDeferred(len(k), 1+len(items))
	copy(op.Key, k)
	op.Value[0] = segmentInline
	copy(op.Value[1:], items)
	must(op.Finish())
}

// PutRunPart writes items that end at an offset in a run.
func (w *Writes) PutRunPart(run, end uint64, items []byte) {
	w.Set(w.Shard.Key(kv.TagRun).U64(run).U64(end), items)
}

// PutRun gives a run of the given length its place in the log.
func (w *Writes) PutRun(app uint32, end, run, length uint64) {
	w.Set(w.Shard.Key(kv.TagLog).App(app).U64(end), kv.Key{segmentRun}.U64(run).U64(length))
}

// LogHead returns the position at which an app's log ends.
func (v View) LogHead(a App) (uint64, error) {
	prefix := v.Shard.Key(kv.TagLog).App(a.ID)
	head := a.Start
	rd := reading{view: v}
	if it := rd.open(prefix.Clip().U64(a.Start), prefix.End()); it != nil && it.Last() {
		head = binary.BigEndian.Uint64(it.Key()[len(prefix):])
	}
	return head, rd.close()
}

// LogItem is one item of a log.
type LogItem struct {
	Data []byte
	End  uint64 // the position after it
	More bool   // the next item belongs to the same change

	start       uint64
	repo        uint32
	withdraws   bool
	namesPurged bool
}

// ReadLog returns the items after a position, until they fill maxBytes. If
// exact is false, the position may lie inside an item, which is then skipped.
func (v View) ReadLog(app uint32, from uint64, maxBytes int, exact bool) (items []LogItem, err error) {
	take := func(end uint64, segment []byte) (err error) {
		if items, err = appendItems(items, end, bytes.Clone(segment), from, exact); err != nil {
			return err
		}
		maxBytes -= int(min(end-from, uint64(len(segment))))
		return StopUnless(maxBytes > 0 || len(items) == 0)
	}
	err = v.ScanValues(v.Shard.Key(kv.TagLog).App(app), kv.Key(nil).U64(from+1), func(rest, value []byte) error {
		end := binary.BigEndian.Uint64(rest)
		if value[0] == segmentInline {
			return take(end, value[1:])
		}
		start := end - binary.BigEndian.Uint64(value[9:])
		run := append(v.Shard.Key(kv.TagRun), value[1:9]...)
		err := v.ScanValues(run, kv.Key(nil).U64(max(from, start)-start+1), func(rest, part []byte) error {
			return take(start+binary.BigEndian.Uint64(rest), part)
		})
		if err != nil {
			return err
		}
		return StopUnless(maxBytes > 0 || len(items) == 0)
	})
	return items, err
}

// appendItems appends those items of a segment that start at or after from.
func appendItems(items []LogItem, end uint64, segment []byte, from uint64, exact bool) ([]LogItem, error) {
	pos := end - uint64(len(segment))
	for c := (codec.Codec{In: segment}); len(c.In) > 0; {
		head, data := c.ReadUint(), c.ReadBytes()
		if c.Failed {
			return nil, fmt.Errorf("%w: log segment", ErrCorrupt)
		}
		start := pos
		pos = end - uint64(len(c.In))
		if exact && start < from && pos > from {
			return nil, ErrLogPosition
		} else if start >= from && head&itemErased == 0 {
			items = append(items, LogItem{data, pos, head&itemMore != 0, start, uint32(head >> itemRepoShift), head&itemWithdraws != 0, head&itemNamesPurged != 0})
		}
	}
	return items, nil
}

// TrimLog removes the segments that end at or before upTo, and returns where
// the log then starts.
func (w *Writes) TrimLog(v View, a App, upTo uint64) (start uint64, err error) {
	prefix := w.Shard.Key(kv.TagLog).App(a.ID).Clip()
	start = a.Start
	err = v.ScanKeys(prefix, kv.Key(nil).U64(a.Start+1), func(rest []byte, it *pebble.Iterator) error {
		end := binary.BigEndian.Uint64(rest)
		if end > upTo || w.Rows() >= trimRows {
			return errStop
		}
		start = end
		// Only a value of a pointer's size is worth fetching.
		if lazy := it.LazyValue(); lazy.Len() == 17 && it.Value()[0] == segmentRun {
			return w.deletePrefix(v, append(w.Shard.Key(kv.TagRun), it.Value()[1:9]...))
		}
		return nil
	})
	if err == nil && start > a.Start {
		w.DeleteRange(prefix.U64(a.Start), prefix.U64(start+1))
	}
	return start, err
}
