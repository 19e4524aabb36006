package store

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/larkfeed/atmirror/internal/atp"
)

// A pack is a zstd frame of records in path order. Each is the length of the
// prefix that its path shares with the one before, the rest of the path, and
// its stored form, the last two after their lengths.
//
// The stored form is the CID's codec and the record, from which the CID is
// computed again on reading. A record of a collection that is not mirrored is
// stored as a zero and its CID, so that the tree can still be checked.

// packBytes is a pack's size before compression. Reading one old record costs
// the decompression of one pack.
const packBytes = 32 << 10

var (
	encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithSingleSegment(true), zstd.WithLowerEncoderMem(true))
	decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(64<<20))
)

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

func (r row) entry() (atp.Entry, error) {
	e := atp.Entry{Path: string(r.key)}
	switch {
	case len(r.value) > 0 && r.value[0] != 0:
		e.Record = r.value[1:]
		e.CID = atp.SumCID(r.value[0], e.Record)
	case len(r.value) == 1+len(e.CID):
		e.CID = atp.CID(r.value[1:])
	default:
		return e, fmt.Errorf("%w: record %q", ErrCorrupt, e.Path)
	}
	return e, nil
}

// Packer writes a sorted run of records into a copy.
type Packer struct {
	copy       uint64
	raw, last  []byte
	compressed []byte
}

var packers = sync.Pool{New: func() any { return new(Packer) }}

// NewPacker returns a packer for a copy. Close it.
func NewPacker(copyID uint64) *Packer {
	p := packers.Get().(*Packer)
	p.copy, p.raw, p.last = copyID, p.raw[:0], p.last[:0]
	return p
}

// Close recycles the packer's buffers.
func (p *Packer) Close() { packers.Put(p) }

// Add takes the next record, and adds a pack to w when one is full.
func (p *Packer) Add(w *Writes, e atp.Entry) {
	shared := 0
	for shared < min(len(p.last), len(e.Path)) && p.last[shared] == e.Path[shared] {
		shared++
	}
	p.raw = binary.AppendUvarint(p.raw, uint64(shared))
	p.raw = append(binary.AppendUvarint(p.raw, uint64(len(e.Path)-shared)), e.Path[shared:]...)
	p.raw = appendStored(binary.AppendUvarint(p.raw, uint64(storedLen(e))), e)
	p.last = append(p.last[:shared], e.Path[shared:]...)
	if len(p.raw) >= packBytes {
		p.Flush(w)
	}
}

// Flush adds the unfinished pack to w.
func (p *Packer) Flush(w *Writes) {
	if len(p.raw) == 0 {
		return
	}
	p.compressed = encoder.EncodeAll(p.raw, p.compressed[:0])
	w.set(append(w.Shard.key(tagPack).u64(p.copy), p.last...), p.compressed)
	p.raw, p.last = p.raw[:0], p.last[:0]
}

func decodePack(pack []byte) ([]row, error) {
	raw, err := decoder.DecodeAll(pack, nil)
	if err != nil {
		return nil, fmt.Errorf("%w: pack: %w", ErrCorrupt, err)
	}
	rows := make([]row, 0, len(raw)/160+1)
	paths := make([]byte, 0, len(raw)/4)
	var last []byte
	for c := (codec{in: raw}); len(c.in) > 0; {
		shared, suffix, value := c.readUint(), c.readBytes(), c.readBytes()
		if c.failed || shared > uint64(len(last)) {
			return nil, fmt.Errorf("%w: pack", ErrCorrupt)
		}
		start := len(paths)
		paths = append(append(paths, last[:shared]...), suffix...)
		last = paths[start:]
		rows = append(rows, row{key: last, value: value[:len(value):len(value)]})
	}
	return rows, nil
}
