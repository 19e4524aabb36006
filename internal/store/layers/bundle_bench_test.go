package layers

import (
	"crypto/sha256"
	"log/slog"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

// BenchmarkOpenLayer reads one that is nearly full, in bundles and as format 3 stored it.
func BenchmarkOpenLayer(b *testing.B) {
	const likes = 7000
	post := func(i int) []byte { sum := sha256.Sum256(kv.Key(nil).U32(uint32(i))); return sum[:24] }
	for _, layout := range []string{"bundles", "rows"} {
		db, err := pebbledb.Open(pebbledb.Options{FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)})
		require.NoError(b, err)
		v, entry := store.View{Shard: 0, Reader: db}, store.Shard(0).NewWrites()
		stack, err := Restack(db, entry, 1)
		require.NoError(b, err)
		for i := range likes {
			change := v.Shard.NewWrites()
			d := NewDraft(v.Shard, 1, pinnedAhead{w: change})
			d.Add(Space{1, 1}, post(i), 1)
			d.Index(Space{1, 1}, post(i), []byte{})
			_, err := d.Finish(true)
			if must(err); layout == "bundles" {
				stack.Add(entry, change, 1, 1)
			} else {
				must(kv.EachRow(change.Repr(), func(r kv.Row) { entry.Set(append(stack.open.prefix(nil, 0), r.Key[3+8:]...), r.Value) }))
			}
			if i%5 == 4 {
				batch := db.NewBatch()
				must(batch.SetRepr(entry.Repr()))
				must(batch.Commit(pebble.NoSync))
				entry = v.Shard.NewWrites()
			}
		}
		scan := func(i int) {
			left := 10
			x := Read([]store.View{v}, 1)
			x.Counters(Range{From: post(i)}, func(Counter) bool { left--; return left > 0 })
			must(x.Close())
		}
		heap := func() float64 {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			return float64(stats.HeapAlloc)
		}
		heap() // A pool is emptied in two steps.
		before := heap()
		scan(0)
		grown := heap() - before
		b.Run(layout+"/first-scan", func(b *testing.B) {
			for b.Loop() {
				clear(bundleIndexes.byLead)
				scan(0)
			}
		})
		b.Run(layout+"/scan", func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				scan(i)
			}
			b.ReportMetric(grown, "index-B")
		})
		b.Run(layout+"/25-sums", func(b *testing.B) {
			names := make([][]byte, 25)
			for i := 0; b.Loop(); i++ {
				for n := range names {
					names[n] = post((i*len(names) + n) % (2 * likes))
				}
				_, err := Sums(v, 1, names)
				must(err)
			}
		})
		require.NoError(b, db.Close())
	}
}
