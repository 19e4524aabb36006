package hosts

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/syncx"
)

func TestRetryAfterHoldsForTheCallersNextTry(t *testing.T) {
	t.Parallel()
	const maxRefusals = 2
	var refusals atomic.Int32
	host := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/refused" {
			if refusals.Add(1) == maxRefusals {
				w.Header().Set("Retry-After", "300")
			}
			w.WriteHeader(http.StatusTooManyRequests)
		}
	})
	s := startCluster(t, 1, Config{AllowNet: loopback}).nodes[0]
	go func() { // These show that the refusals are the subject's own.
		for ctx := t.Context(); syncx.Sleep(ctx, 10*time.Millisecond); {
			_, _ = get(ctx, s, host+"/served")
		}
	}()
	for range 3 {
		_, err := get(t.Context(), s, host+"/refused")
		require.Equal(t, &HTTPError{Code: http.StatusTooManyRequests}, err)
	}
	require.EqualValues(t, maxRefusals, refusals.Load())
}

func TestAHostWhoseProxyCannotReachItIsLeftAlone(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 1, Config{AllowNet: loopback}).nodes[0]
	for _, status := range []int{521, 522, 530} {
		host := serve(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) })
		var err error
		for i := 0; i < 200 && err == nil; i++ {
			_, err = get(t.Context(), s, host+"/"+strconv.Itoa(i))
		}
		require.Error(t, err, "requests go on after %d", status)
	}
}

func TestABanBreaksOffTheListingUnderWay(t *testing.T) {
	t.Parallel()
	var banned, asked, brokenOff atomic.Bool
	host := serve(t, func(_ http.ResponseWriter, r *http.Request) {
		asked.Store(true)
		select {
		case <-r.Context().Done():
			brokenOff.Store(true)
		case <-time.After(25 * time.Second): // The request would give up at 30.
		}
	})
	relay := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		status := map[bool]string{false: "active", true: "banned"}[banned.Load()]
		fmt.Fprintf(w, `{"repos":[],"hosts":[{"hostname":%q,"status":%q}]}`, strings.TrimPrefix(host, "http://"), status)
	})
	c := startCluster(t, 1, Config{Relays: []string{relay}, AllowNet: loopback, Discover: true})
	c.eventually("the host is being listed", asked.Load)
	banned.Store(true)
	c.eventually("the request is broken off", brokenOff.Load)
}

func TestAFullTableStillTakesHostsThatMatter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{AllowNet: loopback, Discover: true})
	s := c.nodes[0]
	s.maxHosts = testShards // Two for each shard.
	listed := func(add func(string), rows string) {
		host := ""
		for host == "" || c.ShardOf(host) != 0 {
			host = serve(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, `{"repos":[%s]}`, rows) })
		}
		add(host)
		c.eventually("the host is listed", func() bool { return c.ended[host] > 0 })
		require.Eventually(t, func() bool {
			sum, err := s.Hosts(t.Context(), Query{Host: host})
			return err == nil && len(sum.Hosts) == 1 && !sum.Hosts[0].LastSweep.IsZero()
		}, patience, 10*time.Millisecond)
	}
	const repo = `{"did":"did:web:someone.test","active":true}`
	for _, rows := range []string{"", "", "", repo, repo} { // Each takes the place of one without repos.
		listed(s.Add, rows)
	}
	listed(s.addFound, repo)
	listed(func(host string) { s.Found(0, host, true) }, repo)
	s.mu.RLock()
	defer s.mu.RUnlock()
	require.Len(t, s.owners[0].hosts(), 4)
}

func TestASeedCountsAsDownUntilItAnswers(t *testing.T) {
	t.Parallel()
	seed := serve(t, func(w http.ResponseWriter, r *http.Request) {
		status, _ := strconv.Atoi(r.URL.Path[1:])
		w.WriteHeader(status)
	})
	s := startCluster(t, 1, Config{AllowNet: loopback, Seed: seed}).nodes[0]
	for _, status := range []int{200, 503, 404, 502, 200} {
		_, err := get(t.Context(), s, seed+"/"+strconv.Itoa(status))
		require.NoError(t, err)
		require.Equal(t, status > 500, s.SeedDownFor() > 0, status)
	}
}
