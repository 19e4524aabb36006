// Package testenv gives tests real software to run against: PostgreSQL, Node
// with the AT Protocol packages, and the reference PDSes and directory.
// All of it listens on loopback and ends with the test.
//
// A test whose program is not installed is skipped. With ATMIRROR_TEST_STRICT
// set, as it is in CI, it fails instead.
package testenv

import (
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Patience bounds each wait for another process. It is generous, so that it
// catches hangs and not slow machines.
const Patience = 2 * time.Minute

// Missing skips a test for lack of a program, or fails it in CI.
func Missing(t testing.TB, what string) {
	t.Helper()
	if os.Getenv("ATMIRROR_TEST_STRICT") != "" {
		t.Fatalf("this test needs %s", what)
	}
	t.Skipf("this test needs %s; see .ci/run", what)
}

// output runs cmd to its end and returns what it printed.
func output(t testing.TB, cmd *exec.Cmd) string {
	t.Helper()
	out, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s\n%s", cmd, out)
	return strings.TrimSpace(string(out))
}

// Root returns the module's directory.
func Root(t testing.TB) string {
	t.Helper()
	return filepath.Dir(output(t, exec.Command("go", "env", "GOMOD")))
}

// FreePorts returns the first of n consecutive free ports, for programs that cannot take port 0.
// They are the test's until it ends, even while nothing listens on them.
func FreePorts(t testing.TB, n int) int {
	t.Helper()
	// Below the ephemeral range, where no outgoing connection can take one meanwhile.
	const low, span = 20_000, 10_000
	for range 100 {
		first, got := low+rand.IntN(span), 0
		for got < n && reserve(t, first+got) {
			got++
		}
		if got == n {
			return first
		}
	}
	t.Fatalf("found no %d free ports in a row", n)
	return 0
}

// reserve holds the UDP port of the same number, as a lock that tests in other processes see too.
func reserve(t testing.TB, port int) bool {
	addr := "127.0.0.1:" + strconv.Itoa(port)
	lock, err := net.ListenPacket("udp", addr)
	if err != nil {
		return false
	}
	// Cleanups that were registered earlier run later, and what they stop may call the port until then.
	t.Cleanup(func() { time.AfterFunc(Patience, func() { lock.Close() }) })
	l, err := net.Listen("tcp", addr)
	return err == nil && l.Close() == nil
}

// Process is a child that ends with the test.
type Process struct {
	cmd  *exec.Cmd
	log  string
	done chan struct{}
	err  error
}

// Start starts cmd. Output that cmd does not redirect is shown if the test fails.
func Start(t testing.TB, cmd *exec.Cmd) *Process {
	t.Helper()
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer log.Close()
	if cmd.Stdout == nil {
		cmd.Stdout = log
	}
	if cmd.Stderr == nil {
		cmd.Stderr = log
	}
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = &syscall.SysProcAttr{}
	}
	endWithParent(cmd.SysProcAttr)
	require.NoError(t, cmd.Start())
	p := &Process{cmd: cmd, log: log.Name(), done: make(chan struct{})}
	go func() {
		p.err = cmd.Wait()
		close(p.done)
	}()
	t.Cleanup(func() {
		_ = p.Stop(syscall.SIGINT) // How it ends no longer matters.
		if t.Failed() {
			t.Logf("%s printed:\n%s", filepath.Base(cmd.Path), p.Log())
		}
	})
	return p
}

// Done is closed once the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// Stop sends sig, unless the process has ended, and returns how it ended.
func (p *Process) Stop(sig os.Signal) error {
	_ = p.cmd.Process.Signal(sig) // It fails only if the process is gone.
	select {
	case <-p.done:
		return p.err
	case <-time.After(Patience):
		return errors.Join(errors.New("the process ignored "+sig.String()), p.cmd.Process.Kill())
	}
}

// Log returns the end of the process's output.
func (p *Process) Log() string {
	const tail = 16 << 10
	text, _ := os.ReadFile(p.log) // Without it there is just nothing to show.
	return string(text[max(0, len(text)-tail):])
}

// Await polls ready until it returns nil, and fails the test if the process ends first.
func (p *Process) Await(t testing.TB, ready func() error) {
	t.Helper()
	timeout := time.After(Patience)
	for err := ready(); err != nil; err = ready() {
		select {
		case <-p.done:
			t.Fatalf("%s ended (%v) while the test waited: %v", p.cmd.Path, p.err, err)
		case <-timeout:
			t.Fatalf("%s is still not ready: %v", p.cmd.Path, err)
		case <-time.After(50 * time.Millisecond):
		}
	}
}
