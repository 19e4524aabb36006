package bulk

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
)

// eachSet visits a batch's Sets. The value, with its length before it, lies at batch[from:to].
// Whatever cannot be parsed is left for Pebble to refuse.
func eachSet(batch []byte, fn func(key, value []byte, from, to int)) {
	for r := batchrepr.Read(batch); ; {
		kind, key, value, ok, _ := r.Next()
		if !ok {
			return
		} else if kind == pebble.InternalKeyKindSet {
			fn(key, value, cap(batch)-cap(key)+len(key), len(batch)-len(r))
		}
	}
}

// Bytes is how much of a batch belongs in files, and is not there.
func Bytes(batch []byte) (n int) {
	if len(batch) < leastBytes {
		return 0
	}
	eachSet(batch, func(key, value []byte, _, _ int) {
		if Wants(key, value) {
			n += len(value)
		}
	})
	return n
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// Put appends a batch's large values to the shard's files, unsynced, and returns a copy with refs in their place.
// The files go into pins. Refs in the batch stay as they are. If nothing is to be moved, it returns the batch itself.
func (f *Files) Put(shard uint16, batch []byte, pins *Pins) (lean []byte, err error) {
	if !f.Allowed() {
		return batch, nil
	}
	moving := Bytes(batch)
	if moving == 0 {
		return batch, nil
	}
	type place struct {
		at  int // in lean
		ref Ref // its offset is within the run
	}
	var runs [kinds]*[]byte
	var places [kinds][]place
	for kind := range kinds {
		runs[kind] = buffers.Get().(*[]byte)
		*runs[kind] = (*runs[kind])[:0]
		defer buffers.Put(runs[kind])
	}
	lean, copied := make([]byte, 0, len(batch)-moving+moving/leastBytes*RefLen), 0
	eachSet(batch, func(key, value []byte, from, to int) {
		if s, _ := StreamOf(key); Wants(key, value) && s.Shard == shard {
			lean, copied = append(append(lean, batch[copied:from]...), RefLen), to
			run := runs[s.Kind]
			places[s.Kind] = append(places[s.Kind], place{len(lean), Ref{Offset: uint32(len(*run)), Len: uint32(len(value)), Sum: sumOf(key, value)}})
			lean, *run = append(lean, make([]byte, RefLen)...), append(*run, value...)
		}
	})
	lean = append(lean, batch[copied:]...)
	for kind, run := range runs {
		if len(*run) == 0 {
			continue
		}
		id, offset, err := f.Append(Stream{shard, Kind(kind)}, *run, pins)
		if err != nil {
			return nil, err
		}
		for _, p := range places[kind] {
			p.ref.File, p.ref.Offset = id, offset+p.ref.Offset
			p.ref.Put(lean[p.at:])
		}
	}
	return lean, nil
}
