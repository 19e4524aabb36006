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
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"
)

// A dump is one group's data as a stream, for a snapshot or a backup: a dumpHeader, batches of Sets
// (a snapshot's in key order), and an empty frame. A frame is a length, a checksum and a payload. The checksum runs
// on from frame to frame, so that one that is lost or out of place is noticed.
const (
	dumpMagic        = "atmirror group"
	chunkBytes       = 256 << 10
	frameHeaderBytes = 8

	runChunks   = 16 // read through one iterator
	dumpReaders = 4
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

// writeDump writes the group's keys from the first of cuts on, which are sorted. The spans that they
// begin are read side by side, so only a dump with a single cut is in key order. It calls pace with
// the size of each chunk first.
func writeDump(ctx context.Context, w io.Writer, view *pebble.Snapshot, header dumpHeader, cuts [][]byte, pace func(n int) error) error {
	header.Magic, header.Format = dumpMagic, formatVersion
	d := dumpWriter{w: w}
	if err := d.frame(encode(header)); err != nil {
		return err
	}
	var mu sync.Mutex
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(dumpReaders)
	write := func(chunk []byte) error {
		mu.Lock()
		defer mu.Unlock()
		if err := cmp.Or(ctx.Err(), pace(len(chunk))); err != nil {
			return err
		}
		return d.frame(chunk)
	}
	_, end := dataSpan(header.Group)
	for i, lower := range cuts {
		upper := end
		if i+1 < len(cuts) {
			upper = cuts[i+1]
		}
		readers.Go(func() error { return readSpan(ctx, view, lower, upper, write) })
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	return d.frame(nil)
}

// readSpan passes a span's keys to write, in chunks. An iterator keeps every memtable and file of
// its time, those of other groups too, so none is open while write waits; the view alone holds the moment.
func readSpan(ctx context.Context, view *pebble.Snapshot, lower, upper []byte, write func(chunk []byte) error) (err error) {
	var chunks [runChunks]pebble.Batch
	for lower != nil && ctx.Err() == nil {
		if lower, err = readRun(view, lower, upper, chunks[:]); err != nil {
			return err
		}
		for i := 0; i < len(chunks) && !chunks[i].Empty(); i++ {
			if err := write(chunks[i].Repr()); err != nil {
				return err
			}
			chunks[i].Reset()
		}
	}
	return ctx.Err()
}

// readRun fills chunks from lower on, and returns the first key left over, or nil.
func readRun(view *pebble.Snapshot, lower, upper []byte, chunks []pebble.Batch) (next []byte, err error) {
	it, err := view.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return nil, err
	}
	defer func() { err = cmp.Or(err, it.Close()) }()
	size := 0
	for it.First(); it.Valid(); it.Next() {
		if n := chunks[0].Len(); n >= chunkBytes {
			if size += n; size >= runChunks*chunkBytes {
				return bytes.Clone(it.Key()), nil
			}
			chunks = chunks[1:]
		}
		value, err := it.ValueAndErr()
		if err != nil {
			return nil, err
		}
		must(chunks[0].Set(it.Key(), value, nil))
	}
	return nil, nil
}

// tableCuts divides a group's keys where the data store's tables begin.
func tableCuts(db *pebble.DB, group uint16) ([][]byte, error) {
	lower, upper := dataSpan(group)
	levels, err := db.SSTables(pebble.WithKeyRangeFilter(lower, upper))
	cuts := [][]byte{lower}
	for _, table := range slices.Concat(levels...) {
		if key := table.Smallest.UserKey; bytes.Compare(key, lower) > 0 && bytes.Compare(key, upper) < 0 {
			cuts = append(cuts, bytes.Clone(key))
		}
	}
	slices.SortFunc(cuts, bytes.Compare)
	return slices.CompactFunc(cuts, bytes.Equal), err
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
