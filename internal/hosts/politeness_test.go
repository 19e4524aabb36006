package hosts

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
)

func TestP6AHostThatCountsByAddressGetsOneLimitInAll(t *testing.T) {
	t.Parallel()
	const limit, window, repos = 100, 2 * time.Second, 300
	network, err := sim.Start(t.Context(), sim.Config{
		Seed: 2, Repos: sim.ReposConfig{Count: repos, MedianRecords: 1, MaxRecords: 2},
		Hosts: []sim.HostGroup{{Limits: sim.Limits{Limit: limit, Window: sim.Duration(window), ByClient: true}}},
	})
	require.NoError(t, err)
	t.Cleanup(network.Close)
	c := startNodes(t, 3, func(node int) Config {
		return Config{Relays: []string{network.RelayURL()}, AllowNet: loopback, Discover: true, Contact: fmt.Sprint("node ", node)}
	})
	c.eventually("every repo is fetched", func() bool { return len(c.fetched) == repos })
	requests := network.Hosts()[0].Requests()
	assert.Greater(t, requests[len(requests)-1].At.Sub(requests[0].At), (repos/limit-1)*window)
	assert.Zero(t, network.Stats().Refused)
}

func TestASeedIsListedOnceAndOnlyWhileItIsConfigured(t *testing.T) {
	t.Parallel()
	var pages atomic.Int32
	list := func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"repos":[]}`) }
	host, seed := serve(t, list), serve(t, func(w http.ResponseWriter, r *http.Request) { pages.Add(1); list(w, r) })
	c := startNodes(t, 2, func(node int) Config {
		return Config{AllowNet: loopback, Discover: true, Seed: []string{seed, ""}[node]}
	})
	moveTo := func(node int) {
		for shard := range testShards {
			c.lead(shard, node)
		}
	}
	// A listing of the other host leaves time for one of the seed.
	sweepAll := func(node int) {
		c.mu.Lock()
		before := c.ended[host]
		c.mu.Unlock()
		_, err := c.nodes[node].force.CallAll(t.Context(), "")
		require.NoError(t, err)
		c.eventually("the host is listed again", func() bool { return c.ended[host] > before })
	}
	moveTo(0)
	c.nodes[0].Add(seed)
	c.nodes[0].Add(host)
	c.eventually("both are listed", func() bool { return c.ended[seed] > 0 && c.ended[host] > 0 })
	sweepAll(0)
	sweepAll(0)
	moveTo(1)
	sweepAll(1)
	assert.EqualValues(t, 1, pages.Load())
	require.ErrorIs(t, c.nodes[1].Sweep(t.Context(), seed), ErrUnknownHost)
}

func TestHostsThatHangLeaveSlotsForRepairsAndTheDirectory(t *testing.T) {
	t.Parallel()
	const sockets = 24
	var hanging atomic.Int32
	handler := func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "hang") {
			hanging.Add(1)
			<-r.Context().Done()
		}
		fmt.Fprint(w, "here")
	}
	directory := serve(t, handler)
	s := startCluster(t, 1, Config{AllowNet: loopback, Trusted: []string{directory}, Sockets: sockets}).nodes[0]
	ctx, cancel := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()
	for range 20 {
		url := serve(t, handler) + "/hang"
		wg.Go(func() {
			_, err := s.Get(ctx, url, Backfill) //nolint:bodyclose // There is no reply.
			assert.ErrorIs(t, err, context.Canceled)
		})
	}
	require.Eventually(t, func() bool { return hanging.Load() >= 4 }, patience, 10*time.Millisecond)
	_, err := get(ctx, s, serve(t, handler))
	require.NoError(t, err)
	resp, err := s.Get(ctx, directory, Backfill)
	require.NoError(t, err)
	require.NoError(t, resp.Body.Close())
	assert.EqualValues(t, 4, hanging.Load())
}

func TestQuestionsOfFirstLoadsDoNotFloodARelay(t *testing.T) {
	t.Parallel()
	var asked, open, most atomic.Int64
	release := make(chan struct{})
	relay := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("did") == "did:web:load.test" {
			asked.Add(1)
			for now, seen := open.Add(1), most.Load(); now > seen && !most.CompareAndSwap(seen, now); {
				seen = most.Load()
			}
			<-release
			open.Add(-1)
		}
		fmt.Fprintf(w, `{"did":%q,"active":true}`, r.FormValue("did"))
	})
	s := startCluster(t, 1, Config{AllowNet: loopback, Relays: []string{relay}}).nodes[0]
	allowed := s.questionsPerRelay()
	for range allowed { // A relay that has answered nothing gets fewer still.
		_, err := s.AskRelay(t.Context(), s.Relays()[0], "did:web:earlier.test", Backfill)
		require.NoError(t, err)
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	letGo := sync.OnceFunc(func() { close(release) })
	defer letGo()
	for range 4 * maxQuestions {
		wg.Go(func() {
			_, err := s.AskRelay(t.Context(), s.Relays()[0], "did:web:load.test", Backfill)
			assert.NoError(t, err)
		})
	}
	require.Eventually(t, func() bool { return open.Load() >= allowed }, patience, 10*time.Millisecond)
	status, err := s.AskRelay(t.Context(), s.Relays()[0], "did:web:repair.test", Repair)
	require.NoError(t, err)
	require.True(t, status.Active)
	letGo()
	wg.Wait()
	assert.Equal(t, allowed, most.Load())
	assert.EqualValues(t, 4*maxQuestions, asked.Load())
}
