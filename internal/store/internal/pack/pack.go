// Package pack compresses a run of a repo's records into one value of the store.
package pack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// A pack is records in path order, in columns (columns.go) or in rows (rows.go). Both end with
// a text that is compressed, as a zstd frame or as smallMark and an S2 block.

// FullBytes is a pack's size before compression. Reading one old record costs
// the decompression of one pack.
const FullBytes = 32 << 10

// Up to smallPackBytes a pack's text is compressed with S2, whose table is as small as its input.
// zstd would spend 30 µs of cache misses on saving a hundred bytes. No zstd frame starts with smallMark.
const smallPackBytes, smallMark = 4 << 10, 0

var decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(64<<20))

// appendPath writes the length of the prefix that a path shares with the one before, and the rest after its length.
func appendPath(dst, before, path []byte) []byte {
	shared := atp.SharedPrefix(before, path)
	return append(binary.AppendUvarint(binary.AppendUvarint(dst, uint64(shared)), uint64(len(path)-shared)), path[shared:]...)
}

// Writer makes one pack after another.
type Writer struct {
	size      int // of the records in the unfinished pack
	last, out []byte
	layout    columnWriter
	// given has a copy of the unfinished pack's records, to compare it with.
	given, found []byte
	err          error
	// An encoder of its own stays in the cache of the core that uses the writer.
	encoder *zstd.Encoder
}

// NewWriter returns one that is worth keeping. Reset it before each use.
func NewWriter() *Writer {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithSingleSegment(true), zstd.WithLowerEncoderMem(true), zstd.WithEncoderConcurrency(1))
	if err != nil {
		panic(err) // The options are constant.
	}
	return &Writer{encoder: encoder}
}

// Reset drops the unfinished pack, and any error.
func (w *Writer) Reset() {
	w.err = nil
	w.begin()
}

func (w *Writer) begin() {
	w.last, w.given, w.size = w.last[:0], w.given[:0], 0
	w.layout.reset()
}

// Add takes the next record, and reports whether it is time to Finish.
func (w *Writer) Add(path, stored []byte) (full bool) {
	w.given = append(append(w.given, path...), stored...)
	shared := atp.SharedPrefix(w.last, path)
	w.layout.add(w.last, path, stored)
	w.last = append(w.last[:shared], path[shared:]...)
	w.size += len(stored) + len(path) - shared
	return w.size >= FullBytes
}

// Finish returns the pack and its last path, which are valid until the next call, or nil if it has no record.
func (w *Writer) Finish() (last, pack []byte) {
	if w.size == 0 {
		return nil, nil
	}
	w.out, last = w.compress(w.layout.finish(beginSum(w.out[:0]))), w.last
	if endSum(w.out); !w.readsBack(last) {
		w.err = ErrSpoilt
	}
	w.begin()
	return last, w.out
}

// ErrSpoilt means that a pack does not hold the records that were put into it.
var ErrSpoilt = errors.New("records changed while they were being packed; test this machine's memory")

// Err is not nil if any pack since Reset must not be stored.
func (w *Writer) Err() error { return w.err }

// readsBack tests a pack that has its sum. That sum would bless whatever went wrong before it was made.
func (w *Writer) readsBack(last []byte) (endsRight bool) {
	w.found = w.found[:0]
	err := Read(w.out, func(r Reader, _ int) {
		for path, ok := r.Next(); ok; path, ok = r.Next() {
			w.found, endsRight = r.Value(append(w.found, path...), true), bytes.Equal(path, last)
		}
	})
	return err == nil && endsRight && bytes.Equal(w.found, w.given)
}

func (w *Writer) compress(dst, text []byte) []byte {
	if len(text) > smallPackBytes {
		return w.encoder.EncodeAll(text, dst)
	}
	dst = slices.Grow(append(dst, smallMark), s2.MaxEncodedLen(len(text)))
	return append(dst, s2.Encode(dst[len(dst):], text)...)
}

// Reader goes through a pack's records. After each next, call value.
type Reader interface {
	// open returns about the size of the records.
	open(pack []byte) (size int, err error)
	// Next returns the next record's path, which is valid until the following call.
	Next() (path []byte, ok bool)
	// Value reads the record, and if it is wanted appends its stored form to dst.
	Value(dst []byte, wanted bool) []byte
	Failed() bool
}

// packText is the part of a reader that all layouts have.
type packText struct {
	raw, path []byte
	text      codec.Codec // what is left of raw
}

// decompress undoes Writer.compress.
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

// readers has one for each layout.
type readers struct {
	rows    rowReader
	columns columnReader
}

var idleReaders = sync.Pool{New: func() any { return new(readers) }}

// Read lends fn a reader, whose errors it reports.
func Read(pack []byte, fn func(r Reader, size int)) error {
	if err := checkSum(pack); err != nil {
		return err
	}
	pack = WithoutSum(pack)
	readers := idleReaders.Get().(*readers)
	defer idleReaders.Put(readers)
	var r Reader = &readers.rows
	if bytes.HasPrefix(pack, []byte(columnsMark)) {
		r = &readers.columns
	}
	size, err := r.open(pack)
	if err != nil {
		return err
	}
	if fn(r, size); r.Failed() {
		return errors.New("its records do not decode")
	}
	return nil
}

// Decode returns all records of a pack, with their paths as keys.
func Decode(pack []byte) (rows []kv.Row, err error) {
	err = Read(pack, func(r Reader, size int) {
		rows = make([]kv.Row, 0, size/180+1)
		paths, values := make([]byte, 0, size/5), make([]byte, 0, size)
		for path, ok := r.Next(); ok; path, ok = r.Next() {
			start, at := len(paths), len(values)
			paths, values = append(paths, path...), r.Value(values, true)
			rows = append(rows, kv.Row{Key: paths[start:], Value: values[at:len(values):len(values)]})
		}
	})
	if err != nil {
		return nil, err
	}
	return rows, nil
}

// Seek is Decode for only the first record that is not before a path.
func Seek(pack, path []byte) (rows []kv.Row, err error) {
	err = Read(pack, func(r Reader, _ int) {
		for at, ok := r.Next(); ok; at, ok = r.Next() {
			found := bytes.Compare(at, path) >= 0
			if value := r.Value(nil, found); found {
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
