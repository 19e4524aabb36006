package virtual

import (
	"context"
	"net/netip"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memnet"
	"github.com/larkfeed/atmirror/sim"
)

func TestDrainingInboxSeeds(t *testing.T) { playSeeds(t, "TestDrainingInboxChild", 1) }
func TestSlowReplaySeeds(t *testing.T)    { playSeeds(t, "TestSlowReplayChild", 1) }

func (w watched) isNeverLive(d time.Duration) {
	w.t.Helper()
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(500 * time.Millisecond) {
		require.False(w.t, w.freshness().Live)
	}
}

// TestDrainingInboxChild has commits wait for their keys until long after the network's last event. A host's own stream is open.
func TestDrainingInboxChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		w := startWatched(ctx, t, 1, true)
		w.awaitHealth()
		time.Sleep(15 * time.Second)
		w.fault(sim.Fault{Kind: "host-mute", Host: "3"})
		time.Sleep(20 * time.Second)
		w.fault(sim.Fault{Kind: "directory-down", For: 22 * second})
		waiting := slices.DeleteFunc(w.repos(), func(r sim.Repo) bool { return r.State().Host != 0 })
		for _, repo := range waiting {
			w.inject(sim.Fault{Kind: "rotate-key"}, repo)
			w.inject(sim.Fault{Kind: "commits", Count: 2}, repo)
		}
		time.Sleep(time.Second)
		w.stopTraffic()
		time.Sleep(19 * time.Second)
		require.Error(t, w.differs(ctx, waiting[0]))
		w.isNeverLive(40 * time.Second)
		w.awaitTruth(ctx, 0, waiting, "the directory's return")
		for _, n := range w.status().Nodes {
			require.Positive(t, n.HostStreams)
		}
	})
}

// TestSlowReplayChild restarts a node after a stop. Each connection to the relay can carry the present, but little more.
func TestSlowReplayChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		w := startWatched(ctx, t, 1, false)
		w.awaitHealth()
		require.NoError(t, w.nodes.nodes[0].Kill())
		time.Sleep(40 * time.Second)
		relay, err := url.Parse(w.world.RelayURL())
		require.NoError(t, err)
		isRelay := func(server netip.AddrPort) bool { return server.String() == relay.Host }
		defer w.nodes.net.Begin(memnet.Trouble{From: worldMachine, To: 0, Server: isRelay, Rate: 100_000})()
		require.NoError(t, w.nodes.nodes[0].Start())
		revs := map[string]string{}
		for _, repo := range w.repos() {
			revs[repo.DID()] = repo.State().Rev.String()
		}
		lacksOldCommits := func() bool {
			return slices.ContainsFunc(w.repos(), func(repo sim.Repo) bool {
				var held struct{ Rev string }
				return w.call(ctx, 0, "/v1/repos/"+repo.DID(), nil, &held) != nil || held.Rev < revs[repo.DID()]
			})
		}
		began := time.Now()
		for time.Sleep(2 * time.Second); ; time.Sleep(500 * time.Millisecond) {
			live := w.freshness().Live
			if !lacksOldCommits() {
				break
			}
			require.False(t, live, "%v after the start", time.Since(began))
		}
		require.Greater(t, time.Since(began), 5*time.Second, "the replay was too quick to show anything")
		w.awaitHealth()
	})
}
