package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// BenchmarkBacklog gives one repo many commits at once. Each rewrites 40 records, whose old values the engine and the app read.
func BenchmarkBacklog(b *testing.B) {
	for _, records := range []int{80, 8000} {
		for _, commits := range []int{500, 2000, 8000} {
			b.Run(fmt.Sprintf("records=%d/commits=%d", records, commits), func(b *testing.B) { workOffBacklog(b, records, commits*b.N) })
		}
	}
}

func workOffBacklog(b *testing.B, records, commits int) {
	o, cfg := serveOwner(b)
	quiet(&cfg)
	node, err := Start(b.Context(), cfg)
	require.NoError(b, err)
	defer node.Close()
	for node.Stats().Loads == 0 {
		time.Sleep(time.Millisecond)
	}
	var backlog []*verifytest.Commit
	for n := range commits {
		var writes []verifytest.Write
		for i := range 40 {
			writes = append(writes, verifytest.Put(fmt.Sprint(notes, "/", (40*n+i)%records), map[string]any{"n": int64(n)}))
		}
		backlog = append(backlog, o.Commit(writes...))
	}
	export := o.Export()
	b.ResetTimer()
	for _, c := range backlog {
		o.publish(c, export)
	}
	for node.Stats().Commits < int64(commits) {
		require.Equal(b, 1, o.fetched())
		time.Sleep(time.Millisecond)
	}
	b.StopTimer()
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(commits), "µs/commit")
}
