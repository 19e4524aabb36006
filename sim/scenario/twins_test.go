package scenario

import (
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
	for _, name := range []string{"small/chaos", "small/quiet", "small/accounts", "small/resync-race", "smoke", "small/stampede", "small/cold-restart"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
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
