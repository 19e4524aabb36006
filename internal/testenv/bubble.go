package testenv

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// bubbleEnv is set in a process that was started for one test.
const bubbleEnv = "ATMIRROR_TEST_BUBBLE"

// Bubble runs a test in virtual time, beside other tests but in a process of its own. Pebble and
// the packers keep channels in pools, and the process ends if one of those leaves its bubble.
func Bubble(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if os.Getenv(bubbleEnv) != "" {
		synctest.Test(t, test)
		return
	}
	t.Parallel()
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	//nolint:gosec // It is this test program.
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.timeout=8m", "-test.run="+only)
	child.Env = append(os.Environ(), bubbleEnv+"=1", "GOMAXPROCS=2", "GOGC=300", "GORACE=atexit_sleep_ms=0")
	out, err := child.CombinedOutput()
	t.Logf("%s", out)
	require.NoError(t, err)
	require.Contains(t, string(out), ": "+t.Name()+" (", "the test did not run")
}
