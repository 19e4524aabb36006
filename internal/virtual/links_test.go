package virtual

import (
	"slices"
	"testing"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

func TestLinkSeeds(t *testing.T) { playSeeds(t, "TestLinksChild", (defaultSeeds()+2)/3) }

func TestLinksChild(t *testing.T) { playPlan(t, drawWithBadLinks) }

// drawWithBadLinks takes a plan of three or more nodes from far beyond those of TestSeeds. One link is cut from the
// first fault to the end, and what a partition has held comes up to 10 s late.
func drawWithBadLinks(seed uint64) Plan {
	p := Draw(seed << 32)
	for next := seed<<32 + 1; p.Scenario.Cluster.Nodes < 3; next++ {
		p = Draw(next)
	}
	p.Machines.Backoff = 10 * second
	s := &p.Scenario
	cut := scenario.Step{Do: "cut-link", Node: "0"}
	var steps []scenario.Step
	for _, step := range s.Steps {
		if steps = append(steps, step); step.Do == "play" || step.Do == "partition" { // A partition's end mends every link.
			steps = append(steps, cut)
		}
	}
	s.Steps = steps
	s.Network.Faults = slices.Concat(s.Network.Faults, []sim.Fault{{Kind: "lose-last", At: 4 * second, Count: 5}})
	return p
}
