package layers

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// A run of fingerprints ends after so many rows have been read, or bytes of them.
const runRows, runBytes = 4096, 1 << 20

// Fingerprint stands for an app row.
type Fingerprint struct {
	_     struct{} `cbor:",toarray"`
	Key   []byte
	Value uint64 // never 0
}

// Fingerprints describes a run of all apps' rows, up to a key unless that is nil. next is where it has stopped short, if it has.
// Replicas agree in them however they have merged, since they leave out all that a merge may drop by a date. v must be a snapshot.
func Fingerprints(v store.View, from, to []byte, date time.Time) (run []Fingerprint, next []byte, _ error) {
	apps, err := v.Apps()
	if err != nil {
		return nil, nil, err
	}
	r, err := OpenAppRows(v)
	if err != nil {
		return nil, nil, err
	}
	served, rows, size := map[uint32]bool{}, 0, 0
	all := append(slices.Clip(r.list.closed), r.list.openLayer())
	for row := r.merged(all, kv.Span{Lo: from, Hi: to}, leastAhead); row.next(); rows++ {
		if rows >= runRows || size >= runBytes {
			next = bytes.Clone(row.Key)
			break
		}
		size += len(row.Key) + len(row.Value)
		value, counts := row.Value, !row.Deleted && slices.ContainsFunc(apps, func(a store.App) bool { return a.ID == appOf(row.Key) && !a.Lapsed })
		if counts && appKind(row.Key) == kindCounter {
			sum := codec.Varint(value)
			value, counts = binary.AppendVarint(nil, sum), sum != 0 && !lapsed(row.Key, minuteOf(date))
		} else if counts {
			repo, known := repoOf(row.Key), false
			if counts, known = served[repo]; !known {
				_, counts, err = v.Owner(repo)
				served[repo] = counts
				r.fail(err)
			}
		}
		if counts {
			run = append(run, Fingerprint{Key: bytes.Clone(row.Key), Value: xxhash.Sum64(value) | 1})
		}
	}
	return run, next, r.Close()
}
