package virtual

import (
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/check"
	"github.com/larkfeed/atmirror/sim/scenario"
	"slices"
)

// steps draws what is done to the nodes, and returns about how long that takes. A fault does not wait
// for the cluster to recover from the last, unless one of the two loses a disk: nothing promises that.
func (d dice) steps(nodes int) (steps []scenario.Step, length sim.Duration) {
	add := func(more ...scenario.Step) {
		for _, s := range more {
			steps, length = append(steps, s), length+s.After+s.For
		}
	}
	recovery := []scenario.Step{{Do: "await-ready"}, {Do: "await-balanced"}}
	if d.oneIn(3) {
		add(scenario.Step{Do: "converge"})
	}
	add(scenario.Step{Do: "play"})
	for range 2 + d.IntN(6) {
		s := scenario.Step{
			After: d.upTo(oneOf(d, second, 5*second)), For: d.upTo(oneOf(d, second, 5*second, 5*second, 25*second)),
			Node: oneOf(d, "any", "any", "", "majority", "all"),
		}
		switch s.Do = oneOf(d, "kill", "power-cut", "power-cut", "stop", "pause", "partition", "partition", "wipe", "old-disk", "join", "follow", "overlap", "upgrade"); {
		case s.Do == "follow":
			add(scenario.Step{Do: s.Do, After: s.After, Detail: oneOf(d, check.Heads, check.Ops, check.Full), Count: oneOf(d, 1, 1, 3)})
		case s.Do == "upgrade":
			add(scenario.Step{Do: "stop", Node: "all", After: s.After, For: milli, Env: []string{upgradeEnv}})
		case s.Do == "join":
			add(scenario.Step{Do: s.Do, After: s.After})
			nodes++
		case s.Do == "overlap" && nodes > 1:
			s.Do, s.Node = oneOf(d, "power-cut", "stop", "pause", "partition"), "any"
			add(scenario.Step{Do: oneOf(d, "kill", "power-cut"), Node: "any", After: d.upTo(5 * second)}, s, scenario.Step{Do: "start"})
		case s.Do == "wipe" || s.Do == "old-disk":
			if s.Node = "any"; nodes >= 3 {
				add(recovery...)
				add(s)
				add(recovery...)
			}
		case s.Do == "partition":
			s.Direction = oneOf(d, "", "", "in", "out")
			add(s)
		case s.Do != "overlap":
			add(s)
		}
	}
	add(scenario.Step{Do: "stop-traffic", After: 5 * second})
	// Repairs alone could converge. These sound commits, which must come one by one, show that the stream works again.
	return append(steps, scenario.Step{Do: "converge"}, scenario.Step{Do: "inject", After: settle, Fault: &sim.Fault{Kind: "duplicate", Count: 20}}), length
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
		"relay-list-hang", "relay-status-500", "host-no-status", "host-lists-active", "host-redirect-list", "redirect-repo",
		"redirect-all", "refuse-export", "unlisted", "directory-down", "directory-lookup-500", "directory-lag", "directory-lag-documents", "directory-lag-export",
	}
	// These may last for good, and be kept off the stream.
	accountFaults = []string{"create", "deactivate", "takedown", "delete", "tombstone"}
)

// networkFaults draws a few kinds, and repeats some: a bug that needs two kinds to meet is
// found sooner so than with a little of everything.
func (d dice) networkFaults(length sim.Duration) (faults []sim.Fault) {
	for range d.IntN(12) {
		f := sim.Fault{Kind: oneOf(d, momentaryFaults...), At: d.upTo(length), Every: oneOf(d, 0, 3*second+d.upTo(15*second))}
		switch roll := d.IntN(15); {
		case roll < 6:
			f.Kind, f.For = oneOf(d, lastingFaults...), d.upTo(oneOf(d, 2*second, 15*second))
		case roll == 6:
			f.Kind, f.Every, f.Repo, f.Silent = oneOf(d, accountFaults...), 0, oneOf(d, "", "idle"), d.oneIn(4)
		}
		if f.Kind == "relay-replay" {
			f.Count = 30 // They must fit in the smallest replay window.
		}
		faults = append(faults, f)
	}
	return faults
}

// story adds faults that must meet one repo in a certain order, which chance would rarely bring about.
func (d dice) story(c *sim.Config, length sim.Duration) {
	at := d.upTo(length / 2)
	add := func(faults ...sim.Fault) { c.Faults = append(c.Faults, faults...) }
	switch d.IntN(10) {
	case 0: // A change that is too large for one entry is overtaken, and later another comes.
		c.Repos.BigRecords = 8000
		add(sim.Fault{Kind: "export-done", Repo: "big", Early: true, Name: "sent"},
			sim.Fault{Kind: oneOf(d, "deactivate", "delete"), Repo: "big", After: "sent", At: d.upTo(300 * milli), For: d.upTo(2 * second)},
			sim.Fault{Kind: "rewrite", Repo: "big", After: "sent", At: 3*second + at, Count: 3000})
	case 1: // A retired key signs again, after one of the directory's two views was slow to retire it.
		add(sim.Fault{Kind: oneOf(d, "directory-lag-documents", "directory-lag-export"), At: at, For: 10 * second, Delay: 5 * second},
			sim.Fault{Kind: "rotate-key", Repo: "idle", At: at + second, Name: "rotated"},
			sim.Fault{Kind: "forge-retired", Repo: "same", After: "rotated", At: 7 * second})
	case 2: // Only poor listings can reveal a loss.
		add(sim.Fault{Kind: oneOf(d, "host-empty-rev", "host-number-rev", "host-bare-rows", "host-no-latest-commit"), Host: "all", At: at},
			sim.Fault{Kind: "lose-last", At: at, Count: 3})
	case 3: // A repo goes on committing while it is fetched.
		add(sim.Fault{Kind: "resync-race", At: at, Count: 20, For: d.upTo(2 * second)})
	case 4: // A loss is suspected during every change of leaders.
		add(sim.Fault{Kind: "seq-gap", Every: 500 * milli})
	}
}

// withoutFairForgeries leaves out the forgeries that a right mirror may believe, because no view of the
// directory that it has had time to read shows the key as retired.
func withoutFairForgeries(faults []sim.Fault) []sim.Fault {
	has := func(kind string) bool { return hasKind(faults, kind) }
	documentsLag := has("directory-lag") || has("directory-lag-documents")
	bothLag := documentsLag && (has("directory-lag") || has("directory-lag-export"))
	return slices.DeleteFunc(faults, func(f sim.Fault) bool {
		return f.Kind == "forge-retired" && bothLag
	})
}

func hasKind(faults []sim.Fault, kinds ...string) bool {
	return slices.ContainsFunc(faults, func(f sim.Fault) bool { return slices.Contains(kinds, f.Kind) })
}

func hasDo(steps []scenario.Step, do string) bool {
	return slices.ContainsFunc(steps, func(s scenario.Step) bool { return s.Do == do })
}

// forgerySteps retire a key in the directory's export alone, prompt a lookup of the stale document, and then forge
// a commit. They need a calm cluster and directory: a mirror that could not read the export may believe the old key.
func forgerySteps() []scenario.Step {
	inject := func(after sim.Duration, f sim.Fault) scenario.Step {
		return scenario.Step{Do: "inject", After: after, Fault: &f}
	}
	return []scenario.Step{
		inject(0, sim.Fault{Kind: "directory-lag-documents", Delay: 15 * second, For: 15 * second}),
		inject(second, sim.Fault{Kind: "rotate-key", Repo: "idle", Silent: true, Name: "unannounced"}),
		inject(8*second, sim.Fault{Kind: "change-handle", Repo: "same", After: "unannounced"}),
		inject(2*second, sim.Fault{Kind: "forge-retired", Repo: "same", After: "unannounced"}),
		inject(2*second, sim.Fault{Kind: "commits", Repo: "same", After: "unannounced"}),
	}
}

// mayBeRefused reports whether a scenario can bring a 429 upon a mirror that keeps within every limit.
func mayBeRefused(s *scenario.Scenario) bool {
	// A paused node's requests arrive late, in a window that they were not counted in.
	return hasDo(s.Steps, "pause") || hasKind(s.Network.Faults, "host-retry-after", "account-429")
}
