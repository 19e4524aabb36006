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

func TestFiveCopiesSeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes 20 minutes under the race detector, where TestNineNodesSeeds has five copies too")
	}
	playSeeds(t, "TestFiveCopiesChild", (defaultSeeds()+49)/50)
}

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

func TestNineNodesSeeds(t *testing.T) { playSeeds(t, "TestNineNodesChild", (defaultSeeds()+49)/50) }

// TestNineNodesChild restarts a node while a zone is silent, and then brings that zone back with empty disks.
func TestNineNodesChild(t *testing.T) {
	playPlan(t, func(seed uint64) Plan {
		p, d := calmPlan(seed, 35)
		s := &p.Scenario
		s.Cluster.Nodes, s.Cluster.Zones, p.Machines.Replicas = 9, 3, 5
		loss := scenario.Step{Do: "power-cut", Zone: "a", After: d.upTo(3 * second)}
		restart := scenario.Step{Do: oneOf(d, "kill", "stop"), Node: oneOf(d, "1", "2", "4", "8"), After: d.upTo(oneOf(d, second, 20*second)), For: milli + d.upTo(2*second)}
		if s.Steps = append(s.Steps, loss, restart); restart.After >= 2*second { // Any sooner, its seal may still name the zone.
			s.Steps = append(s.Steps, scenario.Step{Do: "await-ready"})
		}
		s.Steps = slices.Concat(s.Steps, []scenario.Step{{Do: "start", Zone: "a", After: d.upTo(5 * second), Env: []string{emptyEnv}}},
			whole, []scenario.Step{{Do: "stop-traffic"}, {Do: "converge"}})
		return p
	})
}

func TestOverlapSeeds(t *testing.T) { playSeeds(t, "TestOverlapChild", (defaultSeeds()+15)/16) }

// TestOverlapChild has two faults at a time, of which at most one costs a disk or a seal. None needs an operator once all nodes are up.
func TestOverlapChild(t *testing.T) {
	playPlan(t, func(seed uint64) Plan {
		p, d := calmPlan(seed, 36)
		s := &p.Scenario
		s.Cluster.Nodes, s.Cluster.Zones, p.Machines.Replicas = oneOf(d, 3, 3, 4, 5), 0, 3
		for range 2 + d.IntN(3) {
			pick := d.Perm(s.Cluster.Nodes)
			mild := scenario.Step{Do: oneOf(d, "kill", "kill", "stop"), Node: strconv.Itoa(pick[0]), After: d.upTo(second)}
			severe := scenario.Step{Do: oneOf(d, "wipe", "wipe", "old-disk", "power-cut", "kill"), Node: strconv.Itoa(pick[1]), After: d.upTo(second), For: milli + d.upTo(2*second)}
			if d.oneIn(2) {
				s.Steps = append(s.Steps, mild, severe, scenario.Step{Do: "start", After: d.upTo(3 * second)})
			} else {
				mild.For = milli + d.upTo(second)
				s.Steps = append(s.Steps, severe, mild, mild)
			}
			s.Steps = append(s.Steps, whole...)
		}
		s.Steps = append(s.Steps, scenario.Step{Do: "stop-traffic"}, scenario.Step{Do: "converge"})
		return p
	})
}

var whole = []scenario.Step{{Do: "await-ready"}, {Do: "await-balanced"}}

// calmPlan has traffic on a sound network, and a cluster that is balanced.
func calmPlan(seed, stream uint64) (Plan, dice) {
	p := Draw(seed)
	s := &p.Scenario
	s.AtMost, s.Network.Faults = nil, nil
	// A stop must fit in the window, or the relay loses frames that no fault accounts for.
	s.Network.Relay.ReplayBytes = max(s.Network.Relay.ReplayBytes, 32<<20)
	s.Steps = slices.Concat([]scenario.Step{{Do: "converge"}}, whole, []scenario.Step{{Do: "play"}})
	return p, dice{rand.New(rand.NewPCG(seed, stream))}
}

// drawZoneOutage takes zone a away, and harms the other nodes one at a time.
// The mirror must converge after each, while the zone is still out and with no operator.
// A crash or a stop may come at once. Any other harm comes once the zone is taken for dead.
// Five copies are then down to a bare majority, and must converge once the zone is back.
// They get each such harm again with only one node out, which they must ride out.
func drawZoneOutage(seed uint64) Plan {
	p, d := calmPlan(seed, 34)
	s := &p.Scenario
	s.Cluster.Nodes, s.Cluster.Zones = oneOf(d, 3, 3, 4, 6), 3
	if p.Machines.Replicas, p.Machines.DeadAfter = 3, 10*second; s.Cluster.Nodes == 6 {
		p.Machines.Replicas = oneOf(d, 3, 5)
	}
	anyOther := func() string { return strconv.Itoa(oneOf(d, []int{1, 2, 4, 5}[:s.Cluster.Nodes*2/3]...)) }
	outage := []scenario.Step{{Do: oneOf(d, "kill", "power-cut", "stop"), Zone: "a", After: d.upTo(3 * second)}, {Do: "wait", For: 15 * second}}
	s.Steps = append(s.Steps, outage[0], scenario.Step{Do: oneOf(d, "kill", "stop"), Node: anyOther(), After: 2 * second, For: milli + d.upTo(2*second)},
		scenario.Step{Do: "await-ready"}, outage[1])
	for range 1 + d.IntN(3) {
		harm := []scenario.Step{
			{Do: oneOf(d, "kill", "power-cut", "stop", "old-disk", "old-disk", "wipe"), Node: anyOther(), For: milli + d.upTo(oneOf(d, 2*second, 12*second))},
			{Do: "wait", For: 15 * second},
		}
		s.Steps = append(s.Steps, harm...)
		if p.Machines.Replicas == 5 && harm[0].Do != "kill" && harm[0].Do != "stop" {
			s.Steps = append(s.Steps, scenario.Step{Do: "start", Zone: "a"})
			if harm[0].Do == "wipe" && outage[0].Do == "power-cut" { // See cluster.TestFiveCopiesLoseADiskWhileTwoAreDown.
				s.Steps = append(s.Steps, scenario.Step{Do: "trust-disk", After: 15 * second})
			}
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
