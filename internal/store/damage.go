package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

// ErrCorrupt reports stored bytes that do not decode.
var ErrCorrupt = errors.New("stored data is damaged")

// IsDamage reports whether err says that stored data is wrong, as against out of reach.
func IsDamage(err error) bool { return errors.Is(err, ErrCorrupt) || pebbledb.IsBadFile(err) }

// ReadThrough reads about a megabyte of the shard from a key on, for the sake
// of the files' checksums, and returns the key to go on from, or nil at the end.
// Unless records is set, it leaves out the repos' copies.
func (v View) ReadThrough(from []byte, records bool) (next []byte, err error) {
	span := 0
	for span+1 < len(kv.SpanStarts) && bytes.Compare(from, kv.SpanStarts[span+1:][:1]) >= 0 {
		span++
	}
	prefix := v.Shard.Key(kv.SpanStarts[span])[:2]
	size := 0
	values := bulk.NewReader(v.Reader)
	defer values.Close()
	err = v.ScanKeys(prefix, from, func(rest []byte, it *pebble.Iterator) error {
		if !records && (rest[0] == kv.TagPack || rest[0] == kv.TagRow) {
			next = []byte{rest[0] + 1}
			return errStop
		} else if size >= 4*pauseBytes {
			next = bytes.Clone(rest)
			return errStop
		}
		value, err := values.At(it)
		size += len(rest) + len(value)
		return err
	})
	if next == nil && err == nil && span+1 < len(kv.SpanStarts) {
		next = []byte{kv.SpanStarts[span+1]}
	}
	return next, err
}

// Overlaps reports whether a damaged file may hold keys of the shard.
func (s Shard) Overlaps(info pebble.DataCorruptionInfo) bool {
	return info.Bounds.Start == nil || slices.ContainsFunc(kv.SpanStarts, func(tag byte) bool {
		prefix := s.Key(tag)[:2]
		return bytes.Compare(info.Bounds.Start, prefix.End()) < 0 && bytes.Compare(info.Bounds.End.Key, prefix) >= 0
	})
}
