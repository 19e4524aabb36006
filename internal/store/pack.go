package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/version"
)

// A pack is records in path order. It starts with the bits that were lifted out
// of them, after their length. The rest is a zstd frame, or smallMark and an S2
// block. There each record is the length of the prefix that its path shares with
// the one before, the rest of the path after its length, and its stored form as lift leaves it.
//
// The stored form is the CID's codec and the record, from which the CID is
// computed again on reading. A record of a collection that is not mirrored is
// stored as a zero and its CID, so that the tree can still be checked.

// packBytes is a pack's size before compression. Reading one old record costs
// the decompression of one pack.
const packBytes = 32 << 10

// Up to smallPackBytes a pack is compressed with S2, whose table is as small as its input.
// zstd would spend 30 µs of cache misses on saving a hundred bytes. No zstd frame starts with smallMark.
const smallPackBytes, smallMark = 4 << 10, 0

// From version 5 a pack begins with packMark, a zero in two bytes that no length is written as, and then names its layout.
const packMark, rowsMark = "\x80\x00", packMark + "r"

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

// check refuses a value that is not a stored form.
func (r row) check() error {
	if len(r.value) == 0 || r.value[0] == 0 && len(r.value) != 1+len(atp.CID{}) {
		return fmt.Errorf("%w: record %q", ErrCorrupt, r.key)
	}
	return nil
}

func (r row) entry() (atp.Entry, error) {
	e := atp.Entry{Path: string(r.key)}
	err := r.check()
	switch {
	case err != nil:
	case r.value[0] == 0:
		e.CID = atp.CID(r.value[1:])
	default:
		e.Record = r.value[1:]
		e.CID = atp.SumCID(r.value[0], e.Record)
	}
	return e, err
}

// Packer writes a sorted run of records into a copy.
type Packer struct {
	copy                     uint64
	version                  int
	size                     int // of the records in the unfinished pack
	raw, bits, last, scratch []byte
	lifter                   lifter
	// An encoder of its own stays in the cache of the core that uses the packer.
	encoder *zstd.Encoder
}

var packers = sync.Pool{New: func() any {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithSingleSegment(true), zstd.WithLowerEncoderMem(true), zstd.WithEncoderConcurrency(1))
	must(err)
	return &Packer{encoder: encoder}
}}

// NewPacker returns a packer for a copy, which writes in a cluster version. Close it.
func NewPacker(copyID uint64, version int) *Packer {
	p := packers.Get().(*Packer)
	p.copy, p.version, p.lifter.length = copyID, version, 0
	p.reset()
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
	shared := atp.SharedPrefix(p.last, path)
	p.raw = binary.AppendUvarint(p.raw, uint64(shared))
	p.raw = append(binary.AppendUvarint(p.raw, uint64(len(path)-shared)), path[shared:]...)
	p.raw, p.bits = p.lifter.lift(p.raw, p.bits, stored)
	p.last = append(p.last[:shared], path[shared:]...)
	if p.size += len(stored) + len(path) - shared; p.size >= packBytes {
		p.Flush(w)
	}
}

// Flush adds the unfinished pack to w.
func (p *Packer) Flush(w *Writes) {
	if len(p.raw) == 0 {
		return
	}
	if p.scratch = p.scratch[:0]; p.version >= version.MarkedPacks {
		p.scratch = append(p.scratch, rowsMark...)
	}
	p.scratch = p.compress(append(binary.AppendUvarint(p.scratch, uint64(len(p.bits))), p.bits...))
	w.set(append(w.Shard.key(tagPack).u64(p.copy), p.last...), p.scratch)
	p.reset()
}

// compress appends the unfinished pack's records to dst.
func (p *Packer) compress(dst []byte) []byte {
	if len(p.raw) > smallPackBytes {
		return p.encoder.EncodeAll(p.raw, dst)
	}
	dst = slices.Grow(append(dst, smallMark), s2.MaxEncodedLen(len(p.raw)))
	return append(dst, s2.Encode(dst[len(dst):], p.raw)...)
}

// decompress undoes compress, into buf if that is large enough.
func decompress(buf, compressed []byte) ([]byte, error) {
	block, small := bytes.CutPrefix(compressed, []byte{smallMark})
	if !small {
		return decoder.DecodeAll(compressed, buf[:0])
	} else if n, err := s2.DecodedLen(block); err == nil && n > smallPackBytes {
		return buf, s2.ErrTooLarge
	}
	return s2.Decode(buf, block)
}

func (p *Packer) reset() { p.raw, p.bits, p.last, p.size = p.raw[:0], p.bits[:0], p.last[:0], 0 }

// packReader goes through a pack's records. After each next, call unlift.
type packReader struct {
	raw, path  []byte
	rest, bits codec
}

var packReaders = sync.Pool{New: func() any { return new(packReader) }}

// readPack lends fn a reader, whose errors it reports.
func readPack(pack []byte, fn func(*packReader)) (err error) {
	r := packReaders.Get().(*packReader)
	defer packReaders.Put(r)
	frame := codec{in: bytes.TrimPrefix(pack, []byte(rowsMark))}
	bits := frame.readBytes()
	if r.raw, err = decompress(r.raw, frame.in); err != nil {
		return fmt.Errorf("%w: pack: %w", ErrCorrupt, err)
	}
	r.rest, r.bits, r.path = codec{in: r.raw}, codec{in: bits}, r.path[:0]
	if fn(r); r.rest.failed || r.bits.failed {
		return fmt.Errorf("%w: pack", ErrCorrupt)
	}
	return nil
}

// next reads the next record's path.
func (r *packReader) next() bool {
	if len(r.rest.in) == 0 {
		return false
	}
	shared, suffix := r.rest.readUint(), r.rest.readBytes()
	if r.rest.failed = r.rest.failed || shared > uint64(len(r.path)); r.rest.failed {
		return false
	}
	r.path = append(r.path[:shared], suffix...)
	return true
}

func decodePack(pack []byte) (rows []row, err error) {
	err = readPack(pack, func(r *packReader) {
		rows = make([]row, 0, len(r.raw)/120+1)
		paths, values := make([]byte, 0, len(r.raw)/4), make([]byte, 0, len(r.raw)+len(r.bits.in)/5*8)
		for r.next() {
			start, at := len(paths), len(values)
			paths, values = append(paths, r.path...), r.unlift(values, true)
			rows = append(rows, row{key: paths[start:], value: values[at:len(values):len(values)]})
		}
	})
	if err != nil {
		return nil, err
	}
	return rows, nil
}

// onlyPath is decodePack for a reader that wants nothing past one path. It yields
// the first record that is not before it.
func onlyPath(path []byte) func([]byte) ([]row, error) {
	return func(pack []byte) (rows []row, err error) {
		err = readPack(pack, func(r *packReader) {
			for rows == nil && r.next() {
				found := bytes.Compare(r.path, path) >= 0
				if value := r.unlift(nil, found); found {
					rows = []row{{key: bytes.Clone(r.path), value: value}}
				}
			}
		})
		if err != nil {
			return nil, err
		}
		return rows, nil
	}
}
