package larkfeed

import (
	"context"
	"flag"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/store"
)

// With one shard, the model's store is also a model of a Pebble for each shard.
var scaleIngest = flag.Bool("scale.ingest", false, "add a large change's rows to the store as one sorted table, instead of draining them")

// ingest is what each replica would do with a large change's rows, which pass through the log once.
func (s *modelStore) ingest(shard store.Shard, draft *store.Draft) error {
	rows := shard.NewWrites()
	if err := draft.WriteTo(rows); err != nil {
		return err
	}
	s.logged.Add(int64(rows.Len()))
	path := filepath.Join(s.tables, fmt.Sprintf("%d.sst", s.ids.Add(1)))
	f, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(f), sstable.WriterOptions{
		TableFormat: s.db.TableFormat(), MergerName: "atmirror.sum", FilterPolicy: bloom.FilterPolicy(10), BlockSize: 8 << 10, Compression: sstable.FastestCompression,
	})
	for r := batchrepr.Read(rows.Repr()); len(r) > 0 && err == nil; {
		if kind, k, value, _, _ := r.Next(); kind == pebble.InternalKeyKindMerge {
			err = table.Merge(k, value)
		} else {
			err = table.Set(k, value)
		}
	}
	if err := table.Close(); err != nil { // It reports a failed row too.
		return err
	}
	return s.db.Ingest(context.Background(), []string{path})
}
