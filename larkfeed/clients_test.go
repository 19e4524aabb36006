package larkfeed

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

var capped = flag.String("capped", "", "a script that runs `larkfeed \"$@\"` under a memory limit, to test in place of a node in this process")

// greedy is a node with posts of 200 KB, and the clients that strain it.
type greedy struct {
	t    *testing.T
	net  *sim.Network
	addr string
}

func largePosts(repos, records int, traffic time.Duration) sim.Config {
	return sim.Config{
		Seed: 1, Repos: sim.ReposConfig{Count: repos, Active: repos, ActiveRecords: records, MaxRecords: records, PostBytes: 200_000},
		Traffic: []sim.Phase{{Rate: 50, For: sim.Duration(traffic)}},
	}
}

func startCapped(t *testing.T) greedy {
	network, err := sim.Start(t.Context(), largePosts(12, 1500, 30*time.Second))
	require.NoError(t, err)
	t.Cleanup(network.Close)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, l.Close())
	node := exec.CommandContext(t.Context(), *capped, "run", "--data", t.TempDir(), "--listen", l.Addr().String(), "--log-level", "warn",
		"--relay", network.RelayURL(), "--plc", network.DirectoryURL(), "--allow-net", network.AllowNet())
	node.Stderr = os.Stderr
	require.NoError(t, node.Start())
	t.Cleanup(func() { _ = node.Wait() }) // The test's context has killed it.
	g := greedy{t, network, l.Addr().String()}
	g.converge()
	return g
}

// get returns a reply's status, which is 0 after a failure, and decodes a success into reply if there is one.
func (g greedy) get(path string, reply any) int {
	resp, err := http.Get("http://" + g.addr + path)
	if err != nil {
		return 0
	}
	defer resp.Body.Close()
	if reply != nil && resp.StatusCode == http.StatusOK {
		err = json.NewDecoder(resp.Body).Decode(reply)
	} else {
		_, err = io.Copy(io.Discard, resp.Body)
	}
	if err != nil {
		return 0
	}
	return resp.StatusCode
}

func (g greedy) converge() {
	for i := range g.net.NumRepos() {
		mirrortest.Eventually(g.t, func(c *assert.CollectT) {
			var latest struct{ Rev string }
			g.get("/xrpc/com.atproto.sync.getLatestCommit?did="+g.net.Repo(i).DID(), &latest)
			assert.Equal(c, g.net.Repo(i).State().Rev.String(), latest.Rev)
		})
	}
}

// stall sends a request on n connections, reads only the status of each reply, and counts those.
func (g greedy) stall(n int, request string) (statuses map[string]int, hangUp func()) {
	var conns []net.Conn
	for range n {
		conn, err := net.Dial("tcp", g.addr)
		require.NoError(g.t, err)
		conns = append(conns, conn)
		require.NoError(g.t, conn.SetDeadline(time.Now().Add(testenv.Patience)))
		_, err = fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n", request)
		require.NoError(g.t, err)
	}
	statuses = map[string]int{}
	for _, conn := range conns {
		line, err := bufio.NewReaderSize(conn, 16).ReadString('\n')
		require.NoError(g.t, err)
		statuses[strings.Fields(line)[1]]++
	}
	return statuses, func() {
		for _, conn := range conns {
			conn.Close()
		}
	}
}

func liveHeap() int64 {
	runtime.GC()
	runtime.GC() // The first leaves what pools hold.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestGreedyClientsShareABudget(t *testing.T) {
	const budget = 64 << 20
	var g greedy
	if *capped != "" {
		g = startCapped(t)
	} else {
		usual := memory.Clients
		t.Cleanup(func() { memory.Clients = usual })
		memory.Clients = memory.NewPool(budget)
		m := start(t, largePosts(2, 1000, time.Second))
		g = greedy{t, m.Net, m.Addr()}
	}
	played := time.Now()
	var traffic sync.WaitGroup
	traffic.Go(func() { assert.NoError(t, g.net.Play(t.Context())) })
	defer traffic.Wait()
	did := g.net.Repo(0).DID()
	const search = "/larkfeed/search?q=padding&limit=1000"

	var searches sync.WaitGroup
	for range 8 {
		searches.Go(func() {
			status := g.get(search, nil)
			t.Log("a search among eight:", status)
			assert.Contains(t, []int{http.StatusOK, http.StatusServiceUnavailable}, status)
		})
	}
	searches.Wait()
	for _, c := range []struct {
		clients int
		path    string
	}{
		{40, search},
		{40, "/xrpc/com.atproto.repo.listRecords?limit=100&collection=" + posts + "&repo=" + did},
		{500, "/xrpc/com.atproto.sync.getRepo?did=" + did},
	} {
		before, began := liveHeap(), time.Now()
		statuses, hangUp := g.stall(c.clients, c.path)
		t.Log(c.path, statuses, time.Since(began))
		assert.Equal(t, c.clients, statuses["200"]+statuses["503"], c.path)
		assert.Positive(t, statuses["503"], c.path)
		if *capped == "" {
			assert.Less(t, liveHeap()-before, int64(2*budget), c.path)
		}
		assert.Equal(t, http.StatusOK, g.get("/xrpc/com.atproto.sync.getRepoStatus?did="+did, nil), c.path)
		// Those that have stalled make way for a client that reads.
		mirrortest.Eventually(t, func(check *assert.CollectT) {
			var page results
			assert.Equal(check, http.StatusOK, g.get(search, &page))
			assert.NotEmpty(check, page.Posts)
		})
		hangUp()
	}
	t.Log("the clients were done after", time.Since(played))
	traffic.Wait()
	g.converge()
	var front frontPage
	require.Equal(t, http.StatusOK, g.get("/larkfeed/top", &front))
	require.NotEmpty(t, front.Latest)
	mirrortest.Eventually(t, func(c *assert.CollectT) {
		http.DefaultClient.CloseIdleConnections() // They are charged too.
		assert.Zero(c, memory.Clients.Stats().Held)
	})

	var history []struct {
		Lag float64 `json:"lag_p99_s"`
	}
	require.Equal(t, http.StatusOK, g.get("/v1/history", &history))
	t.Logf("p99 lag in each second: %.2f", history)
}
