package tap

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/feed"
	"github.com/larkfeed/atmirror/internal/handles"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
)

func TestAHubStartsWhileAnotherShardHasNoLeader(t *testing.T) {
	s := startTwoShards(t)
	s.stopShard(t, 1)
	s.awaitEvents(t)
}

func TestTapSendsTheOtherShardsWhileShardZeroHasNoLeader(t *testing.T) {
	s := startTwoShards(t)
	s.stopShard(t, 0)
	s.awaitEvents(t)
}

func TestAClientKeepsItsConnectionWhileTheHubMovesAwayAndBack(t *testing.T) {
	s := startTwoShards(t)
	server := httptest.NewServer(http.HandlerFunc(s.serveChannel))
	defer server.Close()
	conn, resp, err := websocket.DefaultDialer.Dial("ws"+strings.TrimPrefix(server.URL, "http"), nil)
	require.NoError(t, err)
	defer resp.Body.Close()
	defer conn.Close()
	// Nothing is acked, so each hub has events to send.
	awaitEvent := func(shard uint64, home int) {
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(testenv.Patience)))
		for {
			var e struct{ ID uint64 }
			require.NoError(t, conn.ReadJSON(&e))
			if h := s.hub.Load(); e.ID%2 == shard && h.home == home && h.ctx.Err() == nil {
				return
			}
		}
	}
	awaitEvent(0, 0)
	s.stopShard(t, 0)
	awaitEvent(1, 1)
	s.node.Cluster().Replicas().SetCanLead(true)
	awaitEvent(0, 0)
}

// Its queue may have events whose successors the client has had from the other.
func TestAHubThatAnotherHasOustedServesNoNewClient(t *testing.T) {
	s := startTwoShards(t)
	sub, err := s.feed.Open(t.Context(), feed.Options{Name: Consumer, Spec: feed.Spec{Detail: changelog.New}, Numbered: true})
	require.NoError(t, err)
	defer sub.Close()
	require.Eventually(t, func() bool { own, _ := sub.Connection(1); return own.Opened != 0 }, testenv.Patience, time.Millisecond)
	h := &hub{sub: sub, shards: make([]auditedShard, 2)} // It reads nothing, like one whose queue is full.
	h.ctx, h.stop = context.WithCancelCause(t.Context())
	_, err = s.node.OpenConsumer(t.Context(), 1, changelog.Opening{Name: Consumer, Spec: consumerSpec(t, s), Numbered: true})
	require.NoError(t, err)
	s.hub.Store(h)
	s.awaitEvents(t)
	require.ErrorIs(t, context.Cause(h.ctx), errNotHeld)
}

func consumerSpec(t *testing.T, s *Service) []byte {
	all, err := s.node.Consumers(t.Context())
	require.NoError(t, err)
	return all[0].Spec
}

func startTwoShards(t *testing.T) *Service {
	return startWith(t, sim.ReposConfig{Count: 20, MaxRecords: 5})
}

func startWith(t *testing.T, repos sim.ReposConfig) *Service {
	t.Parallel()
	network, err := sim.Start(t.Context(), sim.Config{Seed: 8, Repos: repos})
	require.NoError(t, err)
	t.Cleanup(func() { network.Close() })
	return startOn(t, network, t.TempDir())
}

func startOn(t *testing.T, network *sim.Network, dir string) *Service {
	quiet := slog.New(slog.DiscardHandler)
	s := New(Config{Logger: quiet})
	node, err := engine.Start(t.Context(), engine.Config{
		Dir: dir, Shards: 2, Relays: []string{network.RelayURL()}, PLC: network.DirectoryURL(),
		AllowNet: []netip.Prefix{netip.MustParsePrefix(network.AllowNet())}, Logger: quiet, Register: func(n *engine.Node) { s.Register(n, handles.Config{}) },
	})
	require.NoError(t, err)
	t.Cleanup(func() { node.Close() })
	t.Cleanup(s.Close)
	require.Eventually(t, func() bool { return node.Ready() == nil }, testenv.Patience, 10*time.Millisecond)
	for i := range network.NumRepos() {
		require.Eventually(t, func() bool {
			info, err := node.Repo(t.Context(), network.Repo(i).DID())
			return err == nil && info.Loaded
		}, testenv.Patience, 10*time.Millisecond)
	}
	return s
}

func (s *Service) stopShard(t *testing.T, shard uint16) {
	replicas := s.node.Cluster().Replicas()
	replicas.SetCanLead(false)
	replicas.Lead(shard).Resign()
	require.Eventually(t, func() bool { return replicas.Leader(shard) == 0 }, testenv.Patience, 10*time.Millisecond)
}

func (s *Service) awaitEvents(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), testenv.Patience)
	defer cancel()
	for batch := []byte(nil); len(batch) == 0; {
		events, err := s.attach(ctx)
		require.NoError(t, err)
		batch, _ = events.next() // Nothing renews the lease, which may run out first.
		events.Close()
	}
}
