package store

import (
	"context"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// BenchmarkPlacingAStage puts 12M app rows in place, as changes of two sizes,
// by draining chunks or by ingesting a table, beside 15,000 small batches a second.
func BenchmarkPlacingAStage(b *testing.B) {
	const total = 12_000_000
	for _, size := range []struct {
		name string
		rows int
	}{{"huge", total}, {"medium", 30_000}} {
		for _, way := range []string{"drain", "ingest"} {
			b.Run(size.name+"/"+way, func(b *testing.B) {
				dir := b.TempDir()
				db, err := Open(Options{Dir: dir, Logger: slog.Default()})
				require.NoError(b, err)
				defer db.Close()
				apply := func(w *Writes) {
					batch := db.NewBatch()
					require.NoError(b, batch.SetRepr(slices.Clone(w.Repr())))
					require.NoError(b, batch.Commit(pebble.NoSync))
				}
				ctx, stop := context.WithCancel(b.Context())
				lags := make(chan []time.Duration)
				go func() {
					var all []time.Duration
					for due := time.Now(); ctx.Err() == nil; due = due.Add(time.Millisecond) {
						time.Sleep(time.Until(due))
						for range 15 {
							w := Shard(rand.IntN(64)).NewWrites()
							w.merge(Space{Shard: w.Shard, App: 1}.counter(nil, binary.BigEndian.AppendUint64(nil, rand.Uint64())), []byte{2})
							apply(w)
						}
						all = append(all, time.Since(due))
					}
					lags <- all
				}()
				var before, after syscall.Rusage
				require.NoError(b, syscall.Getrusage(0, &before))
				for n := range total / size.rows {
					s, stage := Shard(n%64), uint64(n+1)
					v, d := View{s, db}, NewDraft()
					d.TempDir = dir
					for i := range size.rows {
						if name := binary.BigEndian.AppendUint64(nil, rand.Uint64()); i%3 == 0 {
							d.Add(Space{s, 1, uint32(n)}, name, 1)
						} else {
							d.Index(Space{s, 1, uint32(n)}, name, []byte{})
						}
					}
					w := s.NewWrites()
					require.NoError(b, d.Stage(s, stage, func() (*Writes, error) { apply(w); w = s.NewWrites(); return w, nil }))
					apply(w)
					d.Close()
					if way == "drain" {
						for drain, done := (Drain{Stage: stage}), false; !done; {
							w := s.NewWrites()
							done, err = drain.Next(v, w, 3000)
							require.NoError(b, err)
							apply(w)
						}
						continue
					}
					name := filepath.Join(dir, "stage.tmp")
					f, err := vfs.Default.Create(name, vfs.WriteCategoryUnspecified)
					require.NoError(b, err)
					table := sstable.NewWriter(objstorageprovider.NewFileWritable(f), sstable.WriterOptions{TableFormat: db.TableFormat(), MergerName: sumMerger.Name})
					require.NoError(b, v.scanValues(s.key(tagStage).u64(stage), nil, func(_, chunk []byte) error {
						return eachRow(chunk, func(r row) {
							if appKind(r.key) == kindCounter {
								must(table.Merge(r.key, r.value))
							} else {
								must(table.Set(r.key, r.value))
							}
						})
					}))
					require.NoError(b, table.Close())
					require.NoError(b, db.Ingest(b.Context(), []string{name}))
					w = s.NewWrites()
					require.NoError(b, w.Abandon(v, stage))
					apply(w)
				}
				require.NoError(b, db.Flush())
				stop()
				all := <-lags
				require.NoError(b, syscall.Getrusage(0, &after))
				slices.Sort(all)
				b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/total, "cpu-ns/row")
				b.ReportMetric(all[len(all)*99/100].Seconds()*1000, "live-p99-ms")
				b.ReportMetric(all[len(all)-1].Seconds()*1000, "live-max-ms")
				b.ReportMetric(float64(db.Metrics().Flush.Count), "flushes")
			})
		}
	}
}
