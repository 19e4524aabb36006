package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// Pebble sums a block anew each time it writes one, so it blesses whatever bad memory has done meanwhile. A row's own sum is
// made once, by the leader that has verified the record, and checked at each read. Packs have one too.
//
// From version.Sixth, a record's row is sumMark, the CRC-32C of its path and stored form, and that form. No codec is above escapedZero.
const sumMark, sumEnd = 0xff, 5

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func rowSum(path, stored []byte) uint32 {
	return crc32.Update(crc32.Checksum(path, castagnoli), castagnoli, stored)
}

func summedRow(path []byte, e atp.Entry) []byte {
	value := appendStored(make([]byte, sumEnd, sumEnd+storedLen(e)), e)
	value[0] = sumMark
	binary.BigEndian.PutUint32(value[1:], rowSum(path, value[sumEnd:]))
	return value
}

func hasSum(value []byte) bool { return len(value) > sumEnd && value[0] > escapedZero }

// withoutSum returns the stored form in a row, unchecked.
func withoutSum(value []byte) []byte {
	if hasSum(value) {
		return value[sumEnd:]
	}
	return value
}

// checkedRow returns the stored form in a row whose key is its path.
func checkedRow(r kv.Row) ([]byte, error) {
	stored := withoutSum(r.Value)
	if hasSum(r.Value) && (r.Value[0] != sumMark || binary.BigEndian.Uint32(r.Value[1:]) != rowSum(r.Key, stored)) {
		return nil, fmt.Errorf("%w: a record's checksum is wrong", ErrCorrupt)
	}
	return stored, nil
}

// records reads the rows on a copy's packs, as stored forms.
func (r *reading) records(copyID uint64, s kv.Span) rowIter {
	return r.checked(r.rows(r.view.Shard.Key(kv.TagRow).U64(copyID), s))
}

func (r *reading) checked(next rowIter) rowIter {
	return func() (kv.Row, bool) {
		row, ok := next()
		if ok {
			row.Value, r.err = checkedRow(row)
		}
		return row, ok && r.err == nil
	}
}
