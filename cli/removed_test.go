package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

func TestARemovedNodeEndsWithoutAnError(t *testing.T) {
	args := runUntilRemoved(t.Context(), t, Program{})
	var log bytes.Buffer
	require.NoError(t, Program{}.Run(t.Context(), args, io.Discard, &log))
	require.Contains(t, log.String(), "was removed from its cluster")
}

// runUntilRemoved has p run the second node of a cluster, removes that, and demands that it ends without an error.
func runUntilRemoved(ctx context.Context, t *testing.T, p Program) (args []string) {
	const anyPort, secret = "127.0.0.1:0", "a secret for tests only"
	cfg := atmirror.Config{Dir: t.TempDir(), Shards: 1}
	m := mirrortest.Start(t, mirrortest.Small(3, 0), cfg)
	require.NoError(t, m.Close())
	cfg.Relays, cfg.PLC, cfg.Logger = []string{m.Net.RelayURL()}, m.Net.DirectoryURL(), slog.New(slog.DiscardHandler)
	cfg.Listen, cfg.PeerListen, cfg.Secret = anyPort, anyPort, secret
	first, err := atmirror.Start(t.Context(), cfg)
	require.NoError(t, err)
	t.Cleanup(func() { first.Close() })
	t.Setenv("ATMIRROR_NODE", first.Addr())

	var status struct {
		Node     string
		Balanced bool
		Nodes    []struct{ Name string }
	}
	await := func(nodes int) {
		mirrortest.Eventually(t, func(c *assert.CollectT) {
			require.NoError(c, json.Unmarshal([]byte(must(c, "cluster", "status", "--json")), &status))
			require.True(c, status.Balanced)
			require.Len(c, status.Nodes, nodes)
		})
	}
	await(1)
	args = []string{
		"run", "--data", t.TempDir(), "--relay", cfg.Relays[0], "--plc", cfg.PLC,
		"--listen", anyPort, "--peer-listen", anyPort, "--secret", secret, "--join", status.Node,
	}
	ended := make(chan error, 1)
	go func() { ended <- p.Run(ctx, args, io.Discard, io.Discard) }()
	await(2)
	for _, n := range status.Nodes {
		if n.Name != status.Node {
			fails(t, "is drained, but must keep running", "cluster", "drain", n.Name) // One of two is no majority.
			must(t, "cluster", "remove", n.Name)
			require.Contains(t, must(t, "cluster", "status"), "Removed: "+n.Name)
			require.Contains(t, must(t, "cluster", "resume", n.Name), "has been removed")
		}
	}
	require.NoError(t, <-ended)
	return args
}
