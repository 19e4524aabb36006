//go:build interop

package server_test

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

func TestThePageOfAFrozenNodeIsNotHealthy(t *testing.T) {
	t.Parallel()
	b := testenv.StartBrowser(t)
	m := mirrortest.Start(t, mirrortest.Small(6, 0), atmirror.Config{})
	node, err := url.Parse(m.URL)
	require.NoError(t, err)
	// A frozen process accepts connections and answers nothing.
	var frozen sync.RWMutex
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		frozen.RLock()
		defer frozen.RUnlock()
		httputil.NewSingleHostReverseProxy(node).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	b.Open(proxy.URL + "/status/")
	b.Await(shows("health", "healthy") + " && " + shows("charts", "no commits"))

	frozen.Lock()
	thaw := sync.OnceFunc(frozen.Unlock)
	defer thaw()
	b.Await(shows("health", "unknown") + " && " + shows("live", "no answer"))
	b.Screenshot("frozen")
	thaw()
	b.Await(shows("health", "healthy") + " && !document.querySelector('.stale')")

	m.Net.Close()
	b.Await(shows("charts", "no relay"))
	require.NotContains(t, b.Eval("charts.innerText"), "0 ms")
	b.Screenshot("no-relay")
}

func TestThePageReportsALostMajorityWhileARepoIsOpen(t *testing.T) {
	t.Parallel()
	b := testenv.StartBrowser(t)
	network, err := sim.Start(t.Context(), mirrortest.Small(7, 0))
	require.NoError(t, err)
	defer network.Close()
	var peers []string
	var reserved []io.Closer
	for range 3 {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		peers, reserved = append(peers, l.Addr().String()), append(reserved, l)
	}
	nodes := make([]*atmirror.Engine, len(peers))
	var g errgroup.Group
	for i, peer := range peers {
		require.NoError(t, reserved[i].Close())
		g.Go(func() (err error) {
			nodes[i], err = atmirror.Start(t.Context(), atmirror.Config{
				Dir: t.TempDir(), Listen: "127.0.0.1:0", PeerListen: peer, Join: peers, Secret: strings.Repeat("s", 16), Shards: 2,
				Relays: []string{network.RelayURL()}, PLC: network.DirectoryURL(),
				AllowNet: []netip.Prefix{netip.MustParsePrefix(network.AllowNet())}, Logger: slog.New(slog.DiscardHandler),
			})
			if err == nil {
				t.Cleanup(func() { nodes[i].Close() })
			}
			return err
		})
	}
	require.NoError(t, g.Wait())
	b.Open("http://" + nodes[0].Addr() + "/status/#repo=" + network.Repo(0).DID())
	b.Await(shows("detail", "synchronized") + " && " + shows("health", "healthy"))

	g.Go(nodes[1].Close)
	g.Go(nodes[2].Close)
	// The alert must come while the question about the repo is still waiting.
	b.Await(shows("detail", "No answer about") + " && " + shows("alerts", "Unavailable") + " && " + shows("health", "needs attention"))
	b.Screenshot("no-majority")
	require.NoError(t, g.Wait())
}
