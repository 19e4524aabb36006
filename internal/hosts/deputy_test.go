package hosts

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAHostIsAskedWhileItsOwnersShardHasNoLeader(t *testing.T) {
	t.Parallel()
	var stated atomic.Bool
	host := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		if stated.Swap(true) {
			return
		}
		w.Header().Set("RateLimit-Limit", "70")
		w.Header().Set("RateLimit-Remaining", "69")
		w.Header().Set("RateLimit-Policy", "70;w=10")
	})
	var started atomic.Pointer[testCluster]
	c := startCluster(t, 1, Config{AllowNet: loopback, LocalRows: func(shard int, fn func(string, []byte)) error {
		return started.Load().shards[shard].Rows(fn)
	}})
	started.Store(c)
	s, owner := c.nodes[0], &c.shards[c.ShardOf(host)]
	asked := func() bool { _, err := get(t.Context(), s, host); return err == nil }
	require.True(t, asked())
	c.eventually("the limit is saved", func() bool { return owner.rows[budgetRow+host] != nil })
	owner.stop()
	owner.stop = func() {}
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	_, err := get(ctx, s, host)
	require.NoError(t, err)
	c.eventually("the deputy is in office", func() bool { return s.seatOf(owner.id).deputy.Load() != nil })
	require.InDelta(t, 7, s.seatOf(owner.id).deputy.Load().desk.Standings()[host].ListRate, 0.01, "the deputy knows the saved limit")

	c.lead(owner.id, 0)
	c.eventually("the deputy has gone", func() bool { return !s.HasDeputy(owner.id) })
	require.Eventually(t, asked, patience, time.Millisecond)
}
