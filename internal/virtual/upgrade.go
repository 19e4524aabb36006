package virtual

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/version"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

// baseOf returns the versions of the program that a seed's nodes are upgraded from. It is this one, acting older.
// Seeds take the earlier versions in turn, and seed 1 the last release's.
func baseOf(seed uint64) version.Range {
	const earlier = max(version.Newest-version.Oldest, 1)
	return version.Range{Oldest: version.Oldest, Newest: version.Oldest + int((earlier-seed%earlier)%earlier)}
}

// Install is as in package nodes.
func (n *node) Install(newer bool) { n.newer = newer }

// asBase makes a life of the base. That could read newer rows after all, so it ends the run if it is sent any.
func (n *node) asBase(m machine.Machine) machine.Machine {
	base := baseOf(n.cluster.plan.Scenario.Seed)
	m.Versions = base
	m.OnWrite = func(shard uint16, batch []byte) {
		if v := store.Shard(shard).VersionIn(batch); v > base.Newest {
			n.cluster.crashed(fmt.Errorf("%s runs the base, and has applied rows of version %d", n, v))
		}
	}
	return m
}

// DrawUpgrade is Draw with programs that come and go among the faults, and then a raise that one more fault meets.
func DrawUpgrade(seed uint64) Plan {
	p, d := Draw(seed), dice{rand.New(rand.NewPCG(seed, 36))}
	s := &p.Scenario
	play := slices.IndexFunc(s.Steps, func(s scenario.Step) bool { return s.Do == "play" })
	end := slices.IndexFunc(s.Steps, func(s scenario.Step) bool { return s.Do == "stop-traffic" })
	steps, nodes := slices.Clone(s.Steps[:play+1]), s.Cluster.Nodes
	restart := func(node string) scenario.Step {
		return scenario.Step{Do: oneOf(d, "stop", "kill", "power-cut"), Node: node, For: d.upTo(second)}
	}
	change := func(do string, node int) {
		steps = append(steps, scenario.Step{Do: do, Node: strconv.Itoa(node), After: d.upTo(2 * second)}, restart(strconv.Itoa(node)))
	}
	last := d.IntN(nodes) // is always taken back, so that a raise comes too soon
	for i, fault := range s.Steps[play+1 : end] {
		// In an overlap of faults a node is down until the start. A lost disk has two waits on each side, which no restart may come between.
		near := func(do string, before, after int) bool {
			return hasDo(s.Steps[max(play+1+i-before, 0):play+2+i+after], do)
		}
		if !near("start", 0, 1) && !near("wipe", 2, 1) && !near("old-disk", 2, 1) {
			if node := d.IntN(nodes); node != last {
				change(oneOf(d, "upgrade", "upgrade", "roll-back"), node)
			} else {
				change("upgrade", node)
				change("roll-back", node)
			}
		}
		if steps = append(steps, fault); fault.Do == "join" {
			nodes++
		}
	}
	steps = append(steps, scenario.Step{Do: "raise-too-soon"})
	for _, node := range d.Perm(nodes) {
		change("upgrade", node)
	}
	fault := restart(oneOf(d, "any", "majority", "all"))
	if d.oneIn(3) {
		fault.Do, fault.For = "partition", d.upTo(5*second)
	}
	steps = append(steps, scenario.Step{Do: "await-ready"}, scenario.Step{Do: "raise-version", For: d.upTo(600 * milli)}, fault, scenario.Step{Do: "raise-version"},
		scenario.Step{Do: "inject", Fault: &sim.Fault{Kind: "create", Count: 5}}) // New repos get packs.
	s.Steps = append(steps, s.Steps[end:]...)
	return p
}
