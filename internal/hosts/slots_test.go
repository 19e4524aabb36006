package hosts

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/hosts/client"
)

func TestALargeHostDoesNotWaitBehindHostsThatHang(t *testing.T) {
	t.Parallel()
	var hung atomic.Int32
	large := serve(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, hung.Load()) })
	relay := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"repos":[],"hosts":[{"hostname":%q,"accountCount":500000}]}`, large)
	})
	c := startCluster(t, 1, Config{Relays: []string{relay}, AllowNet: loopback, Sockets: 12}) // Two are for unproven hosts.
	s := c.nodes[0]
	<-s.BansKnown()
	ctx, cancel := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()
	for range 8 {
		host := serve(t, func(_ http.ResponseWriter, r *http.Request) { hung.Add(1); <-r.Context().Done() })
		wg.Go(func() { _, _ = s.Get(ctx, host, Backfill) }) //nolint:bodyclose // There is no reply.
	}
	c.eventually("the pool is full", func() bool { return hung.Load() >= 2 })
	before, err := s.QueryJSON(ctx, &client.Call{URL: large, Class: Backfill})
	require.NoError(t, err)
	require.Less(t, before.Int(), int64(6))
}
