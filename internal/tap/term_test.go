package tap

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/handles"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
)

func (s *Service) postTo(t *testing.T, answer func(wireEvent) int) {
	app := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var e wireEvent
		if json.NewDecoder(r.Body).Decode(&e) == nil {
			w.WriteHeader(answer(e))
		}
	}))
	t.Cleanup(app.Close)
	s.cfg.Webhook.URL = app.URL
	s.StartWebhook()
}

func TestAHubStopsOnceItsSavedAckHasLapsed(t *testing.T) {
	t.Parallel()
	network, err := sim.Start(t.Context(), sim.Config{Seed: 8, Repos: sim.ReposConfig{Count: 1, MaxRecords: 5, Active: 1}})
	require.NoError(t, err)
	defer network.Close()
	s := New(Config{Logger: slog.New(slog.DiscardHandler)})
	node, err := engine.Start(t.Context(), engine.Config{
		Dir: t.TempDir(), Shards: 1, Relays: []string{network.RelayURL()}, PLC: network.DirectoryURL(), LogLimits: shard.LogLimits{Age: 5 * time.Second},
		AllowNet: []netip.Prefix{netip.MustParsePrefix(network.AllowNet())}, Logger: s.cfg.Logger, Register: func(n *engine.Node) { s.Register(n, handles.Config{}) },
	})
	require.NoError(t, err)
	defer node.Close()
	defer s.Close()
	s.awaitEvents(t)
	h := s.hub.Load()
	require.Eventually(t, func() bool {
		assert.NoError(t, network.Inject(sim.Fault{Kind: "commits", Count: 1, Repo: "0"}))
		return h.ctx.Err() != nil
	}, testenv.Patience, 200*time.Millisecond)
	require.ErrorIs(t, context.Cause(h.ctx), changelog.ErrLapsed)
	require.ErrorContains(t, node.ResumeConsumer(t.Context(), Consumer), "cannot be resumed")
}

// No hub lives as long as a lease.
func TestARunOfErasuresDoesNotSilenceTheWebhook(t *testing.T) {
	s := startTwoShards(t)
	var posted atomic.Bool
	s.postTo(t, func(wireEvent) int {
		posted.Store(true)
		return http.StatusOK
	})
	require.Eventually(t, func() bool {
		if h := s.hub.Load(); h != nil {
			h.stop(errErased)
		}
		return posted.Load()
	}, testenv.Patience, leaseFor/2)
}

func TestALookTellsOfALapse(t *testing.T) {
	s := changelogtest.Lead(t, changelogtest.NewStore(t), 0, changelog.Era{Cluster: 1})
	_, err := s.Open(changelog.Opening{Name: Consumer, Numbered: true})
	require.NoError(t, err)
	s.Update(func(u changelog.Update, _ *changelog.Consumers) { u.Header.Changes.Start = u.Header.Changes.Head })
	state, err := readShardState(s.View, struct{}{})
	require.NoError(t, err)
	require.True(t, state.Lapsed)
}
