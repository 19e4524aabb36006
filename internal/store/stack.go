package store

import (
	"encoding/binary"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/larkfeed/atmirror/internal/actor"
)

// The open layer is closed at this size or age, or by a purge. Its rows cost the store ten times what rows in blocks do.
const (
	openBytes = 1 << 20
	openFor   = time.Hour
)

// Stack is the leader's side of a shard's layers, as of the last write that it was given. Those writes must
// go into the log in the order of the calls.
type Stack struct {
	open      Layer
	repos     map[uint32]bool // with rows in the open layer
	published uint64
	backups   uint64
	cuts      cuts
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
	switch {
	case used:
		s.open.bytes, s.open.since = openBytes/2, now.Add(-openFor) // Neither is stored.
		if prefix := s.open.prefix(nil, v.Shard); s.open.tag == tagApp {
			size, err := db.EstimateDiskUsage(prefix, prefix.end())
			if s.open.bytes = int64(size); err != nil {
				return nil, err
			}
		}
		s.close(w)
	case s.open.tag == tagApp:
		s.open = Layer{layerID: layerID{tagOpened, 1}}
		s.putHead(w)
	}
	return s, nil
}

// Add appends a repo's change to w, and places the rows that its draft wrote there in the open layer. It also dates the marks of a fold.
func (s *Stack) Add(w, change *Writes, repo uint32, now actor.Time) {
	from, size := w.Len(), 0
	w.Add(change)
	for r := batchrepr.Reader(w.Repr()[from:]); len(r) > 0; {
		switch kind, k, value, _, _ := r.Next(); {
		case k[2] == tagFolded && kind == pebble.InternalKeyKindSet:
			binary.BigEndian.PutUint64(value, s.backups)
		case k[2] == tagOpened:
			binary.BigEndian.PutUint64(k[3:], s.open.id)
			size += len(k) + len(value)
			s.open.apps |= appBit(appOf(k[3+8:])) & purgeBit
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

func (s *Stack) close(w *Writes) {
	closed := s.open
	s.open = Layer{layerID: layerID{tagOpened, closed.id + 1}}
	clear(s.repos)
	s.publish(w, closed)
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
	w.putHead(layerHead{s.open.id, s.published, s.backups, s.cuts})
}

// unplacedKey appends the key that a row has in a change, before Add gives it the open layer's ID.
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
