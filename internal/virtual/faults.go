package virtual

import (
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/check"
	"github.com/larkfeed/atmirror/sim/scenario"
)

// steps draws what is done to the nodes, and returns about how long that takes. A fault does not wait
// for the cluster to recover from the last, unless one of the two loses a disk: nothing promises that.
func (d dice) steps(nodes int) (steps []scenario.Step, length sim.Duration) {
	add := func(more ...scenario.Step) {
		for _, s := range more {
			steps, length = append(steps, s), length+s.After+s.For
		}
	}
	settle := []scenario.Step{{Do: "await-ready"}, {Do: "await-balanced"}}
	if d.oneIn(3) {
		add(scenario.Step{Do: "converge"})
	}
	add(scenario.Step{Do: "play"})
	for range 2 + d.IntN(6) {
		s := scenario.Step{
			After: d.upTo(oneOf(d, second, 5*second)), For: d.upTo(oneOf(d, second, 5*second, 5*second, 25*second)),
			Node: oneOf(d, "any", "any", "", "majority", "all"),
		}
		switch s.Do = oneOf(d, "kill", "power-cut", "power-cut", "stop", "pause", "partition", "partition", "wipe", "old-disk", "join", "follow", "overlap"); {
		case s.Do == "follow":
			add(scenario.Step{Do: s.Do, After: s.After, Detail: oneOf(d, check.Heads, check.Ops, check.Full), Count: oneOf(d, 1, 1, 3)})
		case s.Do == "join":
			add(scenario.Step{Do: s.Do, After: s.After})
			nodes++
		case s.Do == "overlap" && nodes > 1:
			s.Do, s.Node = oneOf(d, "power-cut", "stop", "pause", "partition"), "any"
			add(scenario.Step{Do: oneOf(d, "kill", "power-cut"), Node: "any", After: d.upTo(5 * second)}, s, scenario.Step{Do: "start"})
		case s.Do == "wipe" || s.Do == "old-disk":
			if s.Node = "any"; nodes >= 3 {
				add(settle...)
				add(s)
				add(settle...)
			}
		case s.Do == "partition":
			s.Direction = oneOf(d, "", "", "in", "out")
			add(s)
		case s.Do != "overlap":
			add(s)
		}
	}
	add(scenario.Step{Do: "stop-traffic", After: 5 * second})
	return steps, length
}

// The network's faults. Each of the second list is undone after a time.
var (
	momentaryFaults = []string{
		"drop", "lose-last", "duplicate", "reorder", "tamper-signature", "tamper-ops", "tamper-blocks", "missing-record",
		"create-delete", "no-prev-data", "no-proofs", "too-big", "forge", "future-rev", "garbage-frame", "odd-record",
		"empty-commit", "big-commit", "create", "create-web", "create-counter-revs", "change-handle", "rotate-key",
		"retired-key", "sync", "sync-reset", "rewrite", "replay-delete", "relay-takedown", "listed-rev",
		"export-tear", "export-cut", "export-cut-between", "export-stale", "export-dead-blocks", "export-hang",
		"export-501", "export-redirect", "relay-disconnect", "relay-replay", "relay-renumber", "seq-gap",
	}
	lastingFaults = []string{
		"deactivate", "takedown", "suspend", "delete", "tombstone", "migrate", "migrate-stay-active", "rollback",
		"relay-inactive", "short-rev", "bad-key", "host-down", "host-reset", "host-hang", "host-parked", "host-mute",
		"host-no-latest-commit", "host-empty-rev", "host-number-rev", "host-bare-rows", "host-retry-after",
		"account-429", "account-503", "relay-down", "relay-stall", "relay-silence", "relay-expire", "relay-list-500",
		"directory-down", "directory-lookup-500", "directory-lag", "directory-lag-documents", "directory-lag-export",
	}
)

// networkFaults draws a few kinds, and repeats some: a bug that needs two kinds to meet is
// found sooner so than with a little of everything.
func (d dice) networkFaults(length sim.Duration) (faults []sim.Fault) {
	for range d.IntN(12) {
		f := sim.Fault{Kind: oneOf(d, momentaryFaults...), At: d.upTo(length), Every: oneOf(d, 0, 3*second+d.upTo(15*second))}
		if d.IntN(5) < 2 {
			f.Kind, f.For = oneOf(d, lastingFaults...), d.upTo(oneOf(d, 2*second, 15*second))
		}
		faults = append(faults, f)
	}
	return faults
}
