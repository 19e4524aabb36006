package tap

import (
	"context"
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
)

func TestAHubStartsWhileAnotherShardHasNoLeader(t *testing.T) {
	t.Parallel()
	sendsWithout(t, hubShard+1, testenv.Patience)
}

// Only that shard's leader runs the hub. See journal/bugs/tap-needs-shard-0.md.
func TestTapSendsTheOtherShardsWhileShardZeroHasNoLeader(t *testing.T) {
	testenv.ExpectFailure(t, func(t *testing.T) { sendsWithout(t, hubShard, 5*time.Second) })
}

// sendsWithout requires an event while one of two shards has no leader.
func sendsWithout(t *testing.T, shard uint16, patience time.Duration) {
	network, err := sim.Start(t.Context(), sim.Config{Seed: 8, Repos: sim.ReposConfig{Count: 20, MaxRecords: 5}})
	require.NoError(t, err)
	defer network.Close()
	quiet := slog.New(slog.DiscardHandler)
	s := New(Config{Logger: quiet})
	node, err := engine.Start(t.Context(), engine.Config{
		Dir: t.TempDir(), Shards: 2, Relays: []string{network.RelayURL()}, PLC: network.DirectoryURL(),
		AllowNet: []netip.Prefix{netip.MustParsePrefix(network.AllowNet())}, Logger: quiet, Register: s.Register,
	})
	require.NoError(t, err)
	defer node.Close()
	defer s.Close()
	require.Eventually(t, func() bool { return node.Ready() == nil }, testenv.Patience, 10*time.Millisecond)
	for i := range network.NumRepos() {
		require.Eventually(t, func() bool {
			info, err := node.Repo(t.Context(), network.Repo(i).DID())
			return err == nil && info.Loaded
		}, testenv.Patience, 10*time.Millisecond)
	}
	replicas := node.Cluster().Replicas()
	replicas.SetCanLead(false)
	replicas.Lead(shard).Resign()
	require.Eventually(t, func() bool { return replicas.Leader(shard) == 0 }, testenv.Patience, 10*time.Millisecond)

	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for batch := []byte(nil); len(batch) == 0; {
		events, err := s.attach(ctx)
		require.NoError(t, err)
		batch, _ = events.next() // Nothing renews the lease, which may run out first.
		events.Close()
	}
}
