package virtual

import (
	"math/rand/v2"
	"testing"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/check"
	"github.com/larkfeed/atmirror/sim/scenario"
)

func TestAudienceSeeds(t *testing.T) { playSeeds(t, "TestAudienceChild", (defaultSeeds()+49)/50) }

func TestAudienceChild(t *testing.T) { playPlan(t, drawAudience) }

// drawAudience has users keep asking every node, also one that is cut off, paused or back with an old disk.
func drawAudience(seed uint64) Plan {
	const length = 30 * second
	p, d := Draw(seed), dice{rand.New(rand.NewPCG(seed, 38))}
	s := &p.Scenario
	s.Cluster.App, s.Cluster.Nodes, s.Cluster.Shards = "larkfeed", oneOf(d, 2, 3, 3, 5, 5), oneOf(d, 2, 4, 8)
	if p.Machines.Replicas = 3; s.Cluster.Nodes == 5 {
		p.Machines.Replicas = oneOf(d, 3, 5)
	}
	p.Machines.DeadAfter, p.Machines.Skew = 0, 0 // Larkfeed orders a search by the node's date.
	s.AtMost, s.AtLeast = nil, map[string]float64{"claims_judged": 2000}
	s.Network = sim.Config{
		Repos:   sim.ReposConfig{Count: 20, MedianRecords: 5, MaxRecords: 100, Active: 5, ActiveRecords: 30},
		Hosts:   []sim.HostGroup{{Count: 2}},
		Traffic: []sim.Phase{{Rate: 30, For: length}},
		Faults:  []sim.Fault{{Kind: "drop", At: second, Every: 3 * second, Until: length - 10*second}},
	}
	s.Steps = []scenario.Step{{Do: "converge"}, {Do: "await-ready"}, {Do: "await-balanced"}, {Do: "play"}}
	for _, demand := range []check.Demand{{Kind: "counts", Posts: 25, Rate: 20}, {Kind: "records", Rate: 40}, {Kind: "searches", Rate: 3}} {
		demand.Connections, demand.Meanwhile = 4, true
		s.Steps = append(s.Steps, scenario.Step{Do: "read", For: length, Demand: &demand})
	}
	for range 3 {
		fault := oneOf(d, scenario.Step{Do: "partition"}, scenario.Step{Do: "partition", Direction: oneOf(d, "in", "out")},
			scenario.Step{Do: "pause"}, scenario.Step{Do: "pause"}, scenario.Step{Do: "power-cut"})
		fault.Node, fault.After, fault.For = "any", d.upTo(2*second), second+d.upTo(4*second)
		s.Steps = append(s.Steps, fault, scenario.Step{Do: "await-ready"})
	}
	s.Steps = append(s.Steps, oneOf(d, scenario.Step{Do: "join"}, scenario.Step{Do: "old-disk", Node: "any", For: 2 * second}), scenario.Step{Do: "await-ready"})
	return p
}
