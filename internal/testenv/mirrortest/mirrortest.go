// Package mirrortest runs one node, through the public API, against a simulated
// network in the test's own process.
package mirrortest

import (
	"cmp"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
)

// Mirror is a node and its network. Both end with the test.
type Mirror struct {
	*atmirror.Engine
	Net *sim.Network
	URL string

	t testing.TB
}

// Small describes a network that loads at once, with some seconds of traffic.
func Small(seed uint64, traffic time.Duration) sim.Config {
	cfg := sim.Config{Seed: seed, Repos: sim.ReposConfig{Count: 40, MaxRecords: 200, Active: 20}}
	if traffic > 0 {
		cfg.Traffic = []sim.Phase{{Rate: 300, For: sim.Duration(traffic)}}
	}
	return cfg
}

// Start is Launch, but returns once the node has loaded the network.
func Start(t testing.TB, network sim.Config, cfg atmirror.Config) *Mirror {
	t.Helper()
	m := Launch(t, network, cfg)
	m.Converge()
	return m
}

// Launch starts a network and a node. It fills in cfg's addresses, and its
// directory and shards if unset. No traffic flows before Net.Play.
func Launch(t testing.TB, network sim.Config, cfg atmirror.Config) *Mirror {
	t.Helper()
	net, err := sim.Start(t.Context(), network)
	require.NoError(t, err)
	t.Cleanup(net.Close)

	cfg.Dir, cfg.Shards = cmp.Or(cfg.Dir, t.TempDir()), cmp.Or(cfg.Shards, 4)
	cfg.Listen, cfg.Logger = "127.0.0.1:0", slog.New(slog.DiscardHandler)
	cfg.Relays, cfg.PLC = []string{net.RelayURL()}, net.DirectoryURL()
	cfg.AllowNet = []netip.Prefix{netip.MustParsePrefix(net.AllowNet())}
	engine, err := atmirror.Start(t.Context(), cfg)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, engine.Close()) })

	return &Mirror{engine, net, "http://" + engine.Addr(), t}
}

// Converge waits until every repo has the network's revision and status.
func (m *Mirror) Converge() {
	m.t.Helper()
	Eventually(m.t, func(c *assert.CollectT) {
		for i := range m.Net.NumRepos() {
			repo := m.Net.Repo(i)
			want := repo.State()
			got, err := m.Reader("").Repo(m.t.Context(), repo.DID())
			require.NoError(c, err)
			require.Equal(c, want.Status == sim.StatusActive, got.Active)
			if got.Active {
				require.EqualValues(c, want.Rev, got.Rev)
			} else if want.Status == sim.StatusDeleted {
				require.False(c, got.Loaded)
			}
		}
	})
}

// Eventually repeats a check until it holds.
func Eventually(t testing.TB, check func(*assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, testenv.Patience, 20*time.Millisecond)
}

// Get returns the status and body of a GET.
func (m *Mirror) Get(path string) (int, []byte) {
	m.t.Helper()
	resp, err := http.Get(m.URL + path)
	require.NoError(m.t, err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	require.NoError(m.t, err)
	return resp.StatusCode, body
}

// JSON returns the decoded reply to a GET that must succeed.
func JSON[T any](m *Mirror, path string) (reply T) {
	m.t.Helper()
	code, body := m.Get(path)
	require.Equal(m.t, http.StatusOK, code, "%s: %s", path, body)
	require.NoError(m.t, json.Unmarshal(body, &reply))
	return reply
}

// Refusal returns the name of the error that a GET must get.
func (m *Mirror) Refusal(path string) string {
	m.t.Helper()
	_, body := m.Get(path)
	var reply struct{ Error string }
	require.NoError(m.t, json.Unmarshal(body, &reply))
	require.NotEmpty(m.t, reply.Error, path)
	return reply.Error
}
