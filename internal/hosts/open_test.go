package hosts

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestAHostIsAskedWhileItsOwnersShardHasNoLeader(t *testing.T) {
	t.Parallel()
	testenv.ExpectFailure(t, func(t *testing.T) {
		host := serve(t, func(http.ResponseWriter, *http.Request) {})
		c := startCluster(t, 1, Config{AllowNet: loopback})
		_, err := get(t.Context(), c.nodes[0], host)
		require.NoError(t, err)
		owner := &c.shards[c.ShardOf(host)]
		owner.stop()
		owner.stop = func() {}
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		_, err = get(ctx, c.nodes[0], host)
		require.NoError(t, err)
	})
}
