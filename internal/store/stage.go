package store

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// A stage is the app rows of one large change, as sorted Pebble batches, each
// stored under its last key. Packing them keeps a stage almost free for the
// LSM: each app row is inserted once, when its chunk is drained. Chunks hold
// disjoint keys, so they can be drained in any order.

const (
	// A draft within these limits is written in place. Applying it holds up
	// the store's other writers for a few milliseconds.
	directRows, directBytes = 8192, 1 << 20
	chunkBytes              = 32 << 10
)

// Direct reports whether the draft is small enough to commit in one batch.
func (d *Draft) Direct() bool {
	return d.scratch == nil && len(d.rows) <= directRows && len(d.arena) <= directBytes
}

// WriteTo empties the draft into w.
func (d *Draft) WriteTo(w *Writes) error {
	return d.take(w.Shard, func(r row) error {
		w.putAppRow(r)
		return nil
	})
}

// Stage empties the draft into the chunks of a stage. It calls next for the
// Writes that each chunk is to go into.
func (d *Draft) Stage(s Shard, stage uint64, next func() (*Writes, error)) error {
	var chunk Writes
	label := s.key(tagStage).u64(stage)
	prefixLen := len(label)
	flush := func() error {
		w, err := next()
		if err == nil {
			w.set(label, chunk.Repr())
			chunk.batch.Reset()
		}
		return err
	}
	err := d.take(s, func(r row) error {
		chunk.putAppRow(r)
		if label = append(label[:prefixLen], r.key...); chunk.Len() < chunkBytes {
			return nil
		}
		return flush()
	})
	if err != nil || chunk.Rows() == 0 {
		return err
	}
	return flush()
}

// Publish makes readers merge a stage.
func (w *Writes) Publish(stage uint64) { w.set(w.Shard.key(tagPublished).u64(stage), nil) }

// Drain tracks the moving of one published stage into place. It remembers the
// chunks it has moved, since the store shows them until those writes apply.
type Drain struct {
	Stage uint64
	after []byte          // every chunk up to this label is moved
	early map[string]bool // and so are these
}

// Next moves about rows more rows, and reports whether the stage is finished.
func (d *Drain) Next(v View, w *Writes, rows int) (done bool, err error) {
	done, rows = true, w.Rows()+rows
	err = v.scanValues(v.Shard.key(tagStage).u64(d.Stage), after(d.after), func(label, chunk []byte) error {
		if w.Rows() >= rows {
			done = false
			return errStop
		}
		d.after = bytes.Clone(label)
		return d.move(w, label, chunk)
	})
	if done && err == nil {
		w.delete(w.Shard.key(tagPublished).u64(d.Stage))
	}
	return done, err
}

// MakeWay moves into w the chunks that hold a key which later sets or deletes.
// Otherwise draining them would undo the later write. Counters commute.
func (d *Drain) MakeWay(v View, w, later *Writes) (err error) {
	listErr := eachRow(later.Repr(), func(r row) {
		if err != nil || r.key[2] != tagApp || appKind(r.key) == kindCounter || bytes.Compare(r.key, d.after) <= 0 {
			return
		}
		var c staged
		if c, err = v.staged(d.Stage, r.key); c.found && err == nil {
			err = d.move(w, c.label, c.chunk)
		}
	})
	if listErr != nil {
		return listErr
	}
	return err
}

func (d *Drain) move(w *Writes, label, chunk []byte) error {
	if d.early[string(label)] {
		return nil
	}
	if !bytes.Equal(label, d.after) {
		if d.early == nil {
			d.early = map[string]bool{}
		}
		d.early[string(label)] = true
	}
	var b pebble.Batch
	if err := b.SetRepr(chunk); err != nil {
		return err
	}
	w.delete(append(w.Shard.key(tagStage).u64(d.Stage), label...))
	return w.batch.Apply(&b, nil)
}

// staged is the result of looking for a key in a stage.
type staged struct {
	row
	found        bool
	label, chunk []byte
}

func (v View) staged(stage uint64, k []byte) (s staged, err error) {
	if s.label, s.chunk, err = v.first(v.Shard.key(tagStage).u64(stage), k); s.label != nil && err == nil {
		s.row, s.found, err = findRow(s.chunk, k)
	}
	return s, err
}

func decodeChunk(chunk []byte) (rows []row, err error) {
	err = eachRow(bytes.Clone(chunk), func(r row) { rows = append(rows, r) })
	return rows, err
}
