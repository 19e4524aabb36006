package backup

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/larkfeed/atmirror/internal/replica"
)

const batchBytes = 256 << 10

// rows steps through one section of a shard, as a backup and its bases make it together. A section is Sets and
// range deletions in key order, up to an empty batch or the dump's end. The deletions apply to the base alone.
type rows struct {
	key, value []byte // valid until the next step; the key is nil at the end
	err        error

	base      *rows // or nil
	dump      *replica.DumpReader
	batch     batchrepr.Reader
	own       change // the first that has not been passed
	deletedTo []byte // the base's rows before this are gone
	// The current row is from the base, the backup or both, which move on at the next step.
	usedBase, usedOwn bool
}

type change struct {
	key, value []byte
	deletes    bool // up to value
}

// nextSection returns the rows of the section that comes next in each dump, oldest first. Call next before reading.
func nextSection(dumps ...*replica.DumpReader) (r *rows) {
	for _, dump := range dumps {
		r = &rows{base: r, dump: dump, usedBase: r != nil, usedOwn: true}
	}
	return r
}

func (r *rows) next() bool {
	for r.err == nil {
		if r.usedBase {
			r.base.next()
			r.usedBase, r.err = false, r.base.err
		}
		if r.usedOwn && r.err == nil {
			r.readOwn()
		}
		order := 1 // of the base's row against the backup's
		if r.base != nil && r.base.key != nil {
			if order = -1; r.own.key != nil {
				order = bytes.Compare(r.base.key, r.own.key)
			}
		}
		switch {
		case r.err != nil:
		case order < 0:
			if r.usedBase = true; bytes.Compare(r.base.key, r.deletedTo) >= 0 {
				r.key, r.value = r.base.key, r.base.value
				return true
			}
		case r.own.deletes:
			r.deletedTo, r.usedOwn = append(r.deletedTo[:0], r.own.value...), true
		default:
			r.key, r.value, r.usedOwn, r.usedBase = r.own.key, r.own.value, r.own.key != nil, order == 0
			return r.key != nil
		}
	}
	r.key = nil
	return false
}

func (r *rows) readOwn() {
	if r.usedOwn, r.own = false, (change{}); len(r.batch) == 0 {
		var batch []byte
		if batch, r.err = r.dump.Next(); len(batch) <= batchrepr.HeaderLen {
			return
		}
		r.batch = batchrepr.Read(batch)
	}
	kind, key, value, _, err := r.batch.Next()
	r.own, r.err = change{key, value, kind == pebble.InternalKeyKindRangeDelete}, err
}

// batcher gathers a section's changes into batches. After a failure it writes nothing.
type batcher struct {
	write func([]byte) error
	batch pebble.Batch
	err   error
}

func (b *batcher) add(c change) {
	if c.deletes {
		b.err = cmp.Or(b.err, b.batch.DeleteRange(c.key, c.value, nil))
	} else {
		b.err = cmp.Or(b.err, b.batch.Set(c.key, c.value, nil))
	}
	if b.batch.Len() >= batchBytes {
		b.flush()
	}
}

func (b *batcher) flush() {
	if !b.batch.Empty() && b.err == nil {
		b.err = b.write(b.batch.Repr())
	}
	b.batch.Reset()
}

// endSection ends any but the last.
func endSection(write func([]byte) error) error { return write(make([]byte, batchrepr.HeaderLen)) }

func writeRows(r *rows, write func([]byte) error) error {
	out := batcher{write: write}
	for out.err == nil && r.next() {
		out.add(change{key: r.key, value: r.value})
	}
	out.flush()
	return errors.Join(r.err, out.err)
}

// writeDifference writes what makes a shard's old rows into those of now. A deletion names only keys that remain,
// because one that has gone may be a purged person's.
func writeDifference(shard int, old, now *rows, write func([]byte) error) error {
	out := batcher{write: write}
	var afterLast []byte
	old.next()
	for more := true; more && out.err == nil; {
		more = now.next()
		upTo := now.key
		if !more {
			upTo = binary.BigEndian.AppendUint16(nil, uint16(shard+1))
		}
		if old.key != nil && bytes.Compare(old.key, upTo) < 0 {
			out.add(change{afterLast, upTo, true}) // Both start with the note, so there is a last.
			for old.next() && bytes.Compare(old.key, upTo) < 0 {
			}
		}
		sameKey := more && bytes.Equal(old.key, now.key)
		if more && (!sameKey || !bytes.Equal(old.value, now.value)) {
			out.add(change{key: now.key, value: now.value})
		}
		if afterLast = append(append(afterLast[:0], now.key...), 0); sameKey {
			old.next()
		}
	}
	out.flush()
	return errors.Join(old.err, now.err, out.err)
}
