package verify

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"sync"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify/car"
	"github.com/larkfeed/atmirror/internal/verify/flaw"
	"github.com/larkfeed/atmirror/internal/verify/mst"
	"github.com/larkfeed/atmirror/internal/verify/spool"
)

// Many paths may share one record, so a small export can stand for a huge repo. A walk yields at
// most maxExpansion times the export's size, plus freeExpansionBytes.
const (
	maxExpansion       = 16
	freeExpansionBytes = 32 << 20
)

const (
	entryBytes    = 96 // of an atp.Entry
	pathSlabBytes = 4 << 10
)

// walk visits an export's trees. A block's mark says that everything under it is at hand.
type walk struct {
	x    *Export
	tree mst.Walker
	fn   func(atp.Entry) error // nil when only looking for holes

	nodes [mst.MaxLayers]struct {
		ref spool.Ref
		buf []byte
	}
	// Entries whose records are yet to be looked for, so that it can be done for many at once.
	due     []dueEntry
	dueCIDs []atp.CID

	record   []byte
	paths    strings.Builder // paths are cut from slabs, to save an allocation each
	yielded  int64           // bytes of paths and records
	borrowed int64           // the part of that which came from Fallback

	// The entries of the last walk, while they fit in as much memory again as the blocks may take.
	kept      []atp.Entry
	keptBytes int64
	keptRoot  atp.CID // none unless kept is whole
}

type dueEntry struct {
	path string
	odd  atp.OddCID
}

var walks = sync.Pool{New: func() any { return new(walk) }}

func (x *Export) walker() *walk {
	if x.walk == nil {
		x.walk = walks.Get().(*walk)
		x.walk.x = x
	}
	return x.walk
}

func (w *walk) release() {
	w.forget()
	w.x, w.fn = nil, nil
	walks.Put(w)
}

func (w *walk) forget() {
	clear(w.kept)
	w.kept, w.keptBytes, w.keptRoot = w.kept[:0], 0, atp.CID{}
}

func (w *walk) entries(root atp.CID, fn func(atp.Entry) error) error {
	if root == w.keptRoot && !root.IsZero() {
		for i := range w.kept {
			if i%spool.Batch == 0 {
				w.x.blocks.WarmRecords(w.kept[i:min(i+spool.Batch, len(w.kept))])
			}
			if err := fn(w.kept[i]); err != nil {
				return err
			}
		}
		return nil
	}
	if w.forget(); w.keeping() {
		w.kept = slices.Grow(w.kept, min(w.x.blocks.Len(), int(w.x.limits.MemoryBytes/entryBytes)))
	}
	err := w.run(root, fn)
	if err == nil && w.keeping() {
		w.keptRoot = root
	} else {
		w.forget()
	}
	return err
}

func (w *walk) keeping() bool { return w.x.InMemory() && w.keptBytes <= w.x.limits.MemoryBytes }

func (w *walk) run(root atp.CID, fn func(atp.Entry) error) error {
	w.fn, w.yielded, w.borrowed = fn, 0, 0
	err := w.tree.Walk(root, w)
	return cmp.Or(w.yieldDue(), err)
}

// Enter implements mst.Visitor.
func (w *walk) Enter(cid *atp.CID, depth int) ([]byte, error) {
	ref, err := w.x.blocks.Find(cid)
	switch {
	case err != nil:
		return nil, err
	case !ref.Found():
		return nil, flaw.Incomplete("tree node %s is missing", *cid)
	case w.fn == nil && ref.Marked():
		return nil, nil
	}
	w.nodes[depth].ref = ref
	block, err := w.x.blocks.Block(ref, &w.nodes[depth].buf)
	if err == nil && atp.Record(block).StandsFor(*cid) {
		return nil, flaw.Limit("tree node %s is larger than %d bytes", *cid, car.MaxBlockBytes)
	}
	return block, err
}

// Leave implements mst.Visitor.
func (w *walk) Leave(depth int) {
	if len(w.dueCIDs) == 0 {
		w.nodes[depth].ref.Mark()
	}
}

// Entry implements mst.Visitor.
func (w *walk) Entry(key []byte, value *atp.CID, odd atp.OddCID) error {
	if w.fn == nil {
		if ref, err := w.x.blocks.Find(value); err != nil || ref.Found() {
			return err
		}
	}
	w.due, w.dueCIDs = append(w.due, dueEntry{w.path(key), odd}), append(w.dueCIDs, *value)
	if w.fn != nil && len(w.dueCIDs) < spool.Batch {
		return nil
	}
	return w.yieldDue()
}

func (w *walk) yieldDue() error {
	due, cids := w.due, w.dueCIDs
	if w.due, w.dueCIDs = due[:0], cids[:0]; len(cids) > 1 {
		w.x.blocks.Warm(cids)
	}
	for i, e := range due {
		if err := w.yield(e.path, &cids[i], e.odd); err != nil {
			return err
		}
	}
	return nil
}

func (w *walk) yield(path string, value *atp.CID, odd atp.OddCID) error {
	ref, err := w.x.blocks.Find(value)
	if err != nil {
		return err
	}
	e := atp.Entry{Path: path, CID: *value, Odd: odd}
	switch {
	case ref.Found():
		e.Record, err = w.x.blocks.Block(ref, &w.record)
	case !value.Valid():
		e.Record = atp.Record{}
	default:
		e.Record, err = w.borrow(e.Path, value)
	}
	if err != nil {
		return err
	}
	w.yielded += int64(len(e.Path) + len(e.Record))
	if limit := min(w.x.limits.MaxBytes, freeExpansionBytes+maxExpansion*w.x.Size()+w.borrowed); w.yielded > limit {
		return flaw.Limit("export of %d bytes holds more than %d bytes of records", w.x.Size(), limit)
	}
	if w.fn == nil {
		return nil
	}
	if w.keptBytes += int64(entryBytes + len(e.Path) + len(odd)); !ref.Found() {
		w.keptBytes += int64(len(e.Record))
	}
	if w.keeping() {
		w.kept = append(w.kept, e)
	}
	return w.fn(e)
}

// path returns key as a string. It need not be a valid path.
func (w *walk) path(key []byte) string {
	if w.paths.Cap()-w.paths.Len() < len(key) {
		w.paths.Reset()
		w.paths.Grow(pathSlabBytes)
	}
	w.paths.Write(key)
	return w.paths.String()[w.paths.Len()-len(key):]
}

// borrow asks Fallback for a record. A wrong answer leaves the hole as it was.
func (w *walk) borrow(path string, cid *atp.CID) ([]byte, error) {
	if w.x.Fallback != nil {
		own := w.x.Fallback(path)
		if own.Refused() && own.CID == *cid || own.Record != nil && atp.SumCID(cid.Codec(), own.Record) == *cid {
			w.borrowed += int64(len(own.Record))
			return bytes.Clone(own.Record), nil
		}
	}
	return nil, flaw.Incomplete("record %s of %.80q is missing", *cid, path)
}
