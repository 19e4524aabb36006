package store

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

var discoveredRepos = flag.Int("repos", 1_000_000, "how many repos BenchmarkDiscovery hears of")

// BenchmarkDiscovery does to the store what the start of a first load does: it hears of each repo
// three times in no order, and each time reads its state and writes it again.
func BenchmarkDiscovery(b *testing.B) {
	const shards, rows, rounds = 64, 128, 3
	cache := pebbledb.NewCache(0)
	db, err := pebbledb.Open(pebbledb.Options{Dir: b.TempDir(), Cache: cache, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(b, err)
	defer db.Close()
	var keeper sync.WaitGroup
	defer keeper.Wait()
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	keeper.Go(func() { cache.Keep(ctx, db) })

	hear := func(round, page int) {
		v := View{Shard(page % shards), db}
		w := v.Shard.NewWrites()
		w.SumTallies(func() {
			for row := range rows {
				sum := sha256.Sum256(binary.AppendUvarint(nil, uint64(page*rows+row)))
				did, old := fmt.Sprintf("did:plc:%x", sum[:12]), NewState()
				if round > 0 {
					var err error
					old, err = v.State(did)
					must(err)
				}
				now := old
				noise := sha256.Sum256(sum[:])
				now.ID, now.Host, now.Known, now.Commit = uint32(page+1), "https://host.example", true, string(sum[:])+string(noise[:])+fmt.Sprintf("%x", noise)
				now.Class = [rounds]actor.Class{actor.Keyless, actor.Backfill, actor.Backfill}[round]
				w.PutState(did, &old, &now)
			}
		})
		batch := db.NewBatch()
		must(batch.SetRepr(w.Repr()))
		must(batch.Commit(pebble.NoSync))
	}
	for b.Loop() {
		for round := range rounds {
			began := time.Now()
			var next atomic.Int64
			var workers sync.WaitGroup
			for range runtime.GOMAXPROCS(0) {
				workers.Go(func() {
					for page := int(next.Add(1)); page*rows <= *discoveredRepos; page = int(next.Add(1)) {
						hear(round, page)
					}
				})
			}
			workers.Wait()
			b.ReportMetric(float64(time.Since(began).Microseconds()*int64(runtime.GOMAXPROCS(0)))/float64(*discoveredRepos), fmt.Sprintf("core-µs/row-%d", round+1))
		}
	}
	total := db.Metrics().Total()
	b.ReportMetric(float64(total.TableBytesFlushed+total.TableBytesCompacted)/float64(b.N**discoveredRepos), "written-B/repo")
}
