package store

import (
	"fmt"
	"sync"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/internal/pack"
)

// A record's stored form is the CID's codec and the record, from which the CID is
// computed again on reading. A record of a collection that is not mirrored is
// stored as a zero and its CID, so that the tree can still be checked.

func storedLen(e atp.Entry) int {
	if e.Record == nil {
		return 1 + len(e.CID)
	}
	return 1 + len(e.Record)
}

func appendStored(dst []byte, e atp.Entry) []byte {
	if e.Record == nil {
		return append(append(dst, 0), e.CID[:]...)
	}
	return append(append(dst, e.CID.Codec()), e.Record...)
}

// checkStored refuses a value that is not a stored form.
func checkStored(r kv.Row) error {
	if len(r.Value) == 0 || r.Value[0] == 0 && len(r.Value) != 1+len(atp.CID{}) {
		return fmt.Errorf("%w: record %q", ErrCorrupt, r.Key)
	}
	return nil
}

func entryOf(r kv.Row) (atp.Entry, error) {
	e := atp.Entry{Path: string(r.Key)}
	err := checkStored(r)
	switch {
	case err != nil:
	case r.Value[0] == 0:
		e.CID = atp.CID(r.Value[1:])
	default:
		e.Record = r.Value[1:]
		e.CID = atp.SumCID(r.Value[0], e.Record)
	}
	return e, err
}

// Packer writes a sorted run of records into a copy.
type Packer struct {
	copy    uint64
	scratch []byte
	writer  *pack.Writer
}

var packers = sync.Pool{New: func() any { return &Packer{writer: pack.NewWriter()} }}

// NewPacker returns a packer for a copy, which writes in a cluster version. Close it.
func NewPacker(copyID uint64, version int) *Packer {
	p := packers.Get().(*Packer)
	p.copy = copyID
	p.writer.Reset(version)
	return p
}

// Close recycles the packer's buffers.
func (p *Packer) Close() { packers.Put(p) }

// Add takes the next record, and adds a pack to w when one is full.
func (p *Packer) Add(w *Writes, e atp.Entry) {
	p.scratch = appendStored(append(p.scratch[:0], e.Path...), e)
	p.add(w, p.scratch[:len(e.Path)], p.scratch[len(e.Path):])
}

func (p *Packer) add(w *Writes, path, stored []byte) {
	if full := p.writer.Add(path, stored); full {
		p.Flush(w)
	}
}

// Flush adds the unfinished pack to w.
func (p *Packer) Flush(w *Writes) {
	if last, packed := p.writer.Finish(); packed != nil {
		w.Set(append(w.Shard.Key(kv.TagPack).U64(p.copy), last...), packed)
	}
}

func DecodePack(packed []byte) ([]kv.Row, error) {
	rows, err := pack.Decode(packed)
	return rows, packDamage(err)
}

// OnlyPath is decodePack for a reader that wants nothing past one path.
func OnlyPath(path []byte) func([]byte) ([]kv.Row, error) {
	return func(packed []byte) ([]kv.Row, error) {
		rows, err := pack.Seek(packed, path)
		return rows, packDamage(err)
	}
}

func packDamage(err error) error {
	if err != nil {
		return fmt.Errorf("%w: pack: %w", ErrCorrupt, err)
	}
	return nil
}
