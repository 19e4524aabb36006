package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/fxamacker/cbor/v2"
)

// A dump is one group's data as a stream, for a snapshot or a backup: a dumpHeader, batches, and an empty frame.
// A snapshot's batches are Sets in key order.
const (
	dumpMagic  = "atmirror group"
	chunkBytes = 256 << 10
)

type dumpHeader struct {
	Magic   string
	Format  int
	Group   uint16
	Session uint64 // names the snapshot, to resume it
	State   applied
}

// Rows passes batches to write, which does not keep them.
type Rows func(write func(batch []byte) error) error

// paced calls pace with the size of each batch first.
func (rows Rows) paced(ctx context.Context, pace func(n int) error) Rows {
	return func(write func([]byte) error) error {
		return rows(func(batch []byte) error {
			if err := cmp.Or(ctx.Err(), pace(len(batch))); err != nil {
				return err
			}
			return write(batch)
		})
	}
}

// rowsAfter returns the group's rows that follow a key, which may be nil.
func rowsAfter(ctx context.Context, view *pebble.Snapshot, group uint16, after []byte) Rows {
	return func(write func([]byte) error) error {
		for _, span := range dataSpans(group) {
			if bytes.Compare(after, span.End) >= 0 {
				continue
			} else if bytes.Compare(after, span.Start) >= 0 {
				span.Start = append(slices.Clip(after), 0)
			}
			if err := ReadChunks(ctx, view, span.Start, span.End, write); err != nil {
				return err
			}
		}
		return nil
	}
}

func writeDump(w io.Writer, header dumpHeader, rows Rows) error {
	header.Magic, header.Format = dumpMagic, formatVersion
	d := frameWriter{w: w}
	if err := d.frame(encode(header)); err != nil {
		return err
	} else if err := rows(d.frame); err != nil {
		return err
	}
	return d.frame(nil)
}

// DumpReader reads what Dump wrote.
type DumpReader struct {
	dumpHeader
	frameReader
}

// ErrDumpDamaged means that a dump is not as it was written.
var ErrDumpDamaged = errors.New("the copy of the group is damaged")

// ReadDump reads the start of one.
func ReadDump(r io.Reader, group uint16) (*DumpReader, error) {
	d := &DumpReader{frameReader: frameReader{r: r}}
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

// Next returns a batch that is valid until the next call, or nil at the end.
func (d *DumpReader) Next() ([]byte, error) {
	repr, err := d.frame()
	if err != nil || len(repr) == 0 {
		return nil, err
	} else if err := checkBatch(d.Group, repr); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDumpDamaged, err)
	}
	return repr, nil
}

// Each passes every batch to fn, which must not keep it.
func (d *DumpReader) Each(fn func(repr []byte) error) error {
	for {
		repr, err := d.Next()
		if repr == nil {
			return err
		} else if err := fn(repr); err != nil {
			return err
		}
	}
}

// Rewrite writes a dump of the same group and moment, with other batches.
func (d *DumpReader) Rewrite(w io.Writer, rows Rows) error { return writeDump(w, d.dumpHeader, rows) }

// lastKey returns the last key of a batch that checkBatch has passed.
func lastKey(repr []byte) (key []byte) {
	for r := batchrepr.Read(repr); len(r) > 0; {
		_, key, _, _, _ = r.Next()
	}
	return key
}
