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
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// A pack is records in path order, in columns (columns.go) or in rows (packrows.go). Both end with
// a text that is compressed, as a zstd frame or as smallMark and an S2 block.
//
// The stored form is the CID's codec and the record, from which the CID is
// computed again on reading. A record of a collection that is not mirrored is
// stored as a zero and its CID, so that the tree can still be checked.

// packBytes is a pack's size before compression. Reading one old record costs
// the decompression of one pack.
const packBytes = 32 << 10

// Up to smallPackBytes a pack's text is compressed with S2, whose table is as small as its input.
// zstd would spend 30 µs of cache misses on saving a hundred bytes. No zstd frame starts with smallMark.
const smallPackBytes, smallMark = 4 << 10, 0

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

// packWriter lays out one pack after another.
type packWriter interface {
	reset()
	add(before, path, stored []byte)
	// finish appends all but the text to dst.
	finish(dst []byte) (start, text []byte)
}

// appendPath writes the length of the prefix that a path shares with the one before, and the rest after its length.
func appendPath(dst, before, path []byte) []byte {
	shared := atp.SharedPrefix(before, path)
	return append(binary.AppendUvarint(binary.AppendUvarint(dst, uint64(shared)), uint64(len(path)-shared)), path[shared:]...)
}

// Packer writes a sorted run of records into a copy.
type Packer struct {
	copy          uint64
	size          int // of the records in the unfinished pack
	last, scratch []byte
	writer        packWriter
	writers       packWriters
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
	p.copy, p.writer = copyID, p.writers.of(version)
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
	p.writer.add(p.last, path, stored)
	p.last = append(p.last[:shared], path[shared:]...)
	if p.size += len(stored) + len(path) - shared; p.size >= packBytes {
		p.Flush(w)
	}
}

// Flush adds the unfinished pack to w.
func (p *Packer) Flush(w *Writes) {
	if p.size == 0 {
		return
	}
	p.scratch = p.compress(p.writer.finish(p.scratch[:0]))
	w.set(append(w.Shard.key(kv.TagPack).U64(p.copy), p.last...), p.scratch)
	p.reset()
}

func (p *Packer) compress(dst, text []byte) []byte {
	if len(text) > smallPackBytes {
		return p.encoder.EncodeAll(text, dst)
	}
	dst = slices.Grow(append(dst, smallMark), s2.MaxEncodedLen(len(text)))
	return append(dst, s2.Encode(dst[len(dst):], text)...)
}

func (p *Packer) reset() {
	p.last, p.size = p.last[:0], 0
	p.writer.reset()
}

// packReader goes through a pack's records. After each next, call value.
type packReader interface {
	// open returns about the size of the records.
	open(pack []byte) (size int, err error)
	// next returns the next record's path, which is valid until the following call.
	next() (path []byte, ok bool)
	// value reads the record, and if it is wanted appends its stored form to dst.
	value(dst []byte, wanted bool) []byte
	failed() bool
}

// packText is the part of a reader that all layouts have.
type packText struct {
	raw, path []byte
	text      codec.Codec // what is left of raw
}

// decompress undoes Packer.compress.
func (t *packText) decompress(compressed []byte) (err error) {
	if block, small := bytes.CutPrefix(compressed, []byte{smallMark}); !small {
		t.raw, err = decoder.DecodeAll(compressed, t.raw[:0])
	} else if n, _ := s2.DecodedLen(block); n > smallPackBytes {
		err = s2.ErrTooLarge
	} else {
		t.raw, err = s2.Decode(t.raw, block)
	}
	t.text, t.path = codec.Codec{In: t.raw, Failed: len(t.raw) == 0}, t.path[:0]
	return err
}

func (t *packText) readPath() {
	shared, suffix := t.text.ReadUint(), t.text.ReadBytes()
	if t.text.Failed = t.text.Failed || shared > uint64(len(t.path)); !t.text.Failed {
		t.path = append(t.path[:shared], suffix...)
	}
}

var idlePackReaders = sync.Pool{New: func() any { return new(packReaders) }}

// readPack lends fn a reader, whose errors it reports.
func readPack(pack []byte, fn func(r packReader, size int)) error {
	readers := idlePackReaders.Get().(*packReaders)
	defer idlePackReaders.Put(readers)
	r, _ := readers.of(pack)
	size, err := r.open(pack)
	if err != nil {
		return fmt.Errorf("%w: pack: %w", ErrCorrupt, err)
	}
	if fn(r, size); r.failed() {
		return fmt.Errorf("%w: pack", ErrCorrupt)
	}
	return nil
}

func decodePack(pack []byte) (rows []kv.Row, err error) {
	err = readPack(pack, func(r packReader, size int) {
		rows = make([]kv.Row, 0, size/180+1)
		paths, values := make([]byte, 0, size/5), make([]byte, 0, size)
		for path, ok := r.next(); ok; path, ok = r.next() {
			start, at := len(paths), len(values)
			paths, values = append(paths, path...), r.value(values, true)
			rows = append(rows, kv.Row{Key: paths[start:], Value: values[at:len(values):len(values)]})
		}
	})
	if err != nil {
		return nil, err
	}
	return rows, nil
}

// onlyPath is decodePack for a reader that wants nothing past one path. It yields
// the first record that is not before it.
func onlyPath(path []byte) func([]byte) ([]kv.Row, error) {
	return func(pack []byte) (rows []kv.Row, err error) {
		err = readPack(pack, func(r packReader, _ int) {
			for at, ok := r.next(); ok; at, ok = r.next() {
				found := bytes.Compare(at, path) >= 0
				if value := r.value(nil, found); found {
					rows = []kv.Row{{Key: bytes.Clone(at), Value: value}}
					return
				}
			}
		})
		if err != nil {
			return nil, err
		}
		return rows, nil
	}
}
