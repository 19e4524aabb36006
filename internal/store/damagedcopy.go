package store

import (
	"bytes"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/internal/pack"
)

// Salvage reads what can be read of a damaged copy, leaving out the packs and
// rows that cannot. Only a failure to find the next key is an error.
func (v View) Salvage(copyID uint64) iter.Seq2[atp.Entry, error] {
	return entries(v.salvage(copyID, false))
}

// salvage is Salvage before the CIDs are computed. With checkSums, what fails its own sum cannot be read.
func (v View) salvage(copyID uint64, checkSums bool) iter.Seq2[kv.Row, error] {
	unpack := func(_, packed []byte) []kv.Row {
		if !checkSums {
			packed = pack.WithoutSum(packed)
		}
		rows, _ := DecodePack(packed)
		return rows
	}
	open := func(path, value []byte) []kv.Row {
		if _, err := checkedRow(kv.Row{Key: path, Value: value}); checkSums && err != nil {
			value = nil
		}
		return []kv.Row{{Key: path, Value: withoutSum(value)}}
	}
	return func(yield func(kv.Row, error) bool) {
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
		next := overlay(stored(kv.TagPack, unpack), stored(kv.TagRow, open), false)
		last := ""
		for r, ok := next(); ok && failure == nil; r, ok = next() {
			if len(r.Value) > 0 && string(r.Key) > last {
				if last = string(r.Key); !yield(r, nil) {
					return
				}
			}
		}
		if failure != nil {
			yield(kv.Row{}, failure)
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
	values := bulk.NewReader(v.Reader)
	defer values.Close()
	err = v.ScanKeys(prefix, from, func(r []byte, it *pebble.Iterator) error {
		b, err := values.At(it)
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
