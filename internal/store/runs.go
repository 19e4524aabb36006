package store

import (
	"bytes"
	"iter"

	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// runBytes is about how much is read with one iterator.
const runBytes = 64 << 10

// rowsInRuns reads a whole copy for a caller that may wait between two rows. An iterator keeps every memtable
// and table of its time, so none is open while the caller has its turn. Only the view's snapshot holds the moment.
func (v View) rowsInRuns(copyID uint64) iter.Seq2[kv.Row, error] {
	return func(yield func(kv.Row, error) bool) {
		if copyID == 0 {
			return
		}
		rd := reading{view: v, values: bulk.NewReader(v.Reader)}
		defer rd.close() // Checked by yieldRows, unless the caller has stopped.
		packs := rd.inRuns(v.Shard.Key(kv.TagPack).U64(copyID))
		var unpacked []kv.Row
		base := func() (row kv.Row, ok bool) {
			for len(unpacked) == 0 {
				if row, ok = packs(); !ok {
					return row, false
				}
				unpacked, rd.err = DecodePack(row.Value)
			}
			row, unpacked = unpacked[0], unpacked[1:]
			return row, true
		}
		rd.yieldRows(overlay(base, rd.checked(rd.inRuns(v.Shard.Key(kv.TagRow).U64(copyID))), false), yield)
	}
}

// inRuns is rows for all under a prefix.
func (r *reading) inRuns(prefix kv.Key) rowIter {
	var run []kv.Row
	var from []byte
	more := true
	return func() (row kv.Row, ok bool) {
		if len(run) == 0 && more && r.err == nil {
			size := 0
			more = false
			r.err = r.view.ScanValues(prefix, from, func(rest, value []byte) error {
				run = append(run, kv.Row{Key: bytes.Clone(rest), Value: bytes.Clone(value)})
				if size += len(rest) + len(value); size < runBytes {
					return nil
				}
				from, more = kv.After(string(rest)), true
				return errStop
			})
		}
		if len(run) == 0 || r.err != nil {
			return row, false
		}
		row, run = run[0], run[1:]
		return row, true
	}
}
