package hosts

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestTwoNamesOfOneServerShareItsLimit(t *testing.T) {
	t.Parallel()
	testenv.ExpectFailure(t, func(t *testing.T) {
		const limit = 10
		var mu sync.Mutex
		used, refused := map[int64]int{}, 0
		host := serve(t, func(w http.ResponseWriter, _ *http.Request) {
			mu.Lock()
			defer mu.Unlock()
			second := time.Now().Unix()
			used[second]++
			w.Header().Set("RateLimit-Limit", strconv.Itoa(limit))
			w.Header().Set("RateLimit-Remaining", strconv.Itoa(max(0, limit-used[second])))
			w.Header().Set("RateLimit-Reset", strconv.FormatInt(second+1, 10))
			w.Header().Set("RateLimit-Policy", "10;w=1")
			if used[second] > limit {
				refused++
				w.WriteHeader(http.StatusTooManyRequests)
			}
		})
		s := startCluster(t, 1, Config{AllowNet: loopback}).nodes[0]
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		var wg sync.WaitGroup
		for i := range 16 {
			name := []string{host, strings.Replace(host, "127.0.0.1", "localhost", 1)}[i%2]
			wg.Go(func() {
				for n := i; ctx.Err() == nil; n += 16 {
					_, _ = get(ctx, s, name+"/"+strconv.Itoa(n))
				}
			})
		}
		wg.Wait()
		mu.Lock()
		defer mu.Unlock()
		require.LessOrEqual(t, refused, 2)
	})
}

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
