package store

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/larkfeed/atmirror/internal/actor"
)

// The open layer is closed at this size or age, or by a purge. Its leader has it in memory, and so has any replica that reads it.
const (
	openBytes = 512 << 10
	openFor   = time.Hour
	// bundleBytes is what a bundle counts for beside its rows.
	bundleBytes = 64
)

// sortedBit marks the ID of a stage that was made of an open layer.
const sortedBit = 1 << 63

// Stack is the leader's side of a shard's layers, as of the last write that it was given. Those writes must
// go into the log in the order of the calls.
type Stack struct {
	open      Layer
	bundles   []*newBundle // of the open layer
	mark      [leadMarkLen]byte
	repos     map[uint32]bool // with rows in the open layer
	published uint64
	backups   uint64
	cuts      cuts
	known     knownRows
}

// Restack returns the stack for a new leader, and closes its predecessor's open layer in w. The store must show
// every earlier entry, and format 1's stages must have been drained.
func Restack(db *pebble.DB, w *Writes, now actor.Time) (*Stack, error) {
	v := View{w.Shard, db}
	r, err := v.OpenAppRows()
	if err != nil {
		return nil, err
	}
	s := &Stack{open: r.list.openLayer(), published: r.list.published, backups: r.list.backups, cuts: r.list.cuts, repos: map[uint32]bool{}}
	used := r.bounded(s.open.prefix(nil, v.Shard)).First()
	if err := r.Close(); err != nil {
		return nil, err
	}
	binary.BigEndian.PutUint64(s.mark[:], rand.Uint64()) //nolint:gosec // It need only differ.
	s.known.setHead(r.list.layerHead)
	switch {
	case used: // It stays as it is, so that the lead waits for no reading, and begins even if a row is damaged.
		s.open.bytes, s.open.since = openBytes/2, now.Add(-openFor) // Neither is stored.
		if prefix := s.open.prefix(nil, v.Shard); s.open.tag == tagApp {
			size, err := db.EstimateDiskUsage(prefix, prefix.end())
			if s.open.bytes = int64(size); err != nil {
				return nil, err
			}
		}
		s.publish(w, s.openNext())
	case s.open.tag == tagApp:
		s.open = Layer{layerID: layerID{tagOpened, 1}}
		s.putHead(w)
	}
	return s, nil
}

// Add appends a repo's change to w, and places the rows that its draft wrote there in the open layer. It also dates the marks of a fold.
func (s *Stack) Add(w, change *Writes, repo uint32, now actor.Time) {
	size := 0
	for r := batchrepr.Read(change.Repr()); len(r) > 0; {
		switch kind, k, value, _, _ := r.Next(); {
		case k[2] == tagFolded && kind == pebble.InternalKeyKindSet:
			w.set(k, key(nil).u64(s.backups))
		case k[2] == tagOpened:
			size += s.bundle(w, layerID{tag: tagOpened}.storedRow(k[3+8:], value))
		default:
			w.write(kind, k, value)
		}
	}
	if size == 0 {
		return
	}
	if s.open.bytes == 0 {
		s.open.since = now
	}
	s.repos[repo] = true
	if s.open.bytes += int64(size); s.open.bytes >= openBytes || s.open.apps != 0 {
		s.close(w)
	}
}

// bundle adds a row to w's bundle, and returns what that adds to the layer's size.
func (s *Stack) bundle(w *Writes, r row) (size int) {
	if w.bundle == nil {
		w.bundle, size = &newBundle{key: s.open.bundleKey(w.Shard, uint32(len(s.bundles)+1))}, bundleBytes
		w.bundle.out, s.bundles = append(make([]byte, 0, 256), s.mark[:]...), append(s.bundles, w.bundle)
	}
	w.bundle.add(&r, appKind(r.key) == kindIndex)
	if appKind(r.key) == kindPrivate {
		s.known.put(r)
	}
	s.open.apps |= appBit(appOf(r.key)) & purgeBit
	return size + len(r.key) + len(r.value)
}

// Publish puts a change's stages above all earlier rows of its repo. Other repos share only counters with it,
// so as a rule the stages can go below the open layer.
func (s *Stack) Publish(w *Writes, stages []Layer, now actor.Time) {
	for _, stage := range stages {
		if s.repos[stage.repo] {
			s.close(w)
		}
		stage.since = now
		s.publish(w, stage)
	}
}

// Stale reports whether the open layer should be closed for its age, so that its deletions reach older layers.
func (s *Stack) Stale(now actor.Time) bool {
	return s.open.bytes > 0 && s.open.since.Add(openFor) <= now
}

// CloseIfStale closes it then.
func (s *Stack) CloseIfStale(w *Writes, now actor.Time) {
	if s.Stale(now) {
		s.close(w)
	}
}

// close replaces the open layer's bundles with a stage. So the leader sorts their rows once for all replicas.
func (s *Stack) close(w *Writes) {
	d := NewDraft(w.Shard, 0, nil)
	defer d.Close()
	for _, b := range s.bundles {
		must(eachBundled(b.out, d.addRow))
	}
	w.closeBundle() // Readers learn from bundles which counters change. The stage lacks those that have come back to zero.
	w.deleteBundles(s.open.layerID, uint32(len(s.bundles)))
	stage := newLayerWriter(w.Shard, Layer{layerID: layerID{tagStage, s.open.id | sortedBit}, since: s.open.since}, func(k, value []byte) error {
		w.set(k, value)
		return nil
	})
	for repo := range s.repos {
		stage.repos.Add(repo)
	}
	must(errors.Join(d.take(stage.add), stage.finish()))
	if s.openNext(); stage.rows == 0 {
		s.putHead(w)
	} else {
		s.publish(w, stage.Layer)
	}
}

// openNext returns the layer that was open.
func (s *Stack) openNext() Layer {
	closed := s.open
	s.open, s.bundles = Layer{layerID: layerID{tagOpened, closed.id + 1}}, nil
	clear(s.repos)
	return closed
}

func (s *Stack) publish(w *Writes, l Layer) {
	s.published++
	l.last = s.published
	c := codec{writing: true}
	c.layer(&l)
	w.set(w.Shard.listKey(listPublished).u64(s.published), c.out)
	s.putHead(w)
}

func (s *Stack) putHead(w *Writes) {
	head := layerHead{s.open.id, s.published, s.backups, s.cuts}
	w.putHead(head)
	s.known.setHead(head)
}

// unplacedKey appends the key that a row has in a change, before Add puts it in a bundle.
func (s Shard) unplacedKey(dst key, k []byte) key {
	return append(layerID{tag: tagOpened}.prefix(dst, s), k...)
}

// putOpenRow writes a row for the open layer. There a deletion must stay a row, so each value but a counter's
// starts with a byte that says whether it is present. It uses buf, and returns it.
func (w *Writes) putOpenRow(buf key, r *row) key {
	k := w.Shard.unplacedKey(buf[:0], r.key)
	switch {
	case appKind(r.key) == kindCounter:
		w.merge(k, r.value)
	case r.deleted:
		w.set(k, []byte{0})
	default:
		both := append(k.tag(1), r.value...)
		w.set(k, both[len(k):])
		return both
	}
	return k
}

// storedRow reads a row of a layer that is not in blocks.
func (l layerID) storedRow(k, value []byte) row {
	switch {
	case l.tag == tagApp || appKind(k) == kindCounter:
		return row{key: k, value: value}
	case len(value) == 0 || value[0] == 0:
		return row{key: k, deleted: true}
	}
	return row{key: k, value: value[1:]}
}

// addRow adds one that another draft has handed on. It never makes a stage.
func (d *Draft) addRow(r *row) {
	kind, value := pebble.InternalKeyKindSet, r.value
	var delta [8]byte
	if r.deleted {
		kind = pebble.InternalKeyKindDelete
	} else if appKind(r.key) == kindCounter {
		kind, value = pebble.InternalKeyKindMerge, binary.LittleEndian.AppendUint64(delta[:0], uint64(varint(value)))
	}
	d.rows = append(d.rows, draftRow{leadOf(r.key), uint32(len(d.arena)), uint32(len(r.key)), uint32(len(value)), kind})
	if d.arena = append(append(d.arena, r.key...), value...); len(d.arena) > smallDraftBytes {
		d.grow()
	}
}
