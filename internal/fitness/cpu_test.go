package fitness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestJitterThatAllShareMakesNoNodeDistant(t *testing.T) {
	const jitter = 20 * time.Millisecond
	g, r := newGroup(3), testenv.Rand(t)
	trip := func() time.Duration { return time.Duration(r.Int64N(int64(jitter)) + r.Int64N(int64(jitter))) }
	g.pass(time.Hour, Distance, func(node int) time.Duration {
		require.Zero(t, g.verdicts[node])
		return min(trip(), trip())
	})
}
