package store

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/larkfeed/atmirror/internal/atp"
)

// A pack is records in path order. It starts with the bits that were lifted out
// of them, after their length, and the rest is a zstd frame. There each record
// is the length of the prefix that its path shares with the one before, the rest
// of the path after its length, and its stored form as lift leaves it.
//
// The stored form is the CID's codec and the record, from which the CID is
// computed again on reading. A record of a collection that is not mirrored is
// stored as a zero and its CID, so that the tree can still be checked.

// packBytes is a pack's size before compression. Reading one old record costs
// the decompression of one pack.
const packBytes = 32 << 10

var decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(64<<20))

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
	copy                     uint64
	size                     int // of the records in the unfinished pack
	raw, bits, last, scratch []byte
	// An encoder of its own stays in the cache of the core that uses the packer.
	encoder *zstd.Encoder
}

var packers = sync.Pool{New: func() any {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithSingleSegment(true), zstd.WithLowerEncoderMem(true), zstd.WithEncoderConcurrency(1))
	must(err)
	return &Packer{encoder: encoder}
}}

// NewPacker returns a packer for a copy. Close it.
func NewPacker(copyID uint64) *Packer {
	p := packers.Get().(*Packer)
	p.copy = copyID
	p.reset()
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
	p.scratch = appendStored(p.scratch[:0], e)
	p.raw, p.bits = lift(p.raw, p.bits, p.scratch)
	p.last = append(p.last[:shared], e.Path[shared:]...)
	if p.size += len(p.scratch) + len(e.Path) - shared; p.size >= packBytes {
		p.Flush(w)
	}
}

// Flush adds the unfinished pack to w.
func (p *Packer) Flush(w *Writes) {
	if len(p.raw) == 0 {
		return
	}
	p.scratch = p.encoder.EncodeAll(p.raw, append(binary.AppendUvarint(p.scratch[:0], uint64(len(p.bits))), p.bits...))
	w.set(append(w.Shard.key(tagPack).u64(p.copy), p.last...), p.scratch)
	p.reset()
}

func (p *Packer) reset() { p.raw, p.bits, p.last, p.size = p.raw[:0], p.bits[:0], p.last[:0], 0 }

func decodePack(pack []byte) ([]row, error) {
	frame := codec{in: pack}
	bits := codec{in: frame.readBytes()}
	raw, err := decoder.DecodeAll(frame.in, nil)
	if err != nil {
		return nil, fmt.Errorf("%w: pack: %w", ErrCorrupt, err)
	}
	rows := make([]row, 0, len(raw)/120+1)
	paths, values := make([]byte, 0, len(raw)/4), make([]byte, 0, len(raw)+len(bits.in)/5*8)
	var last []byte
	for c := (codec{in: raw}); len(c.in) > 0; {
		shared, suffix, at := c.readUint(), c.readBytes(), len(values)
		if values = unlift(values, &c, &bits); c.failed || bits.failed || shared > uint64(len(last)) {
			return nil, fmt.Errorf("%w: pack", ErrCorrupt)
		}
		start := len(paths)
		paths = append(append(paths, last[:shared]...), suffix...)
		last = paths[start:]
		rows = append(rows, row{key: last, value: values[at:len(values):len(values)]})
	}
	return rows, nil
}
