package replica

import (
	"cmp"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var plant = flag.Bool("plant", false, "build each planted bug, and check that TestFaults catches it")

type edit struct{ file, from, to string }

var plantedBugs = map[string][]edit{
	"no log sync": {{"raftlog/log.go", "must(l.out.SyncData())", ""}},
	"no term check": {
		{"lead.go", "if l.ctx.Err() != nil {\n\t\treturn\n\t}", ""},
		{"group.go", "if p.lead == g.lead {", "if g.lead != nil {"},
		{"apply.go", " || !stampOf(e.Data).follows(a.state.Stamp, e.GetTerm())", ""},
		{"apply.go", "task.lead.term == e.GetTerm()", "stampOf(e.Data).inTerm(task.lead.term)"},
	},
	"no old-disk check": {{"doubt.go", "hearing: true,", "hearing: false,"}, {"group.go", "\tg.ask()\n", ""}},
	"no pins": {
		{"peer.go", "h.learn(from, e)", ""},
		{"peer.go", " || h.Incarnation(from) != (Incarnation{e.rank, e.boot})", ""},
		{"doubt.go", " && s.Run.Boot == g.host.Incarnation(node).Boot", " && s.Run.Boot != 0"},
		{"incarnation.go", "r.saved != nil && r.saved.of[asker] == h.Incarnation(asker)", "asker != 0"},
	},
	"no heartbeat check":     {{"receive.go", "g.checkHeartbeat(m)", ""}},
	"no wait for the flush":  {{"health.go", "OnlyReadGuaranteedDurable: true", ""}},
	"no quorum in Confirm":   {{"probe.go", "if node == h.id {", "if node != 0 {"}},
	"no catch-up at restart": {{"host.go", "if !g.ready {", "if g.status.Load().Installing {"}},
}

// TestPlantedBugs measures the fault test. Without -plant it checks only that the edits still fit.
func TestPlantedBugs(t *testing.T) {
	for name, edits := range plantedBugs {
		t.Run(name, func(t *testing.T) {
			dir, replaced := t.TempDir(), map[string]string{}
			for _, e := range edits {
				original, err := filepath.Abs(e.file)
				require.NoError(t, err)
				source, err := os.ReadFile(cmp.Or(replaced[original], original))
				require.NoError(t, err)
				require.Equal(t, 1, strings.Count(string(source), e.from), "%s has changed; plant this bug anew", e.file)
				replaced[original] = filepath.Join(dir, filepath.Base(e.file))
				require.NoError(t, os.WriteFile(replaced[original], []byte(strings.Replace(string(source), e.from, e.to, 1)), 0o600))
			}
			if !*plant {
				return
			}
			overlay, err := json.Marshal(map[string]any{"Replace": replaced})
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o600))
			out, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", filepath.Join(dir, "overlay.json"), "-run=^TestFaults$", "-parallel=8", ".", "-seeds=16").CombinedOutput()
			verdict := regexp.MustCompile(`(broken promise:|gave up waiting|panic:|is damaged).*`).Find(out)
			require.NotNil(t, verdict, "the bug survived:\n%s", out)
			t.Logf("%d seeds failed; first: %s", strings.Count(string(out), "--- FAIL: TestFaults/"), verdict)
		})
	}
}
