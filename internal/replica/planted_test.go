package replica

import (
	"flag"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv/plant"
)

var planting = flag.Bool("plant", false, "build each planted bug, and check that TestFaults catches it")

var plantedBugs = map[string][]plant.Edit{
	"no log sync": {{File: "raftlog/log.go", From: "must(l.out.SyncData())", To: ""}},
	"no term check": {
		{File: "lead.go", From: "if l.ctx.Err() != nil {\n\t\treturn\n\t}", To: ""},
		{File: "group.go", From: "if p.lead == g.lead {", To: "if g.lead != nil {"},
		{File: "apply.go", From: " || !stampOf(e.Data).follows(a.state.Stamp, e.GetTerm())", To: ""},
		{File: "apply.go", From: "task.lead.term == e.GetTerm()", To: "stampOf(e.Data).inTerm(task.lead.term)"},
	},
	"no old-disk check": {{File: "doubt.go", From: "hearing: true,", To: "hearing: false,"}, {File: "group.go", From: "\tg.ask()\n", To: ""}},
	"no pins": {
		{File: "peer.go", From: "h.learn(from, e)", To: ""},
		{File: "peer.go", From: " || h.Incarnation(from) != (Incarnation{e.rank, e.boot})", To: ""},
		{File: "doubt.go", From: " && s.Run.Boot == g.host.Incarnation(node).Boot", To: " && s.Run.Boot != 0"},
		{File: "incarnation.go", From: "r.saved != nil && r.saved.of[asker] == h.Incarnation(asker)", To: "asker != 0"},
	},
	"no count of syncs in a seal": {{File: "seal.go", From: "raftlog.Syncs(h.cfg.FS, h.cfg.Dir) < counts.syncs", To: "raftlog.Syncs(h.cfg.FS, h.cfg.Dir) == 0"}},
	"no vouching": {
		{File: "vouch.go", From: "if !s.claims() || v.Forks {", To: "if !s.claims() {"},
		{File: "vouch.go", From: "if !stayed || !mostOf(", To: "if false && !stayed && !mostOf("},
	},
	"no sync of a leader's bodies": {{File: "sideload.go", From: "must(h.files.Sync(g.id))", To: ""}},
	"no sync of pulled bodies":     {{File: "pull.go", From: "must(h.files.Sync(g.id))", To: ""}},
	"the log pins nothing":         {{File: "refs.go", From: "s.files.PinFiles([]bulk.File{bulk.File(file)}, pins)", To: ""}},
	"a summary pins nothing":       {{File: "raftlog/segment.go", From: "l.holdBodies(s, h)", To: ""}},
	"no heartbeat check":           {{File: "receive.go", From: "g.checkHeartbeat(m)", To: ""}},
	"no wait for the flush":        {{File: "health.go", From: "OnlyReadGuaranteedDurable: true", To: ""}},
	"no quorum in Confirm":         {{File: "probe.go", From: "if node == h.id {", To: "if node != 0 {"}},
	"no wait in a barrier":         {{File: "barrier.go", From: "p.commit != 0 && p.applier.index.Load() >= p.commit {", To: "p.commit != 0 {"}},
	"no catch-up at restart":       {{File: "host.go", From: "if !g.ready {", To: "if g.status.Load().Installing {"}},
}

// TestPlantedBugs measures the fault test. Without -plant it checks only that the edits still fit.
func TestPlantedBugs(t *testing.T) {
	for name, edits := range plantedBugs {
		t.Run(name, func(t *testing.T) {
			overlay := plant.Overlay(t, edits)
			if !*planting {
				return
			}
			out, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-run=^TestFaults(WithBodies)?$", "-parallel=8", ".", "-seeds=16").CombinedOutput()
			verdict := regexp.MustCompile(`(broken promise:|gave up waiting|panic:|(is|or) damaged).*`).Find(out)
			require.NotNil(t, verdict, "the bug survived:\n%s", out)
			t.Logf("%d seeds failed; first: %s", strings.Count(string(out), "    --- FAIL: TestFaults"), verdict)
		})
	}
}
