package hosts

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memnet"
)

func TestTwoNamesOfOneServerShareItsLimit(t *testing.T) {
	t.Parallel()
	const far = 30 * time.Millisecond
	for start := time.Duration(0); start < time.Second; start += 100 * time.Millisecond {
		for _, delay := range []time.Duration{0, 3 * time.Millisecond, far} {
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(start) // The server's windows begin on the second.
				refused, windows := refusalsOfTwoNames(t, delay)
				assert.LessOrEqual(t, windows, 1, "from %s, %s away", start, delay)
				if delay < far { // Further off, more are under way before any reply can show that the window is spent.
					assert.LessOrEqual(t, refused, 2, "from %s, %s away", start, delay)
				}
			})
		}
	}
}

func refusalsOfTwoNames(t *testing.T, delay time.Duration) (refused, windows int) {
	network := memnet.New(memnet.Config{Delay: delay})
	server, client := network.Process(0), network.Process(1)
	defer server.End()
	defer client.End()
	listener, err := server.Listen("127.0.0.1:0")
	require.NoError(t, err)
	host := "http://" + listener.Addr().String()
	const limit = 10
	var mu sync.Mutex
	used := map[int64]int{}
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { //nolint:errcheck,gosec // It ends with its sockets.
		mu.Lock()
		defer mu.Unlock()
		second := time.Now().Unix()
		used[second]++
		w.Header().Set("RateLimit-Limit", strconv.Itoa(limit))
		w.Header().Set("RateLimit-Remaining", strconv.Itoa(max(0, limit-used[second])))
		w.Header().Set("RateLimit-Reset", strconv.FormatInt(second+1, 10))
		w.Header().Set("RateLimit-Policy", "10;w=1")
		if used[second] == limit+1 {
			windows++
		}
		if used[second] > limit {
			refused++
			w.WriteHeader(http.StatusTooManyRequests)
		}
	}))
	s := startCluster(t, 1, Config{AllowNet: loopback, Net: client}).nodes[0]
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
	return refused, windows
}
