package bulk_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

// BenchmarkOpen has the files of 27 billion records, with none of their bytes.
func BenchmarkOpen(b *testing.B) {
	o := pebbledb.Options{Dir: b.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	db, err := pebbledb.Open(o)
	require.NoError(b, err)
	require.NoError(b, db.Close())
	for i := range 12000 {
		f, err := vfs.Default.Create(fmt.Sprintf("%s/%06d-%d.packs", o.Dir, i+1, i%64), vfs.WriteCategoryUnspecified)
		require.NoError(b, err)
		require.NoError(b, f.Close())
	}
	for b.Loop() {
		db, err := pebbledb.Open(o)
		require.NoError(b, err)
		require.NoError(b, db.Close())
	}
}

func packKey(i int) []byte {
	return store.Shard(1).Key(kv.TagPack).U64(uint64(i / 8)).Str(fmt.Sprintf("app.bsky.feed.like/%013d", i))
}

// withPacks returns a flushed store with packs of noise.
func withPacks(b *testing.B, count, size int, inFiles bool) *pebble.DB {
	db, err := pebbledb.Open(pebbledb.Options{Dir: b.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, db.Close()) })
	files, noise, value := bulk.Of(db), rand.NewChaCha8([32]byte{}), make([]byte, size)
	files.Allow(func() bool { return inFiles })
	for i := 0; i < count; {
		w := store.Shard(1).NewWrites()
		for ; w.Len() < 1<<20 && i < count; i++ {
			_, _ = noise.Read(value)
			w.Set(packKey(i), value)
		}
		var pins bulk.Pins
		lean, err := files.Put(1, w.Repr(), &pins)
		require.NoError(b, err)
		batch := db.NewBatch()
		require.NoError(b, batch.SetRepr(lean))
		require.NoError(b, files.Commit(1, batch))
		pins.Release()
	}
	require.NoError(b, db.Flush())
	return db
}

// BenchmarkGet reads packs that the page cache has, and that the block cache has only if they are few.
func BenchmarkGet(b *testing.B) {
	for _, count := range []int{1000, 100_000} {
		for _, inFiles := range []bool{false, true} {
			b.Run(fmt.Sprintf("packs=%d/files=%t", count, inFiles), func(b *testing.B) {
				v := store.View{Shard: 1, Reader: withPacks(b, count, 10<<10, inFiles)}
				for b.Loop() {
					if found, err := v.Get(packKey(rand.IntN(count)), func([]byte) error { return nil }); !found || err != nil {
						b.Fatal(found, err)
					}
				}
			})
		}
	}
}

func BenchmarkSweep(b *testing.B) {
	const count = 500_000
	files, now := bulk.Of(withPacks(b, count, 1<<10, true)), time.Now()
	for b.Loop() {
		now = now.Add(time.Hour)
		require.NoError(b, files.Collect(b.Context(), now))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/count, "ns/ref")
}
