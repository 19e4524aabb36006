package replica

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/fxamacker/cbor/v2"
)

// A dump is one group's data as a stream, for a snapshot or a backup: a dumpHeader, batches of Sets
// (in key order, but for format 1's backups), and an empty frame. A frame is a length, a checksum and a payload. The checksum runs
// on from frame to frame, so that one that is lost or out of place is noticed.
const (
	dumpMagic        = "atmirror group"
	chunkBytes       = 256 << 10
	frameHeaderBytes = 8
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type dumpHeader struct {
	Magic   string
	Format  int
	Group   uint16
	Session uint64 // names the snapshot, to resume it
	State   applied
}

type dumpWriter struct {
	w   io.Writer
	sum uint32
	buf []byte
}

func (d *dumpWriter) frame(payload []byte) error {
	d.sum = crc32.Update(d.sum, castagnoli, payload)
	d.buf = binary.BigEndian.AppendUint32(d.buf[:0], uint32(len(payload)))
	d.buf = append(binary.BigEndian.AppendUint32(d.buf, d.sum), payload...)
	_, err := d.w.Write(d.buf)
	return err
}

// writeDump writes the group's keys that follow after, which may be nil. It calls pace with the size of each chunk first.
func writeDump(ctx context.Context, w io.Writer, view *pebble.Snapshot, header dumpHeader, after []byte, pace func(n int) error) error {
	header.Magic, header.Format = dumpMagic, formatVersion
	d := dumpWriter{w: w}
	if err := d.frame(encode(header)); err != nil {
		return err
	}
	write := func(chunk []byte) error {
		if err := cmp.Or(ctx.Err(), pace(len(chunk))); err != nil {
			return err
		}
		return d.frame(chunk)
	}
	for _, span := range dataSpans(header.Group) {
		if bytes.Compare(after, span.End) >= 0 {
			continue
		} else if bytes.Compare(after, span.Start) >= 0 {
			span.Start = append(slices.Clip(after), 0)
		}
		if err := readChunks(ctx, view, span.Start, span.End, write); err != nil {
			return err
		}
	}
	return d.frame(nil)
}

type dumpReader struct {
	dumpHeader
	r   io.Reader
	sum uint32
	buf []byte
}

var errDumpDamaged = errors.New("the copy of the group is damaged")

func readDump(r io.Reader, group uint16) (*dumpReader, error) {
	d := &dumpReader{r: r}
	payload, err := d.frame()
	switch {
	case err != nil:
		return nil, err
	case cbor.Unmarshal(payload, &d.dumpHeader) != nil && d.Format <= formatVersion, d.Magic != dumpMagic:
		return nil, errors.New("this is not a copy of a group")
	case d.Format != formatVersion:
		return nil, fmt.Errorf("the copy has format %d, and this program reads format %d", d.Format, formatVersion)
	case d.Group != group:
		return nil, fmt.Errorf("the copy is of group %d, not of group %d", d.Group, group)
	}
	return d, nil
}

func (d *dumpReader) read(n int) error {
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

func (d *dumpReader) frame() ([]byte, error) {
	if err := d.read(frameHeaderBytes); err != nil {
		return nil, err
	}
	size, sum := binary.BigEndian.Uint32(d.buf), binary.BigEndian.Uint32(d.buf[4:])
	if size > MaxBatchBytes {
		return nil, errDumpDamaged
	}
	if err := d.read(int(size)); err != nil {
		return nil, err
	}
	if d.sum = crc32.Update(d.sum, castagnoli, d.buf); d.sum != sum {
		return nil, errDumpDamaged
	}
	return d.buf, nil
}

// each passes every chunk to fn, which must not keep it.
func (d *dumpReader) each(fn func(repr []byte) error) error {
	for {
		repr, err := d.frame()
		if err != nil || len(repr) == 0 {
			return err
		}
		if err := checkBatch(d.Group, repr); err != nil {
			return fmt.Errorf("%w: %w", errDumpDamaged, err)
		}
		if err := fn(repr); err != nil {
			return err
		}
	}
}

// lastKey returns the last key of a batch that checkBatch has passed.
func lastKey(repr []byte) (key []byte) {
	for r := batchrepr.Read(repr); len(r) > 0; {
		_, key, _, _, _ = r.Next()
	}
	return key
}
