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
)

func TestTwoNamesOfOneServerShareItsLimit(t *testing.T) {
	t.Parallel()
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
}
