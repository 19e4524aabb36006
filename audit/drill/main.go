//go:build linux

// Command drill plays a timeline of faults against Larkfeed nodes on one Linux machine, while audit records
// and then judges what their clients see. It needs root. It works inside process, mount and network namespaces of its
// own, so the nodes can reach nothing else, and no process, disk or link outlives it.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

// cgroupVariable tells the process inside the namespaces that it is that one, and names the group that can slow its disks.
const cgroupVariable = "DRILL_CGROUP"

type options struct {
	Out       string        `arg:"" type:"path" help:"A new folder for the record, the logs and the verdict."`
	Seed      uint64        `required:"" help:"Decides the repos, the traffic and a random timeline."`
	Timeline  string        `default:"faults" help:"faults, gray, procedures, gap, chain, forget, random, or a file like those in audit/drill/timelines."`
	Nodes     int           `help:"Nodes of a random timeline. Default: 3 to 6, by the seed."`
	For       time.Duration `default:"90s" help:"Length of a random timeline's faults."`
	Small     bool          `help:"Use a load that fits two cores, as random and forget always do."`
	Steps     []string      `help:"Play only these, and the steps that they need."`
	Larkfeed  string        `type:"existingfile" default:"${bin}/larkfeed" help:"The program under test."`
	Audit     string        `type:"existingfile" default:"${bin}/audit" help:"The recorder and judge."`
	Far       string        `help:"Nodes in the far zone, such as 0,1, or none. The timeline has a default."`
	FarRate   float64       `default:"55" help:"MB/s of each connection between the zones."`
	RoundTrip time.Duration `default:"10ms" help:"Round trip between the zones."`
	Cores     int           `default:"8" help:"GOMAXPROCS of each node."`
	OnDisk    bool          `help:"Keep the disks' images in the folder, not in memory. They take up to 45 GB."`
	Record    []string      `sep:"none" help:"A further flag for audit record, such as --record=--rate=3000."`
	NoJudge   bool          `help:"Stop once the record is written."`
}

func (o *options) timeline() (*timeline, error) {
	switch {
	case o.Timeline != "random" && o.Nodes != 0:
		return nil, errors.New("--nodes needs --timeline random")
	case o.Timeline != "random":
		return loadTimeline(o.Timeline)
	case o.Nodes != 0 && (o.Nodes < 3 || o.Nodes > 9):
		return nil, errors.New("--nodes must be from 3 to 9")
	}
	return randomTimeline(o.Seed, o.Nodes, o.For), nil
}

func (o *options) Run() error {
	tl, err := o.timeline()
	if err != nil {
		return err
	}
	p, err := tl.plan(o.Steps)
	if err != nil {
		return err
	}
	if o.Far == "none" {
		tl.Far = nil
	} else if o.Far != "" {
		if tl.Far, err = p.parseNodes(o.Far); err != nil {
			return fmt.Errorf("--far: %w", err)
		}
	}
	tl.Small = tl.Small || o.Small
	if o.FarRate <= 0 {
		return errors.New("--far-rate must be above 0")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if cgroup, inside := os.LookupEnv(cgroupVariable); inside && os.Getpid() == 1 {
		return play(ctx, o, tl, p, cgroup)
	}
	if os.Geteuid() != 0 {
		return errors.New("namespaces and disks need root")
	}
	if err := os.Mkdir(o.Out, 0o755); err != nil {
		return err
	}
	scratch := filepath.Join(o.Out, "disks")
	if err := os.Mkdir(scratch, 0o755); err != nil {
		return err
	}
	err = errors.Join(isolate(ctx, p), os.RemoveAll(scratch))
	if _, missing := os.Stat(filepath.Join(o.Out, "record")); o.NoJudge || missing != nil {
		return err
	}
	return errors.Join(err, o.judge(ctx))
}

// isolate runs this program again in new namespaces.
func isolate(ctx context.Context, p *plan) error {
	var cgroup string
	if uses(slices.Concat(p.actions...), "slow-disk") {
		cgroup = "/sys/fs/cgroup/blkio/drill-" + strconv.Itoa(os.Getpid())
		if err := os.Mkdir(cgroup, 0o755); err != nil {
			return fmt.Errorf("a slow disk needs the blkio controller of cgroup v1: %w", err)
		}
		defer os.Remove(cgroup)
	}
	cmd := exec.CommandContext(ctx, "/proc/self/exe", os.Args[1:]...)
	cmd.Env = append(os.Environ(), cgroupVariable+"="+cgroup)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWPID | syscall.CLONE_NEWNET, Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGTERM,
	}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	runtime.LockOSThread() // Pdeathsig follows the thread
	defer runtime.UnlockOSThread()
	if err := cmd.Start(); err != nil {
		return err
	}
	fmt.Printf("%v of traffic; to reach the nodes: nsenter -t %d -n curl -u admin:%s %s/v1/status\n", p.length, cmd.Process.Pid, password, httpAddress(0))
	if err := cmd.Wait(); err != nil {
		return fmt.Errorf("the run failed: %w", err)
	}
	return nil
}

func (o *options) judge(ctx context.Context) error {
	cmd := exec.CommandContext(ctx, o.Audit, "judge", "record", "--marks", "marks", "--verbose")
	cmd.Dir, cmd.Stderr = o.Out, os.Stderr
	verbose, verdict := cmd.Output()
	var report string
	if at := strings.LastIndex(string(verbose), "\nseed "); at >= 0 {
		report = string(verbose[at+1:])
	}
	fmt.Print(report)
	return errors.Join(verdict,
		os.WriteFile(filepath.Join(o.Out, "verbose.txt"), verbose, 0o644),
		os.WriteFile(filepath.Join(o.Out, "verdict.txt"), []byte(report), 0o644))
}

// shell runs each line as a command, and stops at the first that fails. No word may hold a space.
func shell(lines ...string) error {
	for _, line := range lines {
		if err := command(strings.Fields(line)...); err != nil {
			return err
		}
	}
	return nil
}

func command(words ...string) error {
	if out, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(words, " "), err, strings.TrimSpace(string(out)))
	}
	return nil
}

func main() {
	self, _ := os.Executable() // without it the defaults name no file, which is reported
	ctx := kong.Parse(&options{}, kong.Name("drill"), kong.Vars{"bin": filepath.Dir(self)})
	ctx.FatalIfErrorf(ctx.Run())
}
