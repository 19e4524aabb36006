package layers

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

// oldRows is the app rows of format 1 that have been rewritten and deleted, and may still take up the disk.
type oldRows struct {
	shards []store.Shard
	bytes  int64
}

// free adds a shard's, and has them compacted away once they are a fiftieth of the store. Pebble would
// keep them for long. Doing so for each shard would rewrite the tables around it each time, which takes seconds.
func (o *oldRows) free(ctx context.Context, db *pebble.DB, s store.Shard, bytes int64) error {
	if o.shards, o.bytes = append(o.shards, s), o.bytes+bytes; uint64(o.bytes) < pebbledb.DiskBytes(db)/50 {
		return nil
	}
	shards := slices.Sorted(slices.Values(o.shards))
	*o = oldRows{}
	for len(shards) > 0 {
		n := 1 // Adjacent shards may share tables.
		for n < len(shards) && shards[n] == shards[n-1]+1 {
			n++
		}
		if err := db.Compact(ctx, shards[0].Key(kv.TagApp), shards[n-1].Key(kv.TagApp).End(), false); err != nil {
			return err
		}
		shards = shards[n:]
	}
	return nil
}
