// Package shardbackup turns one replica of a shard into the rows of a [Backup], or of a [Salvage] if it is damaged.
//
// A backup of a shard is two sections, each of Sets and range deletions in key order, which apply to the same section of its base.
//
//   - The first has the rows that change in place. They are about a hundredth of a shard, and are all read each time.
//   - The second has the packs and the layers. What the base has of those is known from its note, and is not read.
//
// The note is the first row. It lists the copies and the layers in the backup, and how many backups the shard had begun.
// A fold marks the packs that it changes with that count. Layers are matched by the number of the last published layer
// in them, so the base may have come from another replica, which had merged differently.
package shardbackup

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

const batchBytes = 256 << 10

// ErrUnknownBase means that a shard's history does not lead through a backup.
var ErrUnknownBase = errors.New("this cluster has no record of making the base, or has lost writes since: take a whole backup")

// Note describes a backup of one shard to the next.
type Note struct {
	nonce  string // tells it from a like backup in a history that was lost
	copies *roaring64.Bitmap
	layers layers.BackupNote
}

// Layers returns their part of the note. n may be nil.
func (n *Note) Layers() *layers.BackupNote {
	if n == nil {
		return nil
	}
	return &n.layers
}

func codeNote(c *codec.Codec, n *Note, copies *string) {
	codec.Texts(c, &n.nonce, copies)
	n.layers.Code(c)
}

// Base reads the note of an earlier backup, and checks that the shard has come from the state in it.
func Base(v store.View, note []byte) (*Note, error) {
	if found, err := v.HasUploaded(string(note)); err != nil {
		return nil, err
	} else if !found {
		return nil, ErrUnknownBase
	}
	n, c, copies := &Note{copies: roaring64.New()}, codec.Codec{In: note}, ""
	if codeNote(&c, n, &copies); c.Failed {
		return nil, fmt.Errorf("%w: the note of a backup", store.ErrCorrupt)
	}
	return n, n.copies.UnmarshalBinary([]byte(copies))
}

// Backup is a backup of one shard, ready to be written.
type Backup struct {
	view       store.View
	base, note *Note
	noteRow    []byte
	layers     layers.Backup
	// unreadable are the copies of which some packs cannot be read. A repair, which gives a new copy, may need the rest.
	unreadable *roaring64.Bitmap
}

// New plans a backup of v, which must be a snapshot. Without a base it is whole.
func New(v store.View, base *Note) (*Backup, error) {
	b := blankBackup(v, base)
	return b, b.plan()
}

func blankBackup(v store.View, base *Note) *Backup {
	return &Backup{
		view: v, base: cmp.Or(base, &Note{copies: roaring64.New()}),
		note: &Note{nonce: rand.Text(), copies: roaring64.New()}, unreadable: roaring64.New(),
	}
}

func (b *Backup) plan() error {
	err := b.view.States("", func(_ string, s *actor.State) bool {
		if s.Copy != 0 {
			b.note.copies.Add(s.Copy)
		}
		if s.Damaged {
			b.tryToRead(s.Copy)
		}
		return true
	})
	if err != nil {
		return err
	} else if err := b.planLayers(); err != nil {
		return err
	}
	return b.encodeNote()
}

func (b *Backup) planLayers() (err error) {
	b.layers, err = layers.PlanBackup(b.view, &b.base.layers)
	b.note.layers = b.layers.Note
	return err
}

func (b *Backup) encodeNote() error {
	b.note.copies.RunOptimize()
	copies, err := b.note.copies.ToBytes()
	c := codec.Codec{Writing: true}
	codeNote(&c, b.note, new(string(copies)))
	b.noteRow = c.Out
	return err
}

func (b *Backup) tryToRead(copyID uint64) {
	if pebbledb.IsBadFile(b.view.ScanValues(b.view.Shard.Key(kv.TagPack).U64(copyID), nil, func(_, _ []byte) error { return nil })) {
		b.unreadable.Add(copyID)
	}
}

// Record lets the backup serve as a base. It goes through the log after the snapshot, so a shard that has it has all that the backup has.
func (b *Backup) Record(w *store.Writes) { w.NoteUpload(string(b.noteRow)) }

// ScanFunc passes the rows from lo up to hi to fn, in order, as batches of Sets.
type ScanFunc func(lo, hi []byte, fn func(batch []byte) error) error

// Write passes the backup to put, which must not keep a batch. An empty batch parts the sections.
func (b *Backup) Write(scan ScanFunc, put func(batch []byte) error) error {
	out := &writer{scan: scan, put: put, Writes: b.view.Shard.NewWrites()}
	b.writeSmallRows(out)
	b.writeLargeRows(out)
	return out.err
}

// writeLargeRows ends the first section, and writes the second.
func (b *Backup) writeLargeRows(out *writer) {
	out.flush()
	out.send()
	b.layers.Write(out, kv.TagApp)
	b.writePacks(out)
	for _, tag := range []byte{kv.TagOpened, kv.TagStage, kv.TagMerged} {
		b.layers.Write(out, tag)
	}
	out.flush()
}

func (b *Backup) writeSmallRows(out *writer) {
	s := b.view.Shard
	from, end := s.Key(kv.TagBackupNote), s.Key(0)[:2].End()
	if b.base.nonce != "" {
		out.Drop(from, end)
	}
	out.Put(from, b.noteRow)
	add, err := b.view.WithoutAsideRuns(s.WithSealsEnded(out.Put))
	out.Fail(err)
	// kv.TagDropped speaks of this replica's layers, and the base's may be from before an erasure.
	for _, tag := range []byte{kv.TagBackupNote, kv.TagBackup, kv.TagFolded, kv.TagDropped, kv.TagAside, kv.TagApp, kv.TagPack, kv.TagLayers, kv.TagOpened} {
		out.Each(from, s.Key(tag), add)
		if from = s.Key(tag).End(); tag == kv.TagLayers {
			b.layers.WriteList(out.Writes)
		}
	}
	out.Each(from, end, out.Put)
}

// writePacks leaves out the copies that are not published.
func (b *Backup) writePacks(out *writer) {
	packs := b.view.Shard.Key(kv.TagPack).Clip()
	folded := b.foldedPacks(out)
	var first, last uint64 // of the new copies that are yet to be written; nothing of the base lies between
	writeNew := func() {
		if first == 0 {
			return
		}
		out.Each(packs.U64(first), packs.U64(last+1), func(k, value []byte) {
			if b.note.copies.Contains(binary.BigEndian.Uint64(k[len(packs):])) {
				out.Put(k, value)
			}
		})
		first = 0
	}
	for all := roaring64.Or(b.base.copies, b.note.copies).Iterator(); all.HasNext() && out.err == nil; {
		id := all.Next()
		if !b.base.copies.Contains(id) && !b.unreadable.Contains(id) {
			if last = id; first == 0 {
				first = id
			}
			continue
		}
		if writeNew(); !b.note.copies.Contains(id) {
			out.Drop(packs.U64(id), packs.U64(id+1))
			continue
		} else if !b.base.copies.Contains(id) {
			b.writeReadable(out, id)
			continue
		}
		for _, k := range folded[id] {
			found, err := b.view.Get(k, func(pack []byte) error { out.Put(k, pack); return nil })
			if out.Fail(b.unlessExcused(id, err)); !found {
				out.Drop(k, kv.After([]byte(k)))
			}
		}
	}
	writeNew()
}

// lostPack stands for a pack that could not be read. It cannot be decoded, so its records read as damaged and not as absent.
var lostPack = []byte("\x00lost")

// writeReadable writes the packs of a damaged copy.
func (b *Backup) writeReadable(out *writer, id uint64) {
	prefix := b.view.Shard.Key(kv.TagPack).U64(id).Clip()
	for from := []byte(nil); out.err == nil; {
		rest, pack, read, err := b.view.TryFirst(prefix, from)
		if out.Fail(b.unlessExcused(id, err)); rest == nil {
			if last := []byte{0xff}; err != nil && bytes.Compare(from, last) <= 0 {
				out.Put(append(prefix, last...), lostPack) // A pack's key is its last path.
			}
			return
		} else if !read {
			pack = lostPack
		}
		out.Put(append(prefix, rest...), pack)
		from = append(rest, 0)
	}
}

// unlessExcused drops the error of a file, if it was met in a copy that is known to be unreadable.
func (b *Backup) unlessExcused(id uint64, err error) error {
	if b.unreadable.Contains(id) && pebbledb.IsBadFile(err) {
		return nil
	}
	return err
}

// foldedPacks returns, by copy, the keys of the packs that folds have written or deleted since the base.
func (b *Backup) foldedPacks(out *writer) map[uint64][]kv.Key {
	keys, s := map[uint64][]kv.Key{}, b.view.Shard
	if b.base.copies.IsEmpty() {
		return nil
	}
	out.Fail(b.view.ScanValues(s.Key(kv.TagFolded), nil, func(rest, backups []byte) error {
		if id := binary.BigEndian.Uint64(rest); binary.BigEndian.Uint64(backups) >= b.base.layers.Backups {
			keys[id] = append(keys[id], slices.Concat(s.Key(kv.TagPack), rest))
		}
		return nil
	}))
	return keys
}

// writer gathers rows into batches. After a failure it does nothing.
type writer struct {
	*store.Writes
	scan ScanFunc
	put  func([]byte) error
	err  error
}

func (w *writer) Fail(err error) {
	if w.err == nil {
		w.err = err
	}
}

func (w *writer) Each(lo, hi []byte, fn func(k, value []byte)) {
	if w.err != nil || bytes.Compare(lo, hi) >= 0 {
		return
	}
	w.Fail(w.scan(lo, hi, func(batch []byte) error {
		w.Fail(kv.EachRow(batch, func(r kv.Row) { fn(r.Key, r.Value) }))
		return w.err
	}))
}

func (w *writer) Put(k, value []byte) {
	w.Set(k, value)
	w.flushIfFull()
}

func (w *writer) Drop(lo, hi []byte) {
	w.DeleteRange(lo, hi)
	w.flushIfFull()
}

func (w *writer) flushIfFull() {
	if w.Len() >= batchBytes {
		w.flush()
	}
}

func (w *writer) flush() {
	if w.Rows() > 0 {
		w.send()
	}
}

func (w *writer) send() {
	if w.err == nil {
		w.err = w.put(w.Repr())
	}
	w.Reset()
}
