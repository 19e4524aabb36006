package virtual

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

// delayRun is a network that loses nothing, and a mirror whose commits are held up.
type delayRun struct {
	relayRun
	dice
	// cost is the time that an app takes for each change, on the first slowNodes.
	cost, slowNodes atomic.Int64
	snapshots       atomic.Int64
	exports         int64 // that loads have taken
}

// delays hold commits up while their hosts are listed. Seeds take turns at them.
var delays = []func(*delayRun){
	func(r *delayRun) { // The directory is down.
		r.awaitKeys(minute + r.upTo(minute))
		r.slowDown(3, 50*time.Millisecond)
		r.commitFor(20*time.Second, r.all)
	},
	func(r *delayRun) { // Leads end while inboxes are replayed.
		r.awaitKeys(20*second + r.upTo(minute))
		r.slowDown(3, 30*time.Millisecond)
		for range 4 {
			r.commitFor(r.upTo(12*second).D(), r.all)
			n := oneOf(r.dice, r.nodes.nodes...)
			require.NoError(r.t, oneOf(r.dice, n.Stop, n.Kill, n.CutPower)())
			r.commitFor(2*time.Second, r.all)
			require.NoError(r.t, n.Start())
		}
		r.commitFor(10*time.Second, r.all)
	},
	func(r *delayRun) { // A node is minutes behind with one host's commits when the stream falls quiet. Most are not yet in any repo's queue.
		for range 600 {
			r.fault(sim.Fault{Kind: "create", Host: "0"})
		}
		r.all = r.repos()
		r.awaitTruth(r.ctx, convergence, r.all, "new accounts")
		r.exports = r.world.Stats().Exports
		r.slowDown(oneOf[int64](r.dice, 1, 3), 600*time.Millisecond)
		r.fault(sim.Fault{Kind: "relay-down", For: 50 * second}) // A listing would wait for the busy repos, so it comes first.
		r.commitFor(time.Second, r.all)
		time.Sleep(4 * time.Minute)
	},
	func(r *delayRun) { // The relay is away for minutes.
		away := 2*minute + r.upTo(3*minute)
		r.fault(sim.Fault{Kind: "relay-down", For: away})
		for began := time.Now(); time.Since(began) < away.D(); time.Sleep(9 * time.Second) {
			if r.commitFor(time.Second, r.all); r.oneIn(12) {
				r.restart(func() {}, r.world.RelayURLs()...)
			}
		}
	},
}

func (r *delayRun) slowDown(nodes int64, cost time.Duration) {
	r.slowNodes.Store(nodes)
	r.cost.Store(int64(cost))
}

// awaitKeys has each account announce its identity and go on committing, while the directory is down.
func (r *delayRun) awaitKeys(outage sim.Duration) {
	r.fault(sim.Fault{Kind: "directory-down", For: outage})
	for _, repo := range r.all {
		r.inject(sim.Fault{Kind: "change-handle"}, repo)
		r.inject(sim.Fault{Kind: "commits", Count: 40}, repo)
	}
	r.commitFor(outage.D(), r.all)
}

func TestDelaySeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("its minutes of traffic are slow under the race detector")
	}
	playSeeds(t, "TestDelayChild", 2*len(delays))
}

// TestDelayChild fails on any fetch of a loaded repo, and on any snapshot but a load.
func TestDelayChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		r := &delayRun{dice: dice{rand.New(rand.NewPCG(*from, 69))}}
		p := Plan{Machines: r.machines(), Scenario: scenario.Scenario{
			Seed: *from, Cluster: scenario.Cluster{App: "atmirror", Nodes: oneOf(r.dice, 1, 1, 3, 4), Shards: oneOf(r.dice, 1, 3)},
		}}
		r.ctx, r.trio = ctx, startTrio(ctx, t, p, sim.Config{
			Seed: *from, Hosts: []sim.HostGroup{{Count: 2, NoStream: !r.oneIn(3)}}, Relay: sim.RelayConfig{Parts: oneOf(r.dice, 1, 2, 2)},
			Repos: sim.ReposConfig{Count: 12, MedianRecords: 2, MaxRecords: 5},
		}, r.addApp)
		r.all = r.repos()
		r.awaitTruth(ctx, convergence, r.all, "the start")
		r.commitFor(8*time.Second, r.all)
		r.exports = r.world.Stats().Exports
		delays[*from%uint64(len(delays))](r)
		r.slowDown(0, 0)
		r.awaitTruth(ctx, convergence, r.all, "the delay")
		require.Zero(t, r.snapshots.Load(), "BROKEN: commits were skipped")
		require.Equal(t, r.exports, r.world.Stats().Exports, "BROKEN: commits that were on their way were fetched")
	})
}

func (r *delayRun) addApp(trio *trio) {
	for i, n := range trio.nodes.nodes {
		var core syncx.LongMutex
		work := atmirror.AppFunc(func(ctx context.Context, c *atmirror.Change, _ *atmirror.Batch) error {
			if c.Kind == atmirror.Snapshot && c.Since != 0 {
				r.snapshots.Add(1)
			}
			if core.Lock(); int64(i) < r.slowNodes.Load() {
				syncx.Sleep(ctx, time.Duration(r.cost.Load()))
			}
			core.Unlock()
			return nil
		})
		n.configure = func(cfg *atmirror.Config) {
			cfg.Apps = append(cfg.Apps, atmirror.AppConfig{Name: "work", Version: 1, App: work})
		}
	}
}

var patienceStories = []relayStory{
	{"the relay never returns", 3, sim.Config{Hosts: streamless}, func(r *relayRun) {
		r.fault(sim.Fault{Kind: "relay-down"})
		r.commitFor(time.Second, r.all)
		time.Sleep(4 * time.Minute)
		r.restart(func() {}, r.world.RelayURLs()...)
		time.Sleep(10 * time.Second)
		r.awaitTruth(r.ctx, 5*time.Minute, r.all, "the restart")
	}},
	{"the second relay never returns", 1, sim.Config{Hosts: streamless, Relay: sim.RelayConfig{WithSpare: true}}, func(r *relayRun) {
		r.fault(sim.Fault{Kind: "spare-down"})
		r.commitFor(time.Minute, r.all[1:2])
		r.inject(sim.Fault{Kind: "lose-last"}, r.all[0])
		r.awaitTruth(r.ctx, 100*time.Second, r.all, "a lost commit")
	}},
}

func TestNoStreamIsAwaitedForEver(t *testing.T) {
	playRelayStories(t, "TestPatienceChild", patienceStories)
}

func TestPatienceChild(t *testing.T) { playRelayStory(t, patienceStories) }
