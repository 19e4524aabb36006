//go:build interop

package interop

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario/nodes"
)

const simPassword = "open sesame"

// simulated is a simulated network, and nodes that mirror it behind a password.
type simulated struct {
	t     testing.TB
	bin   string
	net   *sim.Network
	nodes []*nodes.Node
}

func startSimulated(t testing.TB, cfg sim.Config, count int, flags ...string) *simulated {
	return startSimulatedWith(t, cfg, count, nil, flags...)
}

func startSimulatedWith(t testing.TB, cfg sim.Config, count int, env []string, flags ...string) *simulated {
	net, err := sim.Start(t.Context(), cfg)
	require.NoError(t, err)
	t.Cleanup(net.Close)
	s := &simulated{t: t, bin: atmirror, net: net}
	cluster, err := nodes.New(nodes.Config{
		Bin: s.bin, Dir: t.TempDir(), Relay: net.RelayURL(), Env: append([]string{"ATMIRROR_PASSWORD=" + simPassword}, env...),
		Args:    append([]string{"--plc", net.DirectoryURL(), "--allow-net", net.AllowNet(), "--shards", "8"}, flags...),
		OnCrash: func(_ *nodes.Node, err error) { t.Error(err) },
	}, count)
	require.NoError(t, err)
	s.nodes = cluster.Nodes()
	t.Cleanup(func() {
		cluster.Close()
		for _, n := range s.nodes {
			if log, _ := os.ReadFile(n.Log); t.Failed() {
				t.Logf("%s printed:\n%s", n, log[max(0, len(log)-4000):])
			}
		}
	})
	require.NoError(t, cluster.Each(t.Context(), func(_ context.Context, n *nodes.Node) error { return n.Start() }))
	s.awaitBalance()
	return s
}

func (s *simulated) call(n *nodes.Node, method, path, body string) (code int, reply string) {
	req, err := http.NewRequestWithContext(s.t.Context(), method, n.URL+path, strings.NewReader(body))
	require.NoError(s.t, err)
	req.SetBasicAuth("admin", simPassword)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return 0, err.Error()
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	return resp.StatusCode, strings.TrimSpace(string(text))
}

func (s *simulated) await(what string, check func() error) {
	s.t.Helper()
	deadline := time.Now().Add(testenv.Patience)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) || s.t.Failed() {
			s.t.Fatalf("waiting for %s: %v", what, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// awaitReply polls a path until its reply holds some text.
func (s *simulated) awaitReply(n *nodes.Node, path, want string) {
	s.t.Helper()
	s.await(want, func() error {
		if _, reply := s.call(n, http.MethodGet, path, ""); !strings.Contains(reply, want) {
			return errors.New(reply)
		}
		return nil
	})
}

func (s *simulated) awaitBalance() {
	s.t.Helper()
	for _, n := range s.nodes {
		s.awaitReply(n, "/v1/cluster", `"balanced":true`)
		s.awaitReply(n, "/readyz", `"ok"`)
	}
}

// play runs the traffic until the function that it returns is called.
func (s *simulated) play() (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	played := make(chan error, 1)
	go func() { played <- s.net.Play(ctx) }()
	return func() {
		cancel()
		require.ErrorIs(s.t, <-played, context.Canceled)
	}
}

func steady(rate float64) []sim.Phase { return []sim.Phase{{Rate: rate, For: sim.Duration(time.Hour)}} }

// upset does what an app most often gets wrong. The first eight repos take it.
func (s *simulated) upset() {
	for i, f := range []sim.Fault{
		{Kind: "odd-record", Count: 8}, {Kind: "rewrite", Count: 60}, {Kind: "big-commit"}, {Kind: "change-handle"},
		{Kind: "delete"}, {Kind: "takedown"}, {Kind: "sync-reset"}, {Kind: "create"},
	} {
		if f.Kind != "create" {
			f.Repo = fmt.Sprint(i)
		}
		require.NoError(s.t, s.net.Inject(f))
	}
	require.NoError(s.t, s.net.Inject(sim.Fault{Kind: "drop", Count: 5}))
}

func (s *simulated) restart(n *nodes.Node, end func(*nodes.Node) error) {
	s.t.Helper()
	require.NoError(s.t, end(n))
	require.NoError(s.t, n.Start())
	s.awaitBalance()
}
