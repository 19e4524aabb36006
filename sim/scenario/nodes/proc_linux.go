package nodes

import (
	"fmt"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// childAttr keeps the terminal's Ctrl-C from the nodes, which the runner ends
// itself, and ends them if the runner dies first.
func childAttr() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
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

// dialler returns the node that holds the other end of conn.
func dialler(conn net.Conn, pids map[int]int) (node int, ok bool) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, false
	}
	sockets, err := proc.NetTCP() //nolint:staticcheck // Netlink, its successor, is not open to every sandbox.
	if err != nil {
		return 0, false
	}
	from, to := conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)
	for _, s := range sockets {
		if int(s.LocalPort) != from.Port || int(s.RemPort) != to.Port || !s.RemAddr.Equal(to.IP) {
			continue
		}
		for pid, node := range pids {
			p, err := proc.Proc(pid)
			if err != nil {
				continue
			}
			if fds, _ := p.FileDescriptorTargets(); slices.Contains(fds, fmt.Sprintf("socket:[%d]", s.Inode)) {
				return node, true
			}
		}
	}
	return 0, false
}
