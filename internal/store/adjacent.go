package store

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// ChangesTogether copies a batch, with the change log's rows at its end. They are neighbours in a memtable too,
// which then searches for the place of the first alone. The batch has the same effect.
func ChangesTogether(repr []byte) []byte {
	out := append(make([]byte, 0, len(repr)), repr[:batchrepr.HeaderLen]...)
	for _, changes := range [...]bool{false, true} {
		for r := batchrepr.Read(repr); len(r) > 0; {
			write := r
			kind, k, _, _, err := r.Next()
			if must(err); kind == pebble.InternalKeyKindRangeDelete {
				return slices.Clone(repr)
			} else if k[2] == kv.TagChange == changes {
				out = append(out, write[:len(write)-len(r)]...)
			}
		}
	}
	return out
}
