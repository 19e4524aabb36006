package labels_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/labels/labelstest"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

// BenchmarkLabels times a read of 50 subjects on one node of 64 shards. It also gives the time that the history took, with its last five quiet seconds.
func BenchmarkLabels(b *testing.B) {
	for _, count := range []int{1000, 100_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			labeler, subjects := labelstest.Start(b, machine.TCP), make([]string, count)
			for i := range subjects {
				subjects[i] = fmt.Sprintf("at://did:web:%d.test/app.bsky.feed.post/3jzfcijpj2z2a", i)
				labeler.Send(label{URI: subjects[i], Val: "spam"})
			}
			m, began := mirrortest.Launch(b, mirrortest.Small(1, 0), atmirror.Config{Shards: 64, Labelers: []string{labeler.DID}}), time.Now()
			read := func(t require.TestingT) {
				found, err := m.Labels(b.Context(), subjects[count-50:])
				require.Len(t, found, 50, err)
			}
			mirrortest.Eventually(b, func(c *assert.CollectT) { read(c) })
			took := time.Since(began)
			for b.Loop() {
				read(b)
			}
			b.ReportMetric(took.Seconds(), "s-for-the-history")
		})
	}
}
