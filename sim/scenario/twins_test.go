package scenario

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestScenarios runs the smoke test and the small twin of each full-size scenario
// on real node processes. Other tests share the machine, so [speed] is not judged.
func TestScenarios(t *testing.T) {
	if testing.Short() {
		t.Skip("starts clusters for a few minutes")
	}
	bin, err := Build(t.Context(), "larkfeed", t.TempDir())
	require.NoError(t, err)
	// Their simulated networks share this process. If it stalls for seconds, faults pass
	// unmet, and hosts count requests in a later window than the one they were sent for.
	running := make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/8))
	for _, name := range []string{"small/chaos", "small/zones", "small/hosts", "small/quiet", "small/accounts", "small/resync-race", "smoke", "small/stampede", "small/cold-restart", "small/serve", "small/deep", "small/slow-node"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			running <- struct{}{}
			defer func() { <-running }()
			s, err := Builtin(name)
			require.NoError(t, err)
			report, err := Run(t.Context(), s, Options{Bin: bin, Untimed: true, Event: func(at time.Duration, text string) {
				t.Logf("%5.1fs %s", at.Seconds(), text)
			}})
			require.NoError(t, err)
			require.True(t, report.OK, report.Summary())
		})
	}
}
