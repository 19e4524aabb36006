package virtual

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/larkfeed/atmirror/sim/scenario"
)

func TestZoneSeeds(t *testing.T) { playSeeds(t, "TestZoneChild", (defaultSeeds()+15)/16) }

func TestZoneChild(t *testing.T) { playPlan(t, drawZoneOutage) }

func TestFiveCopiesSeeds(t *testing.T) { playSeeds(t, "TestFiveCopiesChild", (defaultSeeds()+49)/50) }

// TestFiveCopiesChild plays the next zone outage in which one of five copies is wiped, which few seeds draw.
func TestFiveCopiesChild(t *testing.T) {
	playPlan(t, func(seed uint64) Plan {
		for seed *= 1000; ; seed++ {
			p := drawZoneOutage(seed)
			if p.Machines.Replicas == 5 && slices.ContainsFunc(p.Scenario.Steps, func(s scenario.Step) bool { return s.Do == "wipe" && s.Node != "" }) {
				return p
			}
		}
	})
}

// drawZoneOutage takes zone a away, and from 15 s later harms the other nodes one at a time.
// The mirror must converge after each, while the zone is still out and with no operator.
// Five copies are then down to a bare majority, and must converge once the zone is back.
// They get each harm again with only one node out, which they must ride out.
func drawZoneOutage(seed uint64) Plan {
	p, d := Draw(seed), dice{rand.New(rand.NewPCG(seed, 34))}
	s := &p.Scenario
	s.Cluster.Nodes, s.Cluster.Zones, s.AtMost = oneOf(d, 3, 3, 4, 6), 3, nil
	if p.Machines.Replicas = 3; s.Cluster.Nodes == 6 {
		p.Machines.Replicas = oneOf(d, 3, 5)
	}
	s.Network.Faults = nil
	s.Steps = []scenario.Step{{Do: "converge"}, {Do: "await-ready"}, {Do: "await-balanced"}, {Do: "play"}}
	outage := []scenario.Step{{Do: oneOf(d, "kill", "power-cut", "stop"), Zone: "a", After: d.upTo(3 * second)}, {Do: "wait", For: 15 * second}}
	s.Steps = append(s.Steps, outage...)
	for range 1 + d.IntN(3) {
		node := oneOf(d, []int{1, 2, 4, 5}[:s.Cluster.Nodes*2/3]...)
		harm := []scenario.Step{
			{Do: oneOf(d, "kill", "power-cut", "stop", "old-disk", "old-disk", "wipe"), Node: strconv.Itoa(node), For: d.upTo(oneOf(d, 2*second, 12*second))},
			{Do: "wait", For: 15 * second},
		}
		s.Steps = append(s.Steps, harm...)
		if p.Machines.Replicas == 5 {
			s.Steps = append(s.Steps, scenario.Step{Do: "start", Zone: "a"})
			if harm[0].Do == "wipe" { // See cluster.TestFiveCopiesLoseADiskWhileTwoAreDown.
				s.Steps = append(s.Steps, scenario.Step{Do: "trust-disk", After: 15 * second})
				// The stop must fit in the window, or the relay loses frames that no fault accounts for.
				s.Network.Relay.ReplayBytes = max(s.Network.Relay.ReplayBytes, 32<<20)
			}
			whole := []scenario.Step{{Do: "await-ready"}, {Do: "await-balanced"}}
			s.Steps = slices.Concat(s.Steps, whole,
				[]scenario.Step{{Do: outage[0].Do, Node: "0"}, outage[1]}, harm, []scenario.Step{{Do: "await-ready"}, {Do: "start", Node: "0"}}, whole, outage)
		}
		s.Steps = append(s.Steps, scenario.Step{Do: "await-ready"})
	}
	s.Steps = append(s.Steps, scenario.Step{Do: "stop-traffic"}, scenario.Step{Do: "converge"},
		scenario.Step{Do: "start", Zone: "a"}, scenario.Step{Do: "await-ready"}, scenario.Step{Do: "await-balanced"},
		scenario.Step{Do: "wipe", Zone: oneOf(d, "a", "b", "c"), For: d.upTo(20 * second)}, scenario.Step{Do: "await-ready"}, scenario.Step{Do: "await-balanced"})
	return p
}
