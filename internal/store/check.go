package store

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/verify"
)

// ErrCorrupt reports stored bytes that do not decode.
var ErrCorrupt = errors.New("stored data is damaged")

// IsDamage reports whether err says that stored data is wrong, as against out of reach.
func IsDamage(err error) bool { return errors.Is(err, ErrCorrupt) || pebbledb.IsBadFile(err) }

// Checked reads a repo's whole copy, and ends with ErrCorrupt unless that gives
// the state's root. So nothing made from the entries may be shown before the end.
func (v View) Checked(s *actor.State) iter.Seq2[atp.Entry, error] {
	return func(yield func(atp.Entry, error) bool) {
		var tree verify.RootBuilder
		for e, err := range v.Records(s.Copy, "", "", false) {
			if err == nil {
				if err = tree.Add(e.Path, e.CID); err != nil {
					err = fmt.Errorf("%w: the records form no tree: %s", ErrCorrupt, err.Error())
				}
			}
			if !yield(e, err) || err != nil {
				return
			}
		}
		if tree.Root() != s.Root {
			yield(atp.Entry{}, fmt.Errorf("%w: the records do not give the signed root", ErrCorrupt))
		}
	}
}

// CheckCommit reports whether the stored commit is the one that the state describes.
func CheckCommit(did string, s *actor.State) error {
	if c, err := verify.ParseCommit([]byte(s.Commit)); err != nil || c.DID != did || c.Rev != s.Rev || c.Data != s.Root {
		return fmt.Errorf("%w: the stored commit does not match the repo's state", ErrCorrupt)
	}
	return nil
}

// pauseBytes is how much a check reads between two calls of its pause function.
const pauseBytes = 256 << 10

// Check compares a loaded repo's records and commit with its state. It calls
// pause now and then, and stops if that fails. v must be a snapshot.
func (v View) Check(did string, s *actor.State, pause func() error) error {
	var records int64
	size := 0
	for e, err := range v.Checked(s) {
		if size += len(e.Path) + len(e.Record); err == nil && size >= pauseBytes {
			size, err = 0, pause()
		}
		if records++; err != nil {
			return err
		}
	}
	if records != s.Records {
		return fmt.Errorf("%w: %d records are stored, but %d counted", ErrCorrupt, records, s.Records)
	}
	return CheckCommit(did, s)
}

// Salvage reads what can be read of a damaged copy, leaving out the packs and
// rows that cannot. Only a failure to find the next key is an error.
func (v View) Salvage(copyID uint64) iter.Seq2[atp.Entry, error] {
	return func(yield func(atp.Entry, error) bool) {
		var failure error
		stored := func(tag byte, decode func(rest, value []byte) []kv.Row) rowIter {
			prefix := v.Shard.Key(tag).U64(copyID)
			from, rows := prefix, []kv.Row(nil) // from is nil at the end
			return func() (next kv.Row, ok bool) {
				for len(rows) == 0 && from != nil && failure == nil {
					var rest, value []byte
					if rest, value, failure = v.firstReadable(prefix, from[len(prefix):]); rest == nil {
						from = nil
					} else {
						from, rows = append(prefix.Clip(), kv.After(rest)...), decode(rest, value)
					}
				}
				if ok = len(rows) > 0; ok {
					next, rows = rows[0], rows[1:]
				}
				return next, ok
			}
		}
		next := overlay(
			stored(kv.TagPack, func(_, pack []byte) []kv.Row { rows, _ := DecodePack(pack); return rows }),
			stored(kv.TagRow, func(path, value []byte) []kv.Row { return []kv.Row{{Key: path, Value: value}} }), false)
		last := ""
		for r, ok := next(); ok && failure == nil; r, ok = next() {
			if e, err := entryOf(r); err == nil && e.Path > last {
				if last = e.Path; !yield(e, nil) {
					return
				}
			}
		}
		if failure != nil {
			yield(atp.Entry{}, failure)
		}
	}
}

// firstReadable is first, but passes over values that cannot be read. Only a failure to find the next key is an error.
func (v View) firstReadable(prefix kv.Key, from []byte) (rest, value []byte, err error) {
	for {
		rest, value, read, err := v.TryFirst(prefix, from)
		if rest == nil || read {
			return rest, value, err
		}
		from = append(rest, 0)
	}
}

// TryFirst is first, but also returns a key whose value cannot be read.
func (v View) TryFirst(prefix kv.Key, from []byte) (rest, value []byte, read bool, err error) {
	found := false
	err = v.ScanKeys(prefix, from, func(r []byte, it *pebble.Iterator) error {
		b, err := it.ValueAndErr()
		found, read, rest, value = true, err == nil, bytes.Clone(r), bytes.Clone(b)
		return errStop
	})
	if found {
		err = nil
	}
	return rest, value, read, err
}

// DeleteDamagedCopy removes a copy without reading it.
func (w *Writes) DeleteDamagedCopy(copyID uint64) {
	for _, tag := range copyTags {
		prefix := w.Shard.Key(tag).U64(copyID)
		w.DeleteRange(prefix, prefix.End())
	}
}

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
	err = v.ScanKeys(prefix, from, func(rest []byte, it *pebble.Iterator) error {
		if !records && (rest[0] == kv.TagPack || rest[0] == kv.TagRow) {
			next = []byte{rest[0] + 1}
			return errStop
		} else if size >= 4*pauseBytes {
			next = bytes.Clone(rest)
			return errStop
		}
		value, err := it.ValueAndErr()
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
