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
		// That would take trust-disk: see cluster.TestFiveCopiesLoseADiskWhileTwoAreDown.
		if p.Machines.Replicas != 5 || harm[0].Do != "wipe" {
			s.Steps = append(s.Steps, harm...)
		}
		if p.Machines.Replicas == 5 {
			whole := []scenario.Step{{Do: "await-ready"}, {Do: "await-balanced"}}
			s.Steps = slices.Concat(s.Steps, []scenario.Step{{Do: "start", Zone: "a"}}, whole,
				[]scenario.Step{{Do: outage[0].Do, Node: "0"}, outage[1]}, harm, []scenario.Step{{Do: "await-ready"}, {Do: "start", Node: "0"}}, whole, outage)
		}
		s.Steps = append(s.Steps, scenario.Step{Do: "await-ready"})
	}
	s.Steps = append(s.Steps, scenario.Step{Do: "stop-traffic"}, scenario.Step{Do: "converge"},
		scenario.Step{Do: "start", Zone: "a"}, scenario.Step{Do: "await-ready"}, scenario.Step{Do: "await-balanced"},
		scenario.Step{Do: "wipe", Zone: oneOf(d, "a", "b", "c"), For: d.upTo(20 * second)}, scenario.Step{Do: "await-ready"}, scenario.Step{Do: "await-balanced"})
	return p
}
