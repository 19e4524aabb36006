package store

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

// Format 1 published a large change's app rows as sorted Pebble batches, and then drained them into place.

// ErrUpgrading means that a shard's first leader of this format has yet to drain those.
var ErrUpgrading = errors.New("the shard's app rows are being upgraded")

// DrainOldStages moves what format 1 left of its stages into place. It passes each step to commit, which waits for it.
func (v View) DrainOldStages(commit func(*Writes) error) error {
	stages, err := v.ids(kv.TagOldPublished)
	for i := 0; i < len(stages) && err == nil; i++ {
		err = v.drainOldStage(stages[i], commit)
	}
	return err
}

func (v View) drainOldStage(id uint64, commit func(*Writes) error) error {
	prefix := v.Shard.key(kv.TagOldStage).U64(id).Clip()
	for from, done := []byte(nil), false; !done; {
		w := v.Shard.NewWrites()
		done = true
		err := v.scanValues(prefix, from, func(label, chunk []byte) error {
			if w.Len() >= 256<<10 {
				from, done = bytes.Clone(label), false
				return errStop
			}
			var rows pebble.Batch
			w.delete(append(prefix, label...))
			return errors.Join(rows.SetRepr(chunk), w.batch.Apply(&rows, nil))
		})
		if err != nil {
			return err
		} else if done {
			w.delete(v.Shard.key(kv.TagOldPublished).U64(id))
		}
		if err := commit(w); err != nil {
			return err
		}
	}
	return nil
}

// oldRows is the app rows of format 1 that have been rewritten and deleted, and may still take up the disk.
type oldRows struct {
	shards []Shard
	bytes  int64
}

// free adds a shard's, and has them compacted away once they are a fiftieth of the store. Pebble would
// keep them for long. Doing so for each shard would rewrite the tables around it each time, which takes seconds.
func (o *oldRows) free(ctx context.Context, db *pebble.DB, s Shard, bytes int64) error {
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
		if err := db.Compact(ctx, shards[0].key(kv.TagApp), shards[n-1].key(kv.TagApp).End(), false); err != nil {
			return err
		}
		shards = shards[n:]
	}
	return nil
}
