package changelog

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/larkfeed/atmirror/internal/store"
)

// tailBytes is the size at which a tail takes no further row.
const tailBytes = 256 << 10

// Tail is all the rows of a log after one position, as far as Log.Head.
type Tail struct {
	After uint64
	Rows  []Row
	Log   store.ChangeLog
	// Erasures is the shard's count.
	Erasures uint32
}

// Row is an encoded [Entry].
type Row struct {
	_    struct{} `cbor:",toarray"`
	At   uint64
	Data []byte
}

// RecentTail is [ReadTail] from memory. It reports false if that takes the store.
func RecentTail(recent *store.RecentChanges, after uint64) (Tail, bool) {
	h, rows, ok := recent.After(after)
	if !ok {
		return Tail{}, false
	}
	t := beginTail(h, after)
	for i := 0; i < len(rows) && t.After < t.Log.Head; i++ {
		t.Rows = append(slices.Grow(t.Rows, len(rows)-i), Row{At: rows[i].At, Data: rows[i].Data})
	}
	return t, true
}

// beginTail lacks the rows, unless it ends where it begins.
func beginTail(h store.LogHeader, after uint64) Tail {
	log := &h.Changes
	t := Tail{After: after, Log: *log, Erasures: h.Erasures}
	t.Log.Hidden = max(t.Log.Hidden, 1) // For [ShowsHidingsAfter].
	if after == 0 || after < max(log.Start, log.SetAside) {
		t.After = log.Head
	}
	t.Log.Head = max(log.Head, t.After)
	return t
}

// ReadTail returns the next rows after a position. It starts at the end if the log does not reach back that far,
// or may lack entries there that some consumer needs.
func ReadTail(v store.View, after uint64) (Tail, error) {
	h, err := v.LogHeader()
	t := beginTail(h, after)
	if t.After == t.Log.Head || err != nil {
		return t, err
	}
	size := 0
	err = v.Changes(after, func(position uint64, row []byte) (bool, error) {
		t.Rows = append(t.Rows, Row{At: position, Data: bytes.Clone(row)})
		if size += len(row); size >= tailBytes {
			t.Log.Head = position
		}
		return size < tailBytes, nil
	})
	return t, err
}

// ShowsHidingsAfter reports whether a tail's entries after a position are enough to tell whose are hidden.
// A purge is logged only at its end, so the log notes when one began.
func ShowsHidingsAfter(tail *store.ChangeLog, position uint64) bool {
	return position >= cmp.Or(tail.Hidden, tail.Head)
}
