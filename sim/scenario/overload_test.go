package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim/check"
)

func TestGoodputCountsOnlyWhileTheNodesAreBehind(t *testing.T) {
	start := time.Unix(0, 0)
	f := flow{{at: start}}
	for _, phase := range []struct{ seconds, sent, applied int64 }{
		{10, 2000, 2000}, {10, 15000, 10000}, {5, 15000, 6000}, {19, 5000, 10000}, {10, 5000, 5000},
	} {
		for range phase.seconds {
			last := f[len(f)-1]
			f = append(f, sample{at: last.at.Add(time.Second), commits: last.commits + phase.sent, applied: last.applied + phase.applied})
		}
	}
	fig := check.Figures{}
	for name, seconds := range map[string][2]time.Duration{"calm": {0, 10}, "over": {0, 25}, "after": {25, 54}} {
		span := check.Span{From: start.Add(seconds[0] * time.Second), To: start.Add(seconds[1] * time.Second)}
		f.goodput(check.NamedSpan{Name: name, Span: span}, fig, map[string]string{})
	}
	require.Equal(t, check.Figures{
		"best_commits_per_s": 10000, "over_offered_share": 1.5, "over_goodput_share": 0.6, "after_offered_share": 0.5, "after_goodput_share": 1,
	}, fig)
}
