package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// A frame is a length, a checksum and a payload. The checksum runs on from frame to frame, so that one that
// is lost or out of place is noticed.
const frameHeaderBytes = 8

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type frameWriter struct {
	w   io.Writer
	sum uint32
	buf []byte
}

func (d *frameWriter) frame(payload []byte) error {
	return d.build(func(b []byte) []byte { return append(b, payload...) })
}

// build writes a frame whose payload is made in place.
func (d *frameWriter) build(appendPayload func([]byte) []byte) error {
	d.buf = appendPayload(append(d.buf[:0], make([]byte, frameHeaderBytes)...))
	payload := d.buf[frameHeaderBytes:]
	d.sum = crc32.Update(d.sum, castagnoli, payload)
	binary.BigEndian.PutUint32(d.buf, uint32(len(payload)))
	binary.BigEndian.PutUint32(d.buf[4:], d.sum)
	_, err := d.w.Write(d.buf)
	return err
}

type frameReader struct {
	r   io.Reader
	sum uint32
	buf []byte
}

func (d *frameReader) read(n int) error {
	if cap(d.buf) < n {
		d.buf = make([]byte, n, n+n/4)
	}
	d.buf = d.buf[:n]
	_, err := io.ReadFull(d.r, d.buf)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("the copy of the group is cut short: %w", io.ErrUnexpectedEOF)
	}
	return err
}

func (d *frameReader) frame() ([]byte, error) {
	if err := d.read(frameHeaderBytes); err != nil {
		return nil, err
	}
	size, sum := binary.BigEndian.Uint32(d.buf), binary.BigEndian.Uint32(d.buf[4:])
	if size > MaxBatchBytes {
		return nil, ErrDumpDamaged
	}
	if err := d.read(int(size)); err != nil {
		return nil, err
	}
	if d.sum = crc32.Update(d.sum, castagnoli, d.buf); d.sum != sum {
		return nil, ErrDumpDamaged
	}
	return d.buf, nil
}
