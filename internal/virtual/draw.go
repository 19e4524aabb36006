package virtual

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/check"
	"github.com/larkfeed/atmirror/sim/scenario"
)

// Plan is all that a seed decides.
type Plan struct {
	Scenario scenario.Scenario
	Machines Machines
}

// Machines is what a scenario has no key for.
type Machines struct {
	// These are as in atmirror.Config.
	Replicas             int
	DeadAfter            sim.Duration
	LogBytes, CacheBytes int64

	Delay, Jitter sim.Duration // of the network, one way
	Backoff       sim.Duration // how late, at most, the bytes come that a cut has held
	Resets        int          // how many connections break by themselves
	ResetEvery    sim.Duration
	SyncTime      sim.Duration
	EraseEvery    sim.Duration // as in machine.Machine
	Skew          sim.Duration // each life's clock is right, or this far ahead or behind
}

const (
	milli  = sim.Duration(time.Millisecond)
	second = sim.Duration(time.Second)
	minute = sim.Duration(time.Minute)

	// settle is how long after a fault the stream may still be disturbed.
	settle = 10 * second
)

// dice makes a plan's choices.
type dice struct{ *rand.Rand }

func oneOf[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d dice) oneIn(n int) bool { return d.IntN(n) == 0 }

// upTo returns a time above zero.
func (d dice) upTo(most sim.Duration) sim.Duration {
	return milli * sim.Duration(1+d.Int64N(int64(most/milli)))
}

// Draw returns the plan of a seed.
func Draw(seed uint64) Plan {
	d := dice{rand.New(rand.NewPCG(seed, 0))}
	p := Plan{Machines: d.machines(), Scenario: scenario.Scenario{
		Name: "virtual/" + strconv.FormatUint(seed, 10), Seed: seed,
		Cluster: scenario.Cluster{
			App: oneOf(d, "larkfeed", "larkfeed", "atmirror"), Nodes: oneOf(d, 1, 2, 3, 3, 3, 3, 4, 5, 5),
			Shards: oneOf(d, 1, 2, 3, 4, 8, 16), Proxies: true,
		},
		Check: scenario.Check{
			Detail: oneOf(d, check.Full, check.Ops), Readers: 2, ReadPause: 250 * milli,
			Converge: 10 * minute, Settle: settle, Unfired: true,
		},
	}}
	s := &p.Scenario
	if s.Cluster.Nodes == 5 {
		p.Machines.Replicas = oneOf(d, 3, 3, 3, 5)
	}
	if seed%5 == 0 { // The dice are left alone, so that each seed keeps its faults.
		s.Cluster.Args = []string{"--backlinks"}
	}
	var length sim.Duration
	s.Steps, length = d.steps(s.Cluster.Nodes)
	s.Network = d.network(length)
	drawHostStreams(seed, &s.Network, length)
	harmsDirectory := func(f sim.Fault) bool { return strings.HasPrefix(f.Kind, "directory-") }
	if d.oneIn(6) && !slices.ContainsFunc(s.Network.Faults, harmsDirectory) {
		s.Steps = append(s.Steps, forgerySteps()...)
	}
	if seed%3 == 0 { // Packs and stages then move from file to file under the faults.
		p.Machines.EraseEvery = 10 * second
	}
	if !mayBeRefused(s) {
		s.AtMost = map[string]float64{"refused": 0}
	}
	return p
}

func (d dice) machines() Machines {
	return Machines{
		DeadAfter: oneOf(d, 0, 0, 15*second), LogBytes: oneOf[int64](d, 0, 256<<10), CacheBytes: oneOf[int64](d, 1<<20, 8<<20),
		Delay: oneOf(d, 0, milli, 5*milli, 20*milli), Jitter: oneOf(d, 0, 2*milli, 20*milli),
		Resets: oneOf(d, 0, 0, 10, 100), ResetEvery: d.upTo(2 * second),
		SyncTime: oneOf(d, 0, milli, 10*milli, 40*milli), Skew: oneOf(d, 0, 0, 0, 2*minute, 60*minute),
	}
}

// network draws the hosts and their repos, the traffic, and faults that begin within length.
func (d dice) network(length sim.Duration) sim.Config {
	c := sim.Config{
		Repos: sim.ReposConfig{
			Count: oneOf(d, 50, 80, 150), MedianRecords: 5, MaxRecords: oneOf(d, 20, 100), Active: oneOf(d, 5, 15, 40),
			ActiveRecords: oneOf(d, 5, 30),
		},
		Relay: sim.RelayConfig{
			Notices: d.oneIn(3), ListedShare: oneOf(d, 1, 0.4), ReplayBytes: oneOf[int64](d, 0, 0, 256<<10),
			Refuses: oneOf(d, "", "", sim.RefuseWithError, sim.RefuseWithStatus, sim.RefuseByClosing),
		},
		Directory: sim.DirectoryConfig{Latency: oneOf(d, 0, 50*milli), Handles: d.oneIn(2)},
		Traffic:   []sim.Phase{{Rate: oneOf[float64](d, 2, 10, 25), For: 30 * minute}}, // The last step stops it.
	}
	for range 2 + d.IntN(2) {
		c.Hosts = append(c.Hosts, sim.HostGroup{
			Count: 1 + d.IntN(2), Latency: oneOf(d, 0, 20*milli, 300*milli), Bandwidth: oneOf[int64](d, 0, 0, 500<<10),
			Limits: oneOf(d, sim.Limits{}, sim.Limits{Limit: oneOf(d, 10, 50), Window: 5 * second}, sim.Limits{Limit: 3000, RepoLimit: 6000}),
			Tear:   d.oneIn(2), NullSince: d.oneIn(8),
		})
	}
	if d.oneIn(5) {
		c.Hosts[0].Lax = oneOf(d, "no-prev-data", "no-proofs", "too-big")
	}
	c.Relay.Parts = oneOf(d, 1, 1, 2)
	if d.oneIn(8) {
		c.Repos.PostBytes, c.Repos.MaxRecords, c.Repos.ActiveRecords = oneOf(d, 5_000, 50_000), 5, 5
		c.Relay.ReplayBytes *= 16 // A burst must fit, or the relay loses frames that no fault accounts for.
	}
	c.Faults = d.networkFaults(length)
	if c.Repos.PostBytes == 0 { // A story's big repo would be too large.
		d.story(&c, length)
	}
	c.Faults = withoutFairForgeries(c.Faults)
	return c
}
