package virtual

import (
	"math/rand/v2"
	"testing"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

func TestRealNetworkSeeds(t *testing.T) { playSeeds(t, "TestRealNetworkChild", (defaultSeeds()+2)/3) }

func TestRealNetworkChild(t *testing.T) { playPlan(t, drawRealNetwork) }

// drawRealNetwork takes a plan from far beyond those of TestSeeds, and adds what scenarios/real-network.toml has.
func drawRealNetwork(seed uint64) Plan {
	p, d := Draw(seed<<33), dice{rand.New(rand.NewPCG(seed, 58))}
	c := &p.Scenario.Network
	c.Relay.TimeCursors, c.Relay.CursorEvery = d.oneIn(2), oneOf(d, 0, 100*milli, second)
	c.Relay.ReplayBytes = 0 // A large record would empty a small window, and lose frames that no fault accounts for.
	c.Directory.Junk = oneOf(d, 0, 50)
	for i := range c.Hosts {
		if g := &c.Hosts[i]; d.oneIn(3) {
			g.Workers, g.BuildTime, g.OneQueue = oneOf(d, 1, 2, 4), oneOf(d, 100*milli, 1500*milli), d.oneIn(3)
		}
		c.Hosts[i].Malformed = oneOf(d, 0, 0, 0.1)
	}
	for range 2 + d.IntN(4) {
		f := sim.Fault{At: d.upTo(20 * second), Every: oneOf(d, 0, 5*second+d.upTo(15*second)), Until: minute}
		switch f.Kind = oneOf(d, "float-record", "big-record", "huge-record", "new-fields", "unknown-message", "mldsa-key", "export-slow"); f.Kind {
		case "big-record", "huge-record":
			f.Every, f.Early = 0, d.oneIn(4)
		case "mldsa-key":
			f.Every, f.For = 0, oneOf(d, 0, d.upTo(30*second))
		case "export-slow":
			f.Every, f.Delay, f.For = 0, 20*second+d.upTo(minute), oneOf(d, 0, 90*second)
		}
		c.Faults = append(c.Faults, f)
	}
	return p
}

func TestSlowHostSeeds(t *testing.T) { playSeeds(t, "TestSlowHostsChild", (defaultSeeds()+7)/8) }

func TestSlowHostsChild(t *testing.T) { playPlan(t, drawSlowHosts) }

// drawSlowHosts loads hosts that each need four minutes, with no fault. None may be left idle, or made to work twice.
func drawSlowHosts(seed uint64) Plan {
	const floor = 4 * minute
	d := dice{rand.New(rand.NewPCG(seed, 59))}
	p := Draw(seed << 34)
	p.Machines.Resets = 0
	s := &p.Scenario
	s.Cluster.Nodes, p.Machines.Replicas, s.Check.Readers = oneOf(d, 1, 3), 0, 0
	s.Steps = []scenario.Step{{Do: "play"}, {Do: "converge"}}
	s.AtMost = map[string]float64{"repeated_work_share_max": 0.05, "load_floor_ratio": 1.2}
	s.Network = sim.Config{
		Repos:   sim.ReposConfig{MedianRecords: 2, MaxRecords: 5, Active: 10},
		Traffic: []sim.Phase{{Rate: oneOf[float64](d, 0, 2), For: minute}},
	}
	for range 3 {
		g := sim.HostGroup{
			Workers: oneOf(d, 1, 1, 2, 4, 8), BuildTime: oneOf(d, 1500*milli, 4*second, 8*second), OneQueue: d.oneIn(3), Latency: oneOf(d, 0, 300*milli),
		}
		g.Repos = g.Workers * int(floor/g.BuildTime)
		switch d.IntN(4) {
		case 0: // One export is far slower than the rest, but not so slow that its place in the order decides the time.
			g.BuildPerRecord, g.Large = 30*milli, []int{1100}
			g.Repos = g.Repos * 5 / 6
		case 1: // Every export is slow to begin.
			g.BuildTime = 35*second + d.upTo(25*second)
			g.Repos = int(floor / g.BuildTime)
		}
		s.Network.Hosts, s.Network.Repos.Count = append(s.Network.Hosts, g), s.Network.Repos.Count+g.Repos
	}
	s.Network.Hosts = append(s.Network.Hosts, sim.HostGroup{Repos: 160, Workers: 1, BuildTime: 1500 * milli}) // It makes sure of the floor.
	s.Network.Repos.Count += 160
	return p
}

// In this story a slow host's replies tell of a count that its own stream has added to since.
func TestASlowHostsLimitHoldsWhileItsStreamOpens(t *testing.T) {
	playSeeds(t, "TestSlowRepliesChild", 1)
}

func TestSlowRepliesChild(t *testing.T) {
	playPlan(t, func(uint64) Plan { return drawRealNetwork(233) })
}
