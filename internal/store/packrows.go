package store

import "encoding/binary"

// A pack in rows is the layout up to version 4. It starts with the bits that were lifted out of its
// records, after their length. Its text has each record's path, and its stored form as lift leaves it.

type rowWriter struct {
	text, bits []byte
	lifter     lifter
}

func (w *rowWriter) reset() { w.text, w.bits, w.lifter.length = w.text[:0], w.bits[:0], 0 }

func (w *rowWriter) add(before, path, stored []byte) {
	w.text, w.bits = w.lifter.lift(appendPath(w.text, before, path), w.bits, stored)
}

func (w *rowWriter) finish(dst []byte) (start, text []byte) {
	return append(binary.AppendUvarint(dst, uint64(len(w.bits))), w.bits...), w.text
}

type rowReader struct {
	packText
	bits codec
}

func (r *rowReader) open(pack []byte) (size int, err error) {
	in := codec{in: pack}
	r.bits = codec{in: in.readBytes()}
	err = r.decompress(in.in)
	return len(r.raw) + len(r.bits.in)/5*8, err
}

func (r *rowReader) failed() bool { return r.text.failed || r.bits.failed }

func (r *rowReader) next() ([]byte, bool) {
	if len(r.text.in) == 0 {
		return nil, false
	}
	r.readPath()
	return r.path, !r.failed()
}
