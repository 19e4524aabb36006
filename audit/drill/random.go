//go:build linux

package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/sim"
)

// A random timeline is a series of rounds, and the cluster may recover before each. In a round two lanes of faults run
// side by side, each on one node at a time. The promises allow for one lost disk, so a round loses at most one.

const roundLength = 15 * time.Second // after which no further fault begins

// A fault is the verbs that begin it and those that end it.
type fault struct{ begin, end string }

var (
	kill      = fault{"kill", "start"}
	reboot    = fault{"kill lose-seal", "start"}
	powerLoss = fault{"power-off", "power-on start"}

	// A wipe beside a fault that loses a seal is known to need the operator, so it meets only these.
	keepSeals = []fault{kill, {"stop", "start"}, {"pause", "resume"}, {"starve", "heal"}, {"mute deafen", "heal"}, {"mute", "heal"}, {"deafen", "heal"}}
	anyFault  = append([]fault{reboot, powerLoss}, keepSeals...)
)

// A theme is the one grave fault of a round, and the faults around it.
type theme struct {
	name     string
	grave    []fault
	everyone bool // the grave fault strikes all nodes at once
	copies   bool // it needs a copy of the disk
	around   []fault
}

var themes = []theme{
	{name: "an old disk", grave: []fault{{"kill use-copy", "start"}, {"kill lose-seal use-copy", "start"}}, copies: true, around: anyFault},
	{name: "a wiped disk", grave: []fault{{"kill wipe", "start"}, {"kill lose-seal wipe", "start"}}, around: keepSeals},
	{name: "all go down", grave: []fault{kill, reboot, powerLoss}, everyone: true, around: anyFault},
}

type dice struct{ *rand.Rand }

func (d dice) between(from, to time.Duration) time.Duration {
	return (from + time.Duration(d.Int64N(int64(to-from)))).Round(10 * time.Millisecond)
}

// length is often shorter than an election, and often longer than the waits for a silent node.
func (d dice) length() time.Duration {
	return d.between(0, []time.Duration{time.Second, 5 * time.Second, 14 * time.Second, 14 * time.Second}[d.IntN(4)])
}

func (d dice) fault(of []fault) fault { return of[d.IntN(len(of))] }

// randomTimeline draws the number of nodes too, if that is zero.
func randomTimeline(seed uint64, nodes int, length time.Duration) *timeline {
	d := dice{rand.New(rand.NewPCG(seed, 2))}
	tl := &timeline{Nodes: cmp.Or(nodes, 3+d.IntN(4)), Relays: 1, Small: true}
	var all []string
	for n := range tl.Nodes {
		all = append(all, strconv.Itoa(n))
	}
	tl.Steps = []step{{Name: "start", Mark: "start", Lag: "5s", For: sim.Duration(10 * time.Second), Always: true, Do: []string{"0s " + strings.Join(all, ",") + " start"}}}
	for first := d.IntN(len(themes)); length > 0; {
		n := len(tl.Steps)
		theme := themes[(first+n)%len(themes)]
		do, took := d.round(theme, tl.Nodes)
		tl.Steps = append(tl.Steps, step{Name: strconv.Itoa(n), Mark: fmt.Sprint(n, ": ", theme.name), Lag: "-", For: sim.Duration(took), Waits: true, Do: do})
		length -= took
	}
	tl.Steps = append(tl.Steps,
		step{Name: "drain", Mark: "catching up", Lag: "-", For: sim.Duration(5 * time.Second), Always: true, Waits: true},
		step{Name: "end", Mark: "caught up", Lag: "5s", For: sim.Duration(10 * time.Second), Always: true})
	return tl
}

// round returns the lines of one step, and its length.
func (d dice) round(t theme, nodes int) (do []string, took time.Duration) {
	const rest = time.Second // of a node between two faults, so that a signal finds it started
	free := slices.Repeat([]time.Duration{rest}, nodes)
	strike := func(n int, at time.Duration, f fault) time.Duration {
		at = max(at, free[n])
		end := at + d.length()
		do = append(do, fmt.Sprint(at, " ", n, " ", f.begin), fmt.Sprint("+", end-at, " ", n, " ", f.end))
		free[n] = end + rest
		return end
	}
	victim, due := d.IntN(nodes), d.between(3*time.Second, 8*time.Second)
	if t.copies {
		do = append(do, fmt.Sprint("0s ", victim, " pause copy resume"))
	}
	var lanes [2]time.Duration // when each is free
	busy := -1                 // the node of the other lane
	for struck := false; !struck || min(lanes[0], lanes[1]) < roundLength; {
		slices.Sort(lanes[:])
		at := lanes[0] + d.between(0, 2*time.Second)
		switch grave := !struck && at >= due; {
		case grave && t.everyone:
			at, f := slices.Max(free), d.fault(t.grave)
			for n := range nodes {
				lanes[0] = max(lanes[0], strike(n, at, f))
			}
			lanes[1], struck = lanes[0], true
		case grave:
			lanes[0], busy, struck = strike(victim, at, d.fault(t.grave)), victim, true
		default:
			// The victim is spared until its turn, so that it takes part in the writes that it then forgets.
			n := d.IntN(nodes)
			for n == busy || n == victim && !struck && !t.everyone {
				n = d.IntN(nodes)
			}
			lanes[0], busy = strike(n, at, d.fault(t.around)), n
		}
	}
	return do, slices.Max(free)
}
