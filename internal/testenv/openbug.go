package testenv

import (
	"context"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

// showOpenBugs is the variable that makes a test of an open bug an ordinary test.
const showOpenBugs = "ATMIRROR_TEST_OPEN_BUGS"

// ExpectFailure runs the test of a bug that is still open, and logs how that ended. It must be all that its test does,
// after t.Parallel. The test runs in a process of its own, so it may also crash or hang. It may even pass, since some
// bugs need luck. With ATMIRROR_TEST_OPEN_BUGS set it runs here, and its failure counts.
func ExpectFailure(t *testing.T, test func(t *testing.T)) {
	t.Helper()
	if os.Getenv(showOpenBugs) != "" {
		test(t)
		return
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*Patience)
	defer cancel()
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	cmd := exec.CommandContext(ctx, os.Args[0], "-test.run", only)
	cmd.Env = append(os.Environ(), showOpenBugs+"=1", "TMPDIR="+t.TempDir())
	cmd.SysProcAttr, cmd.WaitDelay = &syscall.SysProcAttr{}, time.Second
	endWithParent(cmd.SysProcAttr)
	out, err := cmd.CombinedOutput()
	switch {
	case cmd.ProcessState == nil:
		t.Fatalf("cannot run the test: %v", err)
	case cmd.ProcessState.Success():
		t.Log("The open bug did not show. If it is fixed, make this an ordinary test.")
	default:
		t.Logf("The open bug shows, as expected (%v):\n%s", err, out[max(0, len(out)-4<<10):])
	}
}
