package nodes

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// stopPatience is how long a node may take over a graceful stop.
const stopPatience = 30 * time.Second

// ErrExternal is the answer to controlling a node that someone else started.
var ErrExternal = errors.New("the nodes were started by someone else, so this run cannot control them")

// Node is one member: a data directory and addresses, and at times a process.
type Node struct {
	Index int
	URL   string // HTTP origin
	Dir   string // data directory
	Log   string // output of all its lives, appended

	cluster                 *Cluster
	external                bool
	listen, peer, advertise string

	mu    sync.Mutex
	proc  *process // nil while down
	past  Usage    // of ended processes
	newer bool     // it has Bin, even if there is a BaseBin
}

type process struct {
	cmd      *exec.Cmd
	expected atomic.Bool  // we ended it, so it did not crash
	runsFor  atomic.Int64 // of each slowRound, or 0 if it was never slowed
	done     chan struct{}
	err      error // set before done closes
}

// Usage is what nodes have cost. It is zero where there is no /proc.
type Usage struct {
	CPU          time.Duration // over all lives
	Read         int64         // bytes fetched from the disk in this life
	Written      int64         // bytes sent to it
	RSS, PeakRSS int64         // bytes now, and at most in any life
}

func (n *Node) String() string { return "node " + strconv.Itoa(n.Index) }

// Start starts the node's process, with env added for this life alone.
func (n *Node) Start(env ...string) error { return n.start(false, env) }

// Install chooses between Bin and BaseBin for the node's next starts.
func (n *Node) Install(newer bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.newer = newer
}

// StartDoomed is Start with an env that will make the node kill itself, such as
// a crash point. The channel closes when it has ended. Any other end is a crash.
func (n *Node) StartDoomed(env ...string) (<-chan struct{}, error) {
	if err := n.start(true, env); err != nil {
		return nil, err
	}
	if p := n.process(); p != nil {
		return p.done, nil
	}
	ended := make(chan struct{})
	close(ended)
	return ended, nil
}

func (n *Node) start(doomed bool, env []string) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.external {
		return ErrExternal
	}
	if n.proc != nil {
		return fmt.Errorf("%s is already running", n)
	}
	log, err := os.OpenFile(n.Log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := n.command(env)
	cmd.Stdout, cmd.Stderr = log, log
	fmt.Fprintf(log, "=== %s %s %s\n", time.Now().UTC().Format(time.RFC3339Nano), strings.Join(env, " "), cmd)
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("start %s: %w", n, err)
	}
	n.proc = &process{cmd: cmd, done: make(chan struct{})}
	go n.reap(n.proc, doomed)
	return nil
}

func (n *Node) command(env []string) *exec.Cmd {
	c, cfg := n.cluster, n.cluster.cfg
	if cfg.BaseBin != "" && !n.newer {
		cfg.Bin = cfg.BaseBin
	}
	c.mu.Lock()
	args := slices.Concat([]string{cfg.Bin, "run", "--data", n.Dir, "--listen", n.listen, "--relay", c.relay}, cfg.Args)
	c.mu.Unlock()
	if len(c.join) > 1 || cfg.Proxies {
		args = append(args, "--peer-listen", n.peer, "--advertise", n.advertise, "--join", strings.Join(c.join, ","))
	}
	args = n.Pinned(args)
	cmd := exec.Command(args[0], args[1:]...)
	// The user's own settings could point a node at a real relay or data directory.
	cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "ATMIRROR_") || strings.HasPrefix(v, "TAP_") })
	cmd.Env = slices.Concat(cmd.Env, []string{"ATMIRROR_SECRET=" + c.secret}, cfg.Env, env)
	if cfg.Zones > 0 {
		cmd.Env = append(cmd.Env, "ATMIRROR_ZONE="+Zone(n.Index, cfg.Zones))
	}
	if cfg.GoMaxProcs > 0 {
		cmd.Env = append(cmd.Env, "GOMAXPROCS="+strconv.Itoa(cfg.GoMaxProcs))
	}
	cmd.SysProcAttr = childAttr()
	return cmd
}

// Pinned returns a command line that runs another on the node's own cores, if it has any.
func (n *Node) Pinned(args []string) []string {
	c, cfg := n.cluster, n.cluster.cfg
	if cfg.Cores == 0 {
		return args
	}
	cores := make([]string, cfg.Cores)
	for i := range cores {
		cores[i] = strconv.Itoa(c.cores[(cfg.FirstCore+n.Index*cfg.Cores+i)%len(c.cores)])
	}
	return append([]string{"taskset", "-c", strings.Join(cores, ",")}, args...)
}

func (n *Node) reap(p *process, doomed bool) {
	p.err = p.cmd.Wait()
	n.mu.Lock()
	n.past.CPU += p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime()
	n.proc = nil
	n.mu.Unlock()
	planned := doomed && p.cmd.ProcessState.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL
	if onCrash := n.cluster.cfg.OnCrash; onCrash != nil && !planned && !p.expected.Load() {
		onCrash(n, fmt.Errorf("%s ended by itself (%s): %s", n, p.cmd.ProcessState, n.lastWords()))
	}
	close(p.done)
}

// lastWords returns the line of the log most likely to say why the node ended.
func (n *Node) lastWords() string {
	log, _ := os.ReadFile(n.Log) // Without it there is just nothing to quote.
	var last string
	for line := range strings.Lines(string(log[max(0, strings.LastIndex(string(log), "\n=== ")):])) {
		if last = strings.TrimSpace(line); strings.HasPrefix(last, "panic:") || strings.HasPrefix(last, "fatal error:") {
			break
		}
	}
	return last
}

func (n *Node) process() *process {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.proc
}

// Running reports whether the node has a process, paused or not. A node that
// someone else runs counts as running.
func (n *Node) Running() bool { return n.external || n.process() != nil }

func (n *Node) signal(sig syscall.Signal) (*process, error) {
	p := n.process()
	switch {
	case n.external:
		return nil, ErrExternal
	case p == nil:
		return nil, fmt.Errorf("%s is not running", n)
	case sig == syscall.SIGKILL || sig == syscall.SIGTERM:
		n.Usage() // The peak is about to vanish from /proc.
		p.expected.Store(true)
	}
	return p, p.cmd.Process.Signal(sig)
}

// Kill sends SIGKILL and returns once the process is gone.
func (n *Node) Kill() error {
	p, err := n.signal(syscall.SIGKILL)
	if err == nil {
		<-p.done
	}
	return err
}

// Stop sends SIGTERM and returns an error unless the node then ends cleanly.
func (n *Node) Stop() error {
	p, err := n.signal(syscall.SIGTERM)
	if err != nil {
		return err
	}
	select {
	case <-p.done:
	case <-time.After(stopPatience):
		_ = p.cmd.Process.Signal(syscall.SIGQUIT) // Leaves its stacks in the log.
		<-p.done
		return fmt.Errorf("%s was still running %s after SIGTERM", n, stopPatience)
	}
	if p.err != nil {
		return fmt.Errorf("%s did not stop cleanly: %w: %s", n, p.err, n.lastWords())
	}
	return nil
}

// Pause freezes the process. Its sockets stay open.
func (n *Node) Pause() error {
	p, err := n.signal(syscall.SIGSTOP)
	if err != nil {
		return err
	}
	for deadline := time.Now().Add(stopPatience); !frozen(p.cmd.Process.Pid); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			return fmt.Errorf("%s did not freeze", n)
		}
	}
	return nil
}

// Resume ends a Pause.
func (n *Node) Resume() error {
	_, err := n.signal(syscall.SIGCONT)
	return err
}

// Usage reads the node's costs from /proc.
func (n *Node) Usage() Usage {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.proc == nil {
		return n.past
	}
	now := procUsage(n.proc.cmd.Process.Pid)
	n.past.PeakRSS = max(n.past.PeakRSS, now.PeakRSS, now.RSS)
	return Usage{CPU: n.past.CPU + now.CPU, Read: now.Read, Written: now.Written, RSS: now.RSS, PeakRSS: n.past.PeakRSS}
}

// OwnUsage is Usage for this process.
func OwnUsage() Usage { return procUsage(os.Getpid()) }
