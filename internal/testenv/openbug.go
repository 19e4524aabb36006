package testenv

import (
	"bytes"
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

// ending says how a test ended.
type ending string

const (
	failed  ending = "failed"
	skipped ending = "was skipped"
	passed  ending = "passed; if the bug is fixed, make it an ordinary test"
	crashed ending = "crashed"
	hung    ending = "hung"
)

// crash also matches the report of a process that the test started in its turn.
var crash = regexp.MustCompile(`(?m)^\s*(panic: |fatal error: |goroutine \d+ \[|WARNING: DATA RACE)`)

// ExpectFailure runs the test of a bug that is still open, and demands that one of its checks fails. A pass,
// a crash and a hang are all errors. It must be all that its test does, after t.Parallel, because the test runs
// again in a process of its own. With ATMIRROR_TEST_OPEN_BUGS set it runs here, and its failure counts.
func ExpectFailure(t *testing.T, test func(t *testing.T)) {
	t.Helper()
	if os.Getenv(showOpenBugs) != "" {
		test(t)
		return
	}
	switch end, out := runAlone(t, 3*Patience); end {
	case failed:
		t.Logf("The open bug shows, as expected:\n%s", out)
	case skipped:
		t.Skipf("%s", out)
	default:
		t.Fatalf("The test of an open bug %s:\n%s", end, out)
	}
}

// runAlone runs t in a new process, and returns the start of its output.
func runAlone(t *testing.T, limit time.Duration) (end ending, out []byte) {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	cmd := exec.CommandContext(ctx, os.Args[0], "-test.v", "-test.run", only)
	cmd.Env = append(os.Environ(), showOpenBugs+"=1", "TMPDIR="+t.TempDir())
	cmd.SysProcAttr, cmd.WaitDelay = &syscall.SysProcAttr{}, time.Second
	endWithParent(cmd.SysProcAttr)
	out, err := cmd.CombinedOutput()
	reports := func(word string) bool { return bytes.Contains(out, []byte("--- "+word+": "+t.Name()+" ")) }
	switch {
	case ctx.Err() != nil:
		end = hung
	case err == nil && reports("SKIP"):
		end = skipped
	case err == nil:
		end = passed
	case reports("FAIL") && !crash.Match(out):
		end = failed
	default:
		end = crashed
	}
	return end, out[:min(len(out), 8<<10)]
}
