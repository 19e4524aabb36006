package hosts

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/hosts/client"
	"github.com/larkfeed/atmirror/sim"
)

func TestP6FetchesEveryRepoThroughFailoversWithinTheLimit(t *testing.T) {
	t.Parallel()
	network, err := sim.Start(t.Context(), sim.Config{
		Seed: 1, Repos: sim.ReposConfig{Count: 1000, MedianRecords: 2, MaxRecords: 4},
		Hosts: []sim.HostGroup{{Share: 0.5, Limits: sim.Limits{Limit: 200, Window: sim.Duration(time.Second)}}, {Count: 20}},
	})
	require.NoError(t, err)
	t.Cleanup(func() { network.Close() })
	c := startCluster(t, 3, Config{Relays: []string{network.RelayURL()}, AllowNet: loopback, Discover: true})

	c.eventually("the load is under way", func() bool { return len(c.fetched) >= 600 })
	for shard := range testShards {
		c.lead(shard, (shard+1)%3)
	}
	c.eventually("every repo is fetched", func() bool { return len(c.fetched) == 1000 && len(c.ended) == 21 })
	assert.Zero(t, network.Stats().Refused)

	sum, err := c.nodes[0].Hosts(t.Context(), Query{Limit: 1})
	require.NoError(t, err)
	assert.Equal(t, 21, sum.Total)
	require.Len(t, sum.Hosts, 1)
	assert.EqualValues(t, 500, sum.Hosts[0].Repos)
	assert.InDelta(t, 200, sum.Hosts[0].FetchRate, 0.1)
	require.NoError(t, c.nodes[1].Sweep(t.Context(), strings.TrimPrefix(sum.Hosts[0].Host, "http://")))
	require.ErrorIs(t, c.nodes[1].Sweep(t.Context(), "unknown.test"), ErrUnknownHost)
	<-c.nodes[2].Suspect()
}

func TestASourceWithoutListHostsIsAHostAndBadRowsSpoilNothing(t *testing.T) {
	t.Parallel()
	pds := serve(t, func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case listHostsPath:
			w.WriteHeader(http.StatusUnauthorized)
		case listReposPath: // The cursor repeats for ever.
			fmt.Fprint(w, `{"cursor":"same","repos":[{"did":"did:plc:a","rev":"3jzfcijpj2z2a"},7,null,{"did":5},{"did":"nonsense"},
				{"did":"did:plc:b","rev":"too-short","active":false,"status":"takendown"},{"did":"did:plc:c","rev":[],"status":{}}]}`)
		}
	})
	c := startCluster(t, 1, Config{Relays: []string{strings.Replace(pds, "http", "ws", 1)}, Discover: true})
	c.eventually("the listing ends", func() bool { return c.ended[pds] > 0 && len(c.fetched) == 3 })
	c.mu.Lock()
	defer c.mu.Unlock()
	assert.Equal(t, "3jzfcijpj2z2a", c.held["did:plc:a"].Rev.String())
	assert.Equal(t, Listed{DID: "did:plc:b", Status: "takendown"}, c.held["did:plc:b"])
	assert.Equal(t, Listed{DID: "did:plc:c", Active: true}, c.held["did:plc:c"])
}

func get(ctx context.Context, s *Service, url string) (string, error) {
	resp, err := s.Get(ctx, url, Repair)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	return string(body), err
}

func TestRedirectsAreGuardedCappedAndChargedToTheHostThatAnswers(t *testing.T) {
	t.Parallel()
	var reached atomic.Int32
	target := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if reached.Add(1) == 1 {
			w.WriteHeader(http.StatusTooManyRequests)
		}
		fmt.Fprint(w, "here")
	})
	front := serve(t, func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, r.FormValue("to"), http.StatusFound)
	})
	loop := serve(t, func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, "/", http.StatusFound) })

	closed := startCluster(t, 1, Config{Trusted: []string{front}}).nodes[0]
	for _, url := range []string{target, front + "?to=" + target, front + "?to=ftp://127.0.0.1/", strings.Replace(target, "127.0.0.1", "localhost", 1)} {
		_, err := get(t.Context(), closed, url)
		require.ErrorIs(t, err, ErrRefused, url)
	}
	require.Zero(t, reached.Load())

	c := startCluster(t, 1, Config{AllowNet: loopback})
	body, err := get(t.Context(), c.nodes[0], front+"?to="+target)
	require.NoError(t, err)
	assert.Equal(t, "here", body)
	refusals := func(host string) int64 {
		c.nodes[0].mu.RLock()
		defer c.nodes[0].mu.RUnlock()
		return c.nodes[0].owners[c.ShardOf(host)].desk.Standings()[host].Refusals
	}
	assert.EqualValues(t, 1, refusals(target))
	assert.Zero(t, refusals(front))
	_, err = get(t.Context(), c.nodes[0], loop)
	require.ErrorContains(t, err, "redirected more than")
}

func TestStatusBelievesOnlyAClearAnswer(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 1, Config{AllowNet: loopback}).nodes[0]
	for _, c := range []struct {
		code  int
		reply string
		want  RepoStatus
		err   string
	}{
		{200, `{"did":"did:plc:a","active":false,"status":"deactivated"}`, RepoStatus{Status: "deactivated"}, ""},
		{200, `{"did":"did:plc:a","active":true,"rev":"short"}`, RepoStatus{Active: true}, ""},
		{400, `{"error":"RepoNotFound"}`, RepoStatus{Missing: true}, ""},
		{400, `{"error":"RepoTakendown"}`, RepoStatus{Status: "takendown"}, ""},
		{400, `{"error":"NotFound"}`, RepoStatus{}, "400"},
		{500, `{"error":"RepoNotFound"}`, RepoStatus{}, "500"},
		{404, `<html>`, RepoStatus{}, "404"},
		{200, `{}`, RepoStatus{}, "does not say"},
		{200, `{"did":"did:plc:b","active":false}`, RepoStatus{}, "does not say"},
	} {
		host := serve(t, func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(c.code)
			fmt.Fprint(w, c.reply)
		})
		got, err := s.Status(t.Context(), &client.Call{}, host, "did:plc:a")
		assert.Equal(t, c.want, got, c.reply)
		if c.err == "" {
			assert.NoError(t, err)
		} else {
			assert.ErrorContains(t, err, c.err)
		}
	}
}

func TestBareNamesMeanHTTPSOutsideATestNetwork(t *testing.T) {
	assert.Equal(t, "http://127.1.0.1:9", endpointOf("127.1.0.1:9", "http://relay", loopback))
	assert.Equal(t, "http://localhost:9", endpointOf("localhost:9", "http://relay", loopback))
	assert.Equal(t, "https://127.1.0.1:9", endpointOf("127.1.0.1:9", "https://relay", loopback))
	assert.Equal(t, "https://127.1.0.1:9", endpointOf("127.1.0.1:9", "http://relay", nil))
	assert.Equal(t, "https://pds.test", endpointOf("pds.test", "http://relay", loopback))
}
