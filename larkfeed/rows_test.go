package larkfeed

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/backlinks"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
)

// BenchmarkRows gives the same repos to several apps in the scale model. Run it with -scale.packs=false, so that only their rows count.
// The CPU includes making the records.
func BenchmarkRows(b *testing.B) {
	seed := uint64(time.Now().Unix())
	for name, app := range map[string]atmirror.App{"larkfeed": Config.App, "larkfeed4": version4.App, "backlinks": backlinks.Config.App} {
		b.Run(name, func(b *testing.B) {
			w, s, before := newWorkload(seed, int64(*scaleRecords)), openModelStore(b, 1), measure(b)
			w.app = app
			s.merger.SpareRate.Store(-1)
			require.NoError(b, w.load(w.total, s.change))
			s.settle(b, -1)
			records := float64(w.total)
			b.ReportMetric((measure(b).cpu-before.cpu)*1e6/records, "µs/record")
			b.ReportMetric(float64(s.logged.Load())/records, "logged-B/record")
			require.NoError(b, s.merger.Index.Settle(b.Context()))
			s.settle(b, math.MaxInt64/2)
			require.NoError(b, s.db.Compact(b.Context(), []byte{0}, []byte{0xff}, false))
			s.settle(b, -1)
			b.ReportMetric(float64(s.bytes())/records, "kept-B/record")
			if name == "backlinks" {
				var links int64
				rows := layers.Read([]store.View{{Reader: s.db}}, modelApp)
				rows.Counters(layers.Range{}, func(c layers.Counter) bool {
					if len(c.Key) == 11 { // The longer ones count repeats.
						links += c.Value
					}
					return true
				})
				require.NoError(b, rows.Close())
				b.ReportMetric(float64(s.bytes())/float64(links), "kept-B/link")
			}
		})
	}
}
