package store

import (
	"bytes"
	"cmp"
	"iter"

	"github.com/larkfeed/atmirror/internal/atp"
)

// Stored is a record whose CID has not been computed.
type Stored struct {
	Path   []byte
	Codec  byte
	Record atp.Record
}

// StoredRecords is Records for a reader that passes many records on. Each is valid
// only until the next, and those that are not mirrored are left out.
func (v View) StoredRecords(copyID uint64, lo, hi string) iter.Seq2[Stored, error] {
	return func(yield func(Stored, error) bool) {
		s := span{lo: []byte(lo)}
		if hi != "" {
			s.hi = []byte(hi)
		}
		if copyID == 0 || hi != "" && lo >= hi {
			return
		}
		rd, stopped := reading{view: v}, false
		// give reports whether to go on.
		give := func(r row) bool {
			if len(r.value) > 0 && rd.err == nil {
				rd.err = r.check()
				stopped = rd.err == nil && r.value[0] != 0 && !yield(Stored{r.key, r.value[0], r.value[1:]}, nil)
			}
			return !stopped && rd.err == nil
		}
		next := rd.rows(v.Shard.key(tagRow).u64(copyID), s)
		top, hasTop := next()
		err := v.eachPacked(copyID, s, func(packed row) bool {
			for ; hasTop && bytes.Compare(top.key, packed.key) < 0; top, hasTop = next() {
				if !give(top) {
					return false
				}
			}
			return hasTop && bytes.Equal(top.key, packed.key) || give(packed)
		})
		for err == nil && !stopped && hasTop && give(top) {
			top, hasTop = next()
		}
		if err = cmp.Or(err, rd.close()); err != nil && !stopped {
			yield(Stored{}, err)
		}
	}
}

// eachPacked visits the records in a copy's packs while fn returns true. A row is valid during the call.
func (v View) eachPacked(copyID uint64, s span, fn func(row) bool) error {
	value, more := make([]byte, 0, 1024), true
	return v.scanValues(v.Shard.key(tagPack).u64(copyID), s.lo, func(_, pack []byte) error {
		err := readPack(pack, func(r *packReader) {
			for more && r.next() {
				more = s.hi == nil || bytes.Compare(r.path, s.hi) < 0
				wanted := more && bytes.Compare(r.path, s.lo) >= 0
				if value = r.unlift(value[:0], wanted); r.rest.failed || r.bits.failed {
					return
				} else if wanted {
					more = fn(row{key: r.path, value: value})
				}
			}
		})
		return cmp.Or(err, stopUnless(more))
	})
}
