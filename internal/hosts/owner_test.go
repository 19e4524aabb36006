package hosts

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/hosts/sweep"
)

// With the race detector, this shows that a host can be tended while the rest are still being taken over.
func TestANewOwnerTakesOverEverySavedHost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{AllowNet: loopback})
	shard := &testShard{c: c, rows: map[string][]byte{}}
	for i := range 100 {
		shard.rows[fmt.Sprint(sweepRow, "http://127.0.0.1:", i+1)] = encodeRow(sweep.Saved{})
	}
	o := &owner{s: c.nodes[0], ctx: context.Background(), shard: shard, known: map[string]*sweep.Host{}}
	defer o.forgetAll()
	go o.count()
	require.NoError(t, o.restore())
	require.Equal(t, 100, o.count())
}
