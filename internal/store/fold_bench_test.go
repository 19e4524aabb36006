package store_test

import (
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/storetest"
	"github.com/larkfeed/atmirror/internal/verify"
)

// BenchmarkLayouts stores the same repos as a fetch would, as commits would, and
// as commits with folding would. It times reads from a warm cache.
func BenchmarkLayouts(b *testing.B) {
	repos, records := simulated(b)
	for _, layout := range []string{"packs", "rows", "folded"} {
		d := storetest.NewDisk(b, 1)
		var folding time.Duration
		var foldedBytes int
		states := make([]actor.State, len(repos))
		for i, entries := range repos {
			var tree verify.RootBuilder
			for _, e := range entries {
				require.NoError(b, tree.Add(e.Path, e.CID))
			}
			id := uint64(i + 1)
			if states[i] = (actor.State{Copy: id, Root: tree.Root()}); layout == "packs" {
				d.Pack(id, entries)
				continue
			}
			for ops := range inOrderOfWriting(entries, 512) {
				d.Write(func(w *store.Writes) {
					for _, e := range ops {
						w.PutOp(id, atp.Op{Action: atp.Create, Path: e.Path, CID: e.CID, Record: e.Record})
					}
				})
				for from, more := "", layout == "folded" && len(ops) >= 16; more; more = from != "" {
					began := time.Now()
					step, err := d.Fold(id, from, 1)
					require.NoError(b, err)
					w := d.Shard.NewWrites()
					step.WriteTo(w, nil)
					d.Apply(w)
					from, folding, foldedBytes = step.Next, folding+time.Since(began), foldedBytes+w.Len()
				}
			}
		}
		require.NoError(b, d.DB.Compact(b.Context(), []byte{0}, []byte{0xff}, false))
		metrics := d.DB.Metrics()
		size := float64(metrics.Total().TablesSize) + float64(metrics.BlobFiles.LiveSize)
		b.Run(layout+"/one", func(b *testing.B) {
			for b.Loop() {
				i := d.Rand.IntN(len(repos))
				for d.Rand.IntN(60_000) >= len(repos[i]) { // Every record is as likely.
					i = d.Rand.IntN(len(repos))
				}
				want := repos[i][d.Rand.IntN(len(repos[i]))]
				if e, err := d.Record(states[i].Copy, want.Path, nil); err != nil || e.CID != want.CID {
					b.Fatal(want.Path, err)
				}
			}
			b.ReportMetric(size/float64(records), "disk-B/record")
			b.ReportMetric(float64(folding)/float64(records), "fold-ns/record")
			b.ReportMetric(float64(foldedBytes)/float64(records), "fold-log-B/record")
		})
		b.Run(layout+"/check", func(b *testing.B) {
			for b.Loop() {
				for i := range states {
					for _, err := range d.Checked(&states[i]) {
						if err != nil {
							b.Fatal(err)
						}
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*records), "ns/record")
		})
	}
}

// inOrderOfWriting yields records n at a time, by their keys, which are times.
func inOrderOfWriting(entries []atp.Entry, n int) iter.Seq[[]atp.Entry] {
	return slices.Chunk(slices.SortedFunc(slices.Values(entries), func(a, b atp.Entry) int {
		_, aKey := atp.SplitPath(a.Path)
		_, bKey := atp.SplitPath(b.Path)
		return strings.Compare(aKey, bKey)
	}), n)
}
