package virtual

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

// relayStory begins once a small network is loaded, and each of its repos has committed for a while.
type relayStory struct {
	name    string
	nodes   int
	network sim.Config
	play    func(*relayRun)
}

type relayRun struct {
	*trio
	ctx context.Context
	all []sim.Repo
}

func playRelayStories(t *testing.T, child string, stories []relayStory) {
	t.Parallel()
	for i, story := range stories {
		t.Run(story.name, func(t *testing.T) {
			t.Parallel()
			sample(t, i)
			out, err := play(t.Context(), os.Args[0], child, uint64(i), t.TempDir())
			require.NoError(t, err, "story %d: %s", i, out)
		})
	}
}

func playRelayStory(t *testing.T, stories []relayStory) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		story := stories[*from]
		story.network.Repos = sim.ReposConfig{Count: 12, MedianRecords: 2, MaxRecords: 5}
		p := Plan{Scenario: scenario.Scenario{Cluster: scenario.Cluster{App: "atmirror", Nodes: story.nodes, Shards: 3}}}
		r := &relayRun{trio: startTrio(ctx, t, p, story.network), ctx: ctx}
		r.all = r.repos()
		r.awaitTruth(ctx, convergence, r.all, "the start")
		r.commitFor(8*time.Second, r.all)
		story.play(r)
	})
}

// commitFor has each repo commit once a second.
func (r *relayRun) commitFor(d time.Duration, repos []sim.Repo) {
	for range d / time.Second {
		for _, repo := range repos {
			r.inject(sim.Fault{Kind: "commits"}, repo)
			time.Sleep(time.Second / time.Duration(len(repos)))
		}
	}
}

func (r *relayRun) fault(f sim.Fault) { require.NoError(r.t, r.world.Inject(f)) }

// restart stops all nodes, and starts them again with some relays.
func (r *relayRun) restart(meanwhile func(), relays ...string) {
	for _, n := range r.nodes.nodes {
		require.NoError(r.t, n.Stop())
	}
	meanwhile()
	r.nodes.mu.Lock()
	r.nodes.relays = slices.Clone(relays)
	r.nodes.mu.Unlock()
	for _, n := range r.nodes.nodes {
		require.NoError(r.t, n.Start())
	}
}

// requireNoRepair fails unless the mirror soon matches the hosts, and has fetched each repo only to load it.
func (r *relayRun) requireNoRepair(patience time.Duration) {
	r.awaitTruth(r.ctx, patience, r.all, "the fault")
	require.EqualValues(r.t, len(r.all), r.world.Stats().Exports, "BROKEN: commits that a stream had were fetched")
}

var streamless = []sim.HostGroup{{Count: 2, NoStream: true}}

var fillStories = []relayStory{
	{"a relay is added while the first is down", 3, sim.Config{Hosts: streamless}, func(r *relayRun) {
		r.fault(sim.Fault{Kind: "relay-down"})
		r.commitFor(15*time.Second, r.all)
		r.restart(func() {}, r.world.RelayURL(), r.world.SpareRelayURL())
		r.commitFor(10*time.Second, r.all)
		r.requireNoRepair(5 * time.Second)
	}},
	{"a quiet relay replaces the first", 1, sim.Config{Hosts: streamless}, func(r *relayRun) {
		r.restart(func() { r.commitFor(15*time.Second, r.all) }, r.world.SpareRelayURL())
		r.requireNoRepair(15 * time.Second)
	}},
	{"only the slower of two relays still has the commits", 1, sim.Config{Hosts: streamless, Relay: sim.RelayConfig{WithSpare: true}}, func(r *relayRun) {
		r.restart(func() {
			r.fault(sim.Fault{Kind: "relay-expire", For: 20 * second})
			r.commitFor(22*time.Second, r.all)
			r.fault(sim.Fault{Kind: "spare-narrow", Count: 50})
		}, r.world.RelayURLs()...)
		r.commitFor(15*time.Second, r.all)
		r.requireNoRepair(5 * time.Second)
	}},
	{"a relay is added after the first has gone on", 1, sim.Config{Hosts: streamless}, func(r *relayRun) {
		r.fault(sim.Fault{Kind: "host-down", Host: "all"})
		r.fault(sim.Fault{Kind: "relay-expire", For: 15 * second})
		r.commitFor(35*time.Second, r.all)
		r.restart(func() {}, r.world.RelayURL(), r.world.SpareRelayURL())
		r.requireNoRepair(15 * time.Second)
	}},
}

func TestAGapIsFilledFromAnotherRelay(t *testing.T) {
	playRelayStories(t, "TestGapFillingChild", fillStories)
}

func TestGapFillingChild(t *testing.T) { playRelayStory(t, fillStories) }
