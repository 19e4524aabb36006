package layers

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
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
	bundles   []*blockWriter // of the open layer
	mark      [leadMarkLen]byte
	repos     map[uint32]bool // with rows in the open layer
	published uint64
	backups   uint64
	cuts      cuts
	known     knownRows
}

// Restack returns the stack for a new leader, and closes its predecessor's open layer in w. The store must show
// every earlier entry, and format 1's stages must have been drained.
func Restack(db *pebble.DB, w *store.Writes, now actor.Time) (*Stack, error) {
	v := store.View{Shard: w.Shard, Reader: db}
	r, err := OpenAppRows(v)
	if err != nil {
		return nil, err
	}
	s := &Stack{open: r.list.openLayer(), published: r.list.published, backups: r.list.backups, cuts: r.list.cuts, repos: map[uint32]bool{}}
	used := r.bounded(s.open.prefix(nil, v.Shard)).First()
	if err := r.Close(); err != nil {
		return nil, err
	}
	binary.BigEndian.PutUint64(s.mark[:], rand.Uint64()) //nolint:gosec // It need only differ.
	s.known.setHead(r.list.layerHead, 0)
	switch {
	case used: // It stays as it is, so that the lead waits for no reading, and begins even if a row is damaged.
		s.open.bytes, s.open.since = openBytes/2, now.Add(-openFor) // Neither is stored.
		if prefix := s.open.prefix(nil, v.Shard); s.open.tag == kv.TagApp {
			size, err := db.EstimateDiskUsage(prefix, prefix.End())
			if s.open.bytes = int64(size); err != nil {
				return nil, err
			}
		}
		s.publish(w, s.openNext())
	case s.open.tag == kv.TagApp:
		s.open = Layer{layerID: layerID{kv.TagOpened, 1}}
		s.putHead(w)
	}
	return s, nil
}

// Add appends a repo's change to w, and places the rows that its draft wrote there in the open layer. It also dates the marks of a fold.
func (s *Stack) Add(w, change *store.Writes, repo uint32, now actor.Time) {
	size := 0
	for r := batchrepr.Read(change.Repr()); len(r) > 0; {
		switch kind, k, value, _, _ := r.Next(); {
		case k[2] == kv.TagFolded && kind == pebble.InternalKeyKindSet:
			w.Set(k, kv.Key(nil).U64(s.backups))
		case k[2] == kv.TagOpened:
			size += s.bundle(w, layerID{tag: kv.TagOpened}.storedRow(k[3+8:], value))
		default:
			w.Repeat(kind, k, value)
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
func (s *Stack) bundle(w *store.Writes, r kv.Row) (size int) {
	if !w.HasBundle() {
		b := &blockWriter{out: append(make([]byte, 0, 256), s.mark[:]...)}
		s.bundles, size = append(s.bundles, b), bundleBytes
		w.OpenBundle(s.open.bundleKey(w.Shard, uint32(len(s.bundles))), &b.out)
	}
	s.bundles[len(s.bundles)-1].add(&r, appKind(r.Key) == kindIndex)
	if appKind(r.Key) == kindPrivate {
		s.known.put(r)
	}
	s.open.apps |= appBit(appOf(r.Key)) & purgeBit
	return size + len(r.Key) + len(r.Value)
}

// Publish puts a change's stages above all earlier rows of its repo. Other repos share only counters with it,
// so as a rule the stages can go below the open layer.
func (s *Stack) Publish(w *store.Writes, stages []Layer, now actor.Time) {
	for _, stage := range stages {
		if s.repos[stage.repo] {
			s.close(w)
		}
		stage.since = now
		s.publish(w, stage)
		s.known.staged(stage.repo)
	}
}

// Stale reports whether the open layer should be closed for its age, so that its deletions reach older layers.
func (s *Stack) Stale(now actor.Time) bool {
	return s.open.bytes > 0 && s.open.since.Add(openFor) <= now
}

// CloseIfStale closes it then.
func (s *Stack) CloseIfStale(w *store.Writes, now actor.Time) {
	if s.Stale(now) {
		s.close(w)
	}
}

// close replaces the open layer's bundles with a stage. So the leader sorts their rows once for all replicas.
func (s *Stack) close(w *store.Writes) {
	d := NewDraft(w.Shard, 0, nil)
	defer d.Close()
	for _, b := range s.bundles {
		must(eachBundled(b.out, d.addRow))
	}
	w.CloseBundle() // Readers learn from bundles which counters change. The stage lacks those that have come back to zero.
	deleteBundles(w, s.open.layerID, uint32(len(s.bundles)))
	stage := newLayerWriter(w.Shard, Layer{layerID: layerID{kv.TagStage, s.open.id | sortedBit}, since: s.open.since}, func(k, value []byte) error {
		w.Set(k, value)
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
	s.open, s.bundles = Layer{layerID: layerID{kv.TagOpened, closed.id + 1}}, nil
	clear(s.repos)
	return closed
}

func (s *Stack) publish(w *store.Writes, l Layer) {
	s.published++
	l.last = s.published
	c := codec.Codec{Writing: true}
	codeLayer(&c, &l)
	w.Set(listKey(w.Shard, listPublished).U64(s.published), c.Out)
	s.putHeadAfter(w, l.repo)
}

func (s *Stack) putHead(w *store.Writes) { s.putHeadAfter(w, 0) }

// putHeadAfter follows a stage that has rows of one repo alone, unless that is 0.
func (s *Stack) putHeadAfter(w *store.Writes, repo uint32) {
	head := layerHead{s.open.id, s.published, s.backups, s.cuts}
	putHead(w, head)
	s.known.setHead(head, repo)
}

// unplacedKey appends the key that a row has in a change, before Add puts it in a bundle.
func unplacedKey(s store.Shard, dst kv.Key, k []byte) kv.Key {
	return append(layerID{tag: kv.TagOpened}.prefix(dst, s), k...)
}

// putOpenRow writes a row for the open layer. There a deletion must stay a row, so each value but a counter's
// starts with a byte that says whether it is present. It uses buf, and returns it.
func putOpenRow(w *store.Writes, buf kv.Key, r *kv.Row) kv.Key {
	k := unplacedKey(w.Shard, buf[:0], r.Key)
	switch {
	case appKind(r.Key) == kindCounter:
		w.Merge(k, r.Value)
	case r.Deleted:
		w.Set(k, []byte{0})
	default:
		both := append(k.Tag(1), r.Value...)
		w.Set(k, both[len(k):])
		return both
	}
	return k
}

// storedRow reads a row of a layer that is not in blocks.
func (l layerID) storedRow(k, value []byte) kv.Row {
	switch {
	case l.tag == kv.TagApp || appKind(k) == kindCounter:
		return kv.Row{Key: k, Value: value}
	case len(value) == 0 || value[0] == 0:
		return kv.Row{Key: k, Deleted: true}
	}
	return kv.Row{Key: k, Value: value[1:]}
}

// addRow adds one that another draft has handed on. It never makes a stage.
func (d *Draft) addRow(r *kv.Row) {
	kind, value := pebble.InternalKeyKindSet, r.Value
	var delta [8]byte
	if r.Deleted {
		kind = pebble.InternalKeyKindDelete
	} else if appKind(r.Key) == kindCounter {
		kind, value = pebble.InternalKeyKindMerge, binary.LittleEndian.AppendUint64(delta[:0], uint64(codec.Varint(value)))
	}
	d.rows = append(d.rows, draftRow{leadOf(r.Key), uint32(len(d.arena)), uint32(len(r.Key)), uint32(len(value)), kind})
	if d.arena = append(append(d.arena, r.Key...), value...); len(d.arena) > smallDraftBytes {
		d.grow()
	}
}
