package store

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/internal/pack"
)

// A record's stored form is the CID's codec and the record, from which the CID is
// computed again on reading. A record of a collection that is not mirrored is
// stored as a zero and its CID, so that the tree can still be checked.
//
// A codec may be zero too. If such a record could itself be taken for a CID, it follows escapedZero, which is no codec.
//
// From version.Seventh, a refused record is refusedMark and its CID, and one that is not mirrored and whose hash is not SHA-256 is otherHashMark and its CID.
// Those CIDs may have any length. From version.Eighth, any form may follow pack.FirstSeenMark and the time at which the record was first seen.
const escapedZero, refusedMark, otherHashMark = 0x80, 0x81, 0x82

func isCID(b []byte) bool { return len(b) == len(atp.CID{}) && atp.CID(b).Valid() }

func needsEscape(e atp.Entry) bool { return e.CID.Codec() == 0 && isCID(e.Record) }

// NeedsSeventh reports whether a record can be stored only from version.Seventh.
func NeedsSeventh(e atp.Entry) bool {
	return e.Refused() || e.Record == nil && !e.CID.IsZero() && !e.CID.Valid()
}

// Unescaped is the other reading of an entry that has only a CID: before there was an escape, those bytes
// may have been a record. Only a signed tree can tell which reading is right.
func Unescaped(e atp.Entry) atp.Entry {
	if e.Record != nil || !e.CID.Valid() {
		return e
	}
	record := bytes.Clone(e.CID[:])
	return atp.Entry{Path: e.Path, CID: atp.SumCID(0, record), Record: record, FirstSeen: e.FirstSeen}
}

const firstSeenBytes = 1 + atp.MicrosBytes

// storedLen is the most that appendStored adds.
func storedLen(e atp.Entry) int {
	if len(e.Record) == 0 {
		return firstSeenBytes + 1 + max(len(e.CID), len(e.Odd))
	}
	return firstSeenBytes + 1 + len(e.Record)
}

func appendStored(dst []byte, e atp.Entry) []byte {
	if e.FirstSeen != 0 {
		dst = e.FirstSeen.Append(append(dst, pack.FirstSeenMark))
	}
	switch {
	case e.Refused():
		return append(append(dst, refusedMark), e.Odd.Or(&e.CID)...)
	case e.Record == nil && !e.CID.Valid():
		return append(append(dst, otherHashMark), e.Odd.Or(&e.CID)...)
	case e.Record == nil:
		return append(append(dst, 0), e.CID[:]...)
	case needsEscape(e):
		return append(append(dst, escapedZero), e.Record...)
	}
	return append(append(dst, e.CID.Codec()), e.Record...)
}

// storedOf reads a stored form, which is never empty. The record is nil if only its CID is kept.
func storedOf(r kv.Row) Stored {
	s, form := Stored{Path: r.Key}, r.Value
	if form[0] == pack.FirstSeenMark && len(form) > firstSeenBytes {
		s.FirstSeen, form = atp.MicrosFrom(form[1:]), form[firstSeenBytes:]
	}
	s.Codec, s.Record = form[0], form[1:]
	switch {
	case s.Codec == escapedZero:
		s.Codec = 0
	case s.Codec == refusedMark:
		s.Record, s.cid = atp.Record{}, s.Record
	case s.Codec == otherHashMark, s.Codec == 0 && isCID(s.Record):
		s.Record, s.cid = nil, s.Record
	}
	return s
}

func entryOf(r kv.Row) atp.Entry {
	s := storedOf(r)
	cid, odd := s.CID()
	return atp.Entry{Path: string(r.Key), CID: cid, Record: s.Record, FirstSeen: s.FirstSeen, Odd: odd}
}

// Packer writes a sorted run of records into a copy.
type Packer struct {
	copy    uint64
	scratch []byte
	writer  *pack.Writer
}

var packers = sync.Pool{New: func() any { return &Packer{writer: pack.NewWriter()} }}

// NewPacker returns a packer for a copy. Close it.
func NewPacker(copyID uint64) *Packer {
	p := packers.Get().(*Packer)
	p.copy = copyID
	p.writer.Reset()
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

// Err must be nil before the packs are published.
func (p *Packer) Err() error { return p.writer.Err() }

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
