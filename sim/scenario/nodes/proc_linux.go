package nodes

import (
	"fmt"
	"net"
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/larkfeed/atmirror/sim/spare"
)

// childAttr keeps the terminal's Ctrl-C from the nodes, which the runner ends
// itself, and ends them if the runner dies first.
func childAttr() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// allowedCores returns the cores that this process may run on.
func allowedCores() (cores []int) {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // With none, pinning is refused.
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// keepOff moves this process off some cores, if that leaves it minOwnCores.
// It would otherwise take them from the nodes whenever exports or its garbage collector could use them.
func keepOff(cores []int) (undo func()) {
	const minOwnCores = 4
	var all unix.CPUSet
	if unix.SchedGetaffinity(0, &all) != nil {
		return nil
	}
	own := all
	for _, core := range cores {
		own.Clear(core)
	}
	if own.Count() < minOwnCores {
		return nil
	}
	runOn(&own)
	return func() { runOn(&all) }
}

func runOn(cores *unix.CPUSet) {
	for range 2 { // A thread that starts meanwhile has its parent's cores.
		threads, _ := procfs.AllThreads(os.Getpid())
		for _, t := range threads {
			_ = unix.SchedSetaffinity(t.PID, cores) // It may have ended.
		}
	}
	runtime.SetDefaultGOMAXPROCS()
	spare.Resize()
}

// procUsage returns zeros for a process that has just ended.
func procUsage(pid int) Usage {
	var u Usage
	p, err := procfs.NewProc(pid)
	if err != nil {
		return u
	}
	if stat, err := p.Stat(); err == nil {
		u.CPU = time.Duration(stat.CPUTime() * float64(time.Second))
	}
	if status, err := p.NewStatus(); err == nil {
		u.RSS, u.PeakRSS = int64(status.VmRSS), int64(status.VmHWM)
	}
	if io, err := p.IO(); err == nil {
		u.Read, u.Written = int64(io.ReadBytes), int64(io.WriteBytes)
	}
	return u
}

// frozen reports whether every thread has stopped, so that none is mid-write.
func frozen(pid int) bool {
	threads, err := procfs.AllThreads(pid)
	return err != nil || !slices.ContainsFunc(threads, func(t procfs.Proc) bool {
		stat, err := t.Stat()
		return err == nil && stat.State != "T"
	})
}

func evict(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := f.Sync(); err != nil { // Dirty pages would stay.
		return err
	}
	return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
}

// diallers returns the node that holds each connection to 127.0.0.1.
func diallers(pids map[int]int) map[ports]int {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil
	}
	holders := map[string]int{}
	for pid, node := range pids {
		if p, err := proc.Proc(pid); err == nil {
			fds, _ := p.FileDescriptorTargets()
			for _, fd := range fds {
				holders[fd] = node
			}
		}
	}
	sockets, _ := proc.NetTCP() //nolint:staticcheck // Netlink, its successor, is not open to every sandbox.
	found := map[ports]int{}
	for _, s := range sockets {
		if node, ok := holders[fmt.Sprintf("socket:[%d]", s.Inode)]; ok && s.RemAddr.Equal(net.IPv4(127, 0, 0, 1)) {
			found[ports{int(s.LocalPort), int(s.RemPort)}] = node
		}
	}
	return found
}
