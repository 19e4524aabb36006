package channel

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/larkfeed/atmirror/sim"
)

// program is the command under test, with whatever it starts.
type program struct {
	addr string
	cmd  *exec.Cmd
	done chan struct{}
}

func start(opts Options, network *sim.Network) (*program, error) {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	port.Close()
	log, err := os.Create(filepath.Join(opts.Dir, "log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	p := &program{addr: port.Addr().String(), done: make(chan struct{})}
	p.cmd = exec.Command("taskset", append([]string{"-c", opts.Cores}, opts.Command...)...)
	p.cmd.Stdout, p.cmd.Stderr = log, log
	// Both programs take their settings from variables, so neither can fall back on a public host.
	p.cmd.Env = append(os.Environ(), "BENCH_DIR="+opts.Dir,
		"ATMIRROR_DATA="+filepath.Join(opts.Dir, "data"), "ATMIRROR_LISTEN="+p.addr, "ATMIRROR_ALLOW_NET="+network.AllowNet(),
		"ATMIRROR_RELAY="+network.RelayURL(), "ATMIRROR_PLC="+network.DirectoryURL(),
		"TAP_DATABASE_URL=sqlite://"+filepath.Join(opts.Dir, "tap.db"), "TAP_BIND="+p.addr, "TAP_FULL_NETWORK=true",
		"TAP_RELAY_URL="+network.RelayURL(), "TAP_PLC_URL="+network.DirectoryURL())
	if err := p.cmd.Start(); err != nil {
		return nil, err
	}
	go func() {
		_ = p.cmd.Wait() // Its log says more.
		close(p.done)
	}()
	for {
		if conn, err := net.Dial("tcp", p.addr); err == nil {
			return p, conn.Close()
		}
		select {
		case <-p.done:
			return nil, fmt.Errorf("the program ended before it listened; see %s", log.Name())
		case <-time.After(5 * time.Millisecond):
		}
	}
}

// cpu is the time used by the program and all below it, a database included.
func (p *program) cpu() (time.Duration, error) {
	all, err := procfs.AllProcs()
	if err != nil {
		return 0, errors.Join(errors.New("measuring CPU time needs Linux"), err)
	}
	const tick = time.Second / 100
	own, children := map[int]time.Duration{}, map[int][]int{}
	for _, proc := range all {
		if s, err := proc.Stat(); err == nil { // Otherwise it has just ended.
			own[s.PID] = time.Duration(int(s.UTime+s.STime)+s.CUTime+s.CSTime) * tick
			children[s.PPID] = append(children[s.PPID], s.PID)
		}
	}
	var total time.Duration
	for pids := []int{p.cmd.Process.Pid}; len(pids) > 0; pids = append(pids[1:], children[pids[0]]...) {
		total += own[pids[0]]
	}
	return total, nil
}

func (p *program) stop() {
	_ = p.cmd.Process.Signal(syscall.SIGTERM) // It fails only if the program has ended.
	select {
	case <-p.done:
	case <-time.After(20 * time.Second):
		_ = p.cmd.Process.Kill()
		<-p.done
	}
}
