package store

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

// A backup of a shard is two sections, each of Sets and range deletions in key order, which apply to the same section of its base.
//
//   - The first has the rows that change in place. They are about a hundredth of a shard, and are all read each time.
//   - The second has the packs and the layers. What the base has of those is known from its note, and is not read.
//
// The note is the first row. It lists the copies and the layers in the backup, and how many backups the shard had begun.
// A fold marks the packs that it changes with that count. Layers are matched by the number of the last published layer
// in them, so the base may have come from another replica, which had merged differently.

const (
	backupBatchBytes = 256 << 10
	// mostKeptLayers bounds the layers of a restored shard, which has those of every backup in the chain.
	mostKeptLayers = 512
)

// ErrUnknownBase means that a shard's history does not lead through a backup.
var ErrUnknownBase = errors.New("this cluster has no record of making the base, or has lost writes since: take a whole backup")

// BackupNote describes a backup of one shard to the next.
type BackupNote struct {
	nonce   string // tells it from a like backup in a history that was lost
	backups uint64
	cut     uint64 // the last layer that was published before it began
	copies  *roaring64.Bitmap
	layers  []Layer // the open one is last
}

func codeNote(c *codec.Codec, n *BackupNote, copies *string) {
	codec.Texts(c, &n.nonce, copies)
	codec.Numbers(c, &n.backups, &n.cut)
	for i := 0; i < len(n.layers) || len(c.In) > 0; i++ {
		if !c.Writing {
			n.layers = append(n.layers, Layer{})
		}
		codeLayer(c, &n.layers[i])
	}
}

func (s Shard) backupKey(note []byte) kv.Key {
	sum := sha256.Sum256(note)
	return append(s.key(kv.TagBackup), sum[:]...)
}

// NoteUpload records that a mark has been, or is about to be, stored outside the cluster.
func (w *Writes) NoteUpload(mark string) { w.set(w.Shard.backupKey([]byte(mark)), nil) }

// HasUploaded reports whether the shard's history leads through that.
func (v View) HasUploaded(mark string) (bool, error) {
	return v.get(v.Shard.backupKey([]byte(mark)), func([]byte) error { return nil })
}

// BackupBase reads the note of an earlier backup, and checks that the shard has come from the state in it.
func (v View) BackupBase(note []byte) (*BackupNote, error) {
	if found, err := v.HasUploaded(string(note)); err != nil {
		return nil, err
	} else if !found {
		return nil, ErrUnknownBase
	}
	n, c, copies := &BackupNote{copies: roaring64.New()}, codec.Codec{In: note}, ""
	if codeNote(&c, n, &copies); c.Failed {
		return nil, fmt.Errorf("%w: the note of a backup", ErrCorrupt)
	}
	return n, n.copies.UnmarshalBinary([]byte(copies))
}

// BeginBackup must be applied before a backup's snapshot is taken. From then on no replica merges the layers so far with
// later ones. Nor does it across the start of the base, which may be nil, in case this backup is never finished.
func (s *Stack) BeginBackup(w *Writes, base *BackupNote) {
	if s.open.bytes > 0 {
		s.close(w)
	}
	s.backups, s.cuts = s.backups+1, cuts{s.cuts[1], s.published}
	if base != nil {
		s.cuts[0] = base.cut
	}
	s.putHead(w)
}

// Backup is a backup of one shard, ready to be written.
type Backup struct {
	view       View
	base, note *BackupNote
	noteRow    []byte
	list       layerList // as the restored shard is to have it
	sent       []sentLayer
	// unreadable are the copies of which some packs cannot be read. A repair, which gives a new copy, may need the rest.
	unreadable *roaring64.Bitmap
}

// NewBackup plans a backup of v, which must be a snapshot. Without a base it is whole.
func (v View) NewBackup(base *BackupNote) (*Backup, error) {
	b := v.blankBackup(base)
	return b, b.plan()
}

func (v View) blankBackup(base *BackupNote) *Backup {
	return &Backup{
		view: v, base: cmp.Or(base, &BackupNote{copies: roaring64.New()}),
		note: &BackupNote{nonce: rand.Text(), copies: roaring64.New()}, unreadable: roaring64.New(),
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

func (b *Backup) encodeNote() error {
	b.note.copies.RunOptimize()
	copies, err := b.note.copies.ToBytes()
	c := codec.Codec{Writing: true}
	codeNote(&c, b.note, new(string(copies)))
	b.noteRow = c.Out
	return err
}

func (b *Backup) tryToRead(copyID uint64) {
	if pebbledb.IsBadFile(b.view.scanValues(b.view.Shard.key(kv.TagPack).U64(copyID), nil, func(_, _ []byte) error { return nil })) {
		b.unreadable.Add(copyID)
	}
}

// Record lets the backup serve as a base. It goes through the log after the snapshot, so a shard that has it has all that the backup has.
func (b *Backup) Record(w *Writes) { w.NoteUpload(string(b.noteRow)) }

// ScanFunc passes the rows from lo up to hi to fn, in order, as batches of Sets.
type ScanFunc func(lo, hi []byte, fn func(batch []byte) error) error

// Write passes the backup to put, which must not keep a batch. An empty batch parts the sections.
func (b *Backup) Write(scan ScanFunc, put func(batch []byte) error) error {
	out := &backupWriter{scan: scan, put: put, Writes: b.view.Shard.NewWrites()}
	b.writeSmallRows(out)
	b.writeLargeRows(out)
	return out.err
}

// writeLargeRows ends the first section, and writes the second.
func (b *Backup) writeLargeRows(out *backupWriter) {
	out.flush()
	out.send()
	b.writeLayers(out, kv.TagApp)
	b.writePacks(out)
	for _, tag := range []byte{kv.TagOpened, kv.TagStage, kv.TagMerged} {
		b.writeLayers(out, tag)
	}
	out.flush()
}

func (b *Backup) writeSmallRows(out *backupWriter) {
	s := b.view.Shard
	from, end := s.key(kv.TagBackupNote), s.key(0)[:2].End()
	if b.base.nonce != "" {
		out.drop(from, end)
	}
	out.add(from, b.noteRow)
	add, err := b.view.withoutAsideRuns(out.add)
	out.fail(err)
	// tagDropped speaks of this replica's layers, and the base's may be from before an erasure.
	for _, tag := range []byte{kv.TagBackupNote, kv.TagBackup, kv.TagFolded, kv.TagDropped, kv.TagAside, kv.TagApp, kv.TagPack, kv.TagLayers, kv.TagOpened} {
		out.each(from, s.key(tag), add)
		if from = s.key(tag).End(); tag == kv.TagLayers {
			b.writeLayerList(out)
		}
	}
	out.each(from, end, out.add)
}

func (b *Backup) writeLayerList(out *backupWriter) {
	if b.list.open != 0 {
		out.putHead(b.list.layerHead)
		out.putOwnList(&b.list, b.list.closed)
	}
}

// writePacks leaves out the copies that are not published.
func (b *Backup) writePacks(out *backupWriter) {
	packs := b.view.Shard.key(kv.TagPack).Clip()
	folded := b.foldedPacks(out)
	var first, last uint64 // of the new copies that are yet to be written; nothing of the base lies between
	writeNew := func() {
		if first == 0 {
			return
		}
		out.each(packs.U64(first), packs.U64(last+1), func(k, value []byte) {
			if b.note.copies.Contains(binary.BigEndian.Uint64(k[len(packs):])) {
				out.add(k, value)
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
			out.drop(packs.U64(id), packs.U64(id+1))
			continue
		} else if !b.base.copies.Contains(id) {
			b.writeReadable(out, id)
			continue
		}
		for _, k := range folded[id] {
			found, err := b.view.get(k, func(pack []byte) error { out.add(k, pack); return nil })
			if out.fail(b.unlessExcused(id, err)); !found {
				out.drop(k, kv.After([]byte(k)))
			}
		}
	}
	writeNew()
}

// lostPack stands for a pack that could not be read. It cannot be decoded, so its records read as damaged and not as absent.
var lostPack = []byte("\x00lost")

// writeReadable writes the packs of a damaged copy.
func (b *Backup) writeReadable(out *backupWriter, id uint64) {
	prefix := b.view.Shard.key(kv.TagPack).U64(id).Clip()
	for from := []byte(nil); out.err == nil; {
		rest, pack, read, err := b.view.tryFirst(prefix, from)
		if out.fail(b.unlessExcused(id, err)); rest == nil {
			if last := []byte{0xff}; err != nil && bytes.Compare(from, last) <= 0 {
				out.add(append(prefix, last...), lostPack) // A pack's key is its last path.
			}
			return
		} else if !read {
			pack = lostPack
		}
		out.add(append(prefix, rest...), pack)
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
func (b *Backup) foldedPacks(out *backupWriter) map[uint64][]kv.Key {
	keys, s := map[uint64][]kv.Key{}, b.view.Shard
	if b.base.copies.IsEmpty() {
		return nil
	}
	out.fail(b.view.scanValues(s.key(kv.TagFolded), nil, func(rest, backups []byte) error {
		if id := binary.BigEndian.Uint64(rest); binary.BigEndian.Uint64(backups) >= b.base.backups {
			keys[id] = append(keys[id], slices.Concat(s.key(kv.TagPack), rest))
		}
		return nil
	}))
	return keys
}

// backupWriter gathers rows into batches. After a failure it does nothing.
type backupWriter struct {
	*Writes
	scan ScanFunc
	put  func([]byte) error
	err  error
}

func (w *backupWriter) fail(err error) {
	if w.err == nil {
		w.err = err
	}
}

func (w *backupWriter) each(lo, hi []byte, fn func(k, value []byte)) {
	if w.err != nil || bytes.Compare(lo, hi) >= 0 {
		return
	}
	w.fail(w.scan(lo, hi, func(batch []byte) error {
		w.fail(kv.EachRow(batch, func(r kv.Row) { fn(r.Key, r.Value) }))
		return w.err
	}))
}

func (w *backupWriter) add(k, value []byte) {
	w.set(k, value)
	w.flushIfFull()
}

func (w *backupWriter) drop(lo, hi []byte) {
	w.deleteRange(lo, hi)
	w.flushIfFull()
}

func (w *backupWriter) flushIfFull() {
	if w.Len() >= backupBatchBytes {
		w.flush()
	}
}

func (w *backupWriter) flush() {
	if w.Rows() > 0 {
		w.send()
	}
}

func (w *backupWriter) send() {
	if w.err == nil {
		w.err = w.put(w.Repr())
	}
	w.batch.Reset()
}
