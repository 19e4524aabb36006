package shardbackup

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// SumOrders adds up the hashes of the operator's orders in a batch.
func SumOrders(batch []byte) (sum uint64, _ error) {
	err := kv.EachRow(batch, func(row kv.Row) {
		if tag, rest := splitKey(row.Key); !row.Deleted && (tag == kv.TagOrder || tag == kv.TagExclusion && store.Exclusion(rest[0]) <= store.HiddenHost) {
			sum += xxhash.Sum64(slices.Concat(row.Key, row.Value))
		}
	})
	return sum, err
}
