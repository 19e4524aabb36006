package store

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

const (
	// recentBytes is the most that RecentChanges keeps: at 15,000 commits a second in 64 shards, about half a second.
	recentBytes    = 64 << 10
	recentOverhead = 48
	// It keeps nothing once so many batches have come without a read.
	recentUnread = 256
)

// ChangeRow is an entry of the change log at its position.
type ChangeRow struct {
	At   uint64
	Data []byte
}

// RecentChanges takes the end of one shard's change log from the batches that its replica commits, for as long as somebody
// reads it. In the store, finding the few rows of one batch takes a seek in every level.
//
// It holds exactly the store's rows after some position, so it starts afresh at any write but an addition at the end.
// The zero value keeps nothing until it is told that the replica serves.
type RecentChanges struct {
	mu      sync.Mutex
	serving bool
	awaited int // batches to go, unless it is read

	known  bool // the rest is
	header LogHeader
	after  uint64
	rows   []ChangeRow
	bytes  int
}

// Serving says whether the replica is ready from now on. The keys of one that is not may change untold.
func (r *RecentChanges) Serving(ready bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.serving, r.known, r.rows = ready, false, nil
}

// Wrote takes a batch that has been committed to shard s.
func (r *RecentChanges) Wrote(s Shard, batch []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.awaited = max(r.awaited-1, 0); r.awaited == 0 || !r.serving {
		r.known, r.rows = false, nil
		return
	}
	header := r.takeRowsLocked(s, batch)
	if header != nil {
		if !r.header.decode(header) {
			r.known = false // The store's reader says what is wrong.
		} else if !r.known {
			r.known, r.after, r.rows, r.bytes = true, r.header.Changes.Head, nil, 0
		}
	}
	if !r.known {
		r.rows = nil
		return
	}
	for r.bytes > recentBytes {
		r.after, r.bytes = r.rows[0].At, r.bytes-len(r.rows[0].Data)-recentOverhead
		r.rows[0], r.rows = ChangeRow{}, r.rows[1:]
	}
}

// takeRowsLocked returns the header that the batch writes, if any.
func (r *RecentChanges) takeRowsLocked(s Shard, batch []byte) (header []byte) {
	changes, headerKey := s.Key(kv.TagChange), s.Key(kv.TagHeader)
	for writes := batchrepr.Read(batch); len(writes) > 0; {
		kind, k, value, _, err := writes.Next()
		must(err) // Pebble has just read it.
		set := kind == pebble.InternalKeyKindSet
		switch {
		case kind == pebble.InternalKeyKindRangeDelete:
			if bytes.Compare(k, changes.End()) < 0 && bytes.Compare(value, changes) > 0 {
				r.known = false
			}
		case set && bytes.Equal(k, headerKey):
			header = value
		case !r.known || !bytes.HasPrefix(k, changes):
		case set && binary.BigEndian.Uint64(k[len(changes):]) > r.lastLocked():
			r.rows = append(r.rows, ChangeRow{At: binary.BigEndian.Uint64(k[len(changes):]), Data: bytes.Clone(value)})
			r.bytes += len(value) + recentOverhead
		default:
			r.known = false
		}
	}
	return header
}

func (r *RecentChanges) lastLocked() uint64 {
	if len(r.rows) == 0 {
		return r.after
	}
	return r.rows[len(r.rows)-1].At
}

// After returns the header and all rows after a position, or false if only the store has them. Nobody may change their data.
func (r *RecentChanges) After(position uint64) (LogHeader, []ChangeRow, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.awaited = recentUnread; !r.known || position < r.after {
		return LogHeader{}, nil, false
	}
	first := sort.Search(len(r.rows), func(i int) bool { return r.rows[i].At > position })
	return r.header, slices.Clone(r.rows[first:]), true
}
