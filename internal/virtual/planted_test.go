package virtual

import (
	"flag"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv/plant"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

var planting = flag.Bool("plant", false, "build each planted bug, and check that one of the first hundred seeds catches it")

func hasFault(kinds ...string) func(Plan) bool {
	return func(p Plan) bool { return hasKind(p.Scenario.Network.Faults, kinds...) }
}

func hasStep(do string) func(Plan) bool {
	return func(p Plan) bool { return hasDo(p.Scenario.Steps, do) }
}

// Each was once a bug of the mirror, except the last. exposed only saves time: it skips the seeds that could not meet the bug.
var plantedBugs = map[string]struct {
	exposed func(Plan) bool
	edits   []plant.Edit
}{
	"a stale document brings back a retired key": {func(p Plan) bool {
		return slices.ContainsFunc(p.Scenario.Steps, func(s scenario.Step) bool { return s.Fault != nil && s.Fault.Kind == "forge-retired" })
	}, []plant.Edit{
		{File: "../actor/answer.go", From: "return hasHeld || r.isDated()", To: "return hasHeld || true || r.isDated()"},
	}},
	"a null since is a gap": {func(p Plan) bool {
		return slices.ContainsFunc(p.Scenario.Network.Hosts, func(g sim.HostGroup) bool { return g.NullSince })
	}, []plant.Edit{
		{File: "../actor/commit.go", From: "return ev.Since != 0 && ", To: "return "},
	}},
	"a row without a revision reveals nothing": {hasFault("lose-last"), []plant.Edit{
		{File: "../actor/hint.go", From: "case !c.Active:", To: "case !c.Active || c.Rev == 0:"},
	}},
	"a redirect's target can hide accounts": {hasFault("host-redirect-list"), []plant.Edit{
		{File: "../actor/account.go", From: "by = ByStranger", To: "by = ByListing"},
	}},
	"a refused cursor is tried for ever": {func(p Plan) bool {
		return p.Scenario.Network.Relay.Refuses != "" && (p.Scenario.Network.Relay.ReplayBytes > 0 || hasFault("relay-expire")(p))
	}, []plant.Edit{
		{File: "../firehose/live.go", From: "case refused:", To: "case refused && false:"},
		{File: "../firehose/catchup.go", From: "time.Since(c.fruitlessSince) >= patience", To: "patience < 0"},
	}},
	"a slow clock rejects commits after a start": {func(p Plan) bool { return p.Machines.Skew > 5*minute }, []plant.Edit{
		{File: "../shard/stream.go", From: "\tl.awaitDate(ev.Rev)", To: ""},
	}},
	"a copy that waits to be dropped is scrubbed without end": {hasStep("join"), []plant.Edit{
		{File: "../scrub/scrub.go", From: "case !held:", To: "case false:"},
	}},
	"the Raft log is not synced": {hasStep("power-cut"), []plant.Edit{
		{File: "../replica/raftlog/log.go", From: "must(l.out.SyncData())", To: ""},
	}},
}

// plantedElsewhere are for the other seeded tests, which are named first.
var plantedElsewhere = map[[2]string][]plant.Edit{
	{"TestAudienceChild", "reads pass no barrier"}: {
		{File: "../replica/barrier.go", From: "if b.passes(first) {", To: "if b.passes(first) || first.status.Load().Ready {"},
	},
	{"TestAudienceChild", "totals do not hear of commits"}: {
		{File: "../store/totals.go", From: "range t.counters {", To: "range t.counters[:0] {"},
	},
	{"TestOutageChild", "a suspected loss waits for every shard"}: {
		{File: "../shard/loss.go", From: "l.spawn(func", To: "func(wait func() error) { _ = wait() }(func"},
	},
	{"TestLateRelayChild", "listings do not wait for a relay that is away"}: {
		{File: "../firehose/router.go", From: "if t.router.interrupted() {", To: "if false {"},
	},
	{"TestLooksChild", "a chosen repo is polled only once"}: {
		{File: "../actor/hint.go", From: "r.PollAt = w.Now.Add(PollEvery)", To: "r.PollAt = w.Now.Add(1000 * PollEvery)"},
	},
	{"TestLooksChild", "an idle host is not listed again"}: {
		{File: "../hosts/sweep/schedule.go", From: "idle := min(", To: "return false\nidle := min("},
	},
}

// TestPlantedBugs measures the seeded tests.
func TestPlantedBugs(t *testing.T) {
	if !*planting {
		t.Skip("-plant runs this")
	}
	for name, bug := range plantedBugs {
		t.Run(name, func(t *testing.T) {
			catch(t, "TestChild", bug.edits, func(seed uint64) bool { return bug.exposed(Draw(seed)) })
		})
	}
	for key, edits := range plantedElsewhere {
		t.Run(key[1], func(t *testing.T) { catch(t, key[0], edits, func(uint64) bool { return true }) })
	}
}

func catch(t *testing.T, test string, edits []plant.Edit, exposed func(seed uint64) bool) {
	t.Parallel()
	program := filepath.Join(t.TempDir(), "planted")
	out, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-o", program, "-overlay", plant.Overlay(t, edits)).CombinedOutput()
	require.NoError(t, err, "%s", out)
	tried := 0
	for seed := *from; seed < *from+100; seed++ {
		if !exposed(seed) {
			continue
		}
		tried++
		if out, err := play(t.Context(), program, test, seed, t.TempDir()); err != nil {
			t.Logf("caught by seed %d, try %d: %s", seed, tried, regexp.MustCompile(`(BROKEN|panic:|The virtual clock|Error:).*`).FindAll(out, 2))
			return
		}
	}
	t.Errorf("the bug survived %d seeds", tried)
}
