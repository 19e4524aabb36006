package hosts

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestANewHostEndsTheMemoryOfHavingListedAll(t *testing.T) {
	t.Parallel()
	host := serve(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	s := startCluster(t, 1, Config{AllowNet: loopback, Discover: true}).nodes[0]
	listings := func(o *owner) int {
		sum, err := o.reportOrRecall(t.Context(), Query{OnlyListing: true})
		require.NoError(t, err)
		return sum.Listing
	}
	var o *owner
	require.Eventually(t, func() bool {
		s.mu.RLock()
		defer s.mu.RUnlock()
		o = s.owners[s.cluster.ShardOf(host)]
		return o != nil
	}, patience, 10*time.Millisecond)
	require.Zero(t, listings(o))
	require.NotNil(t, o.listed.Load())
	o.listed.Store(new(time.Now().Add(time.Hour)))
	_, err := o.add(t.Context(), []finding{{Name: host, Shard: noShard}})
	require.NoError(t, err)
	require.Equal(t, 1, listings(o))
}
