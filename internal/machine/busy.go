package machine

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const meterEvery = time.Second

// Meter measures how busy the cores are that this process may use, whoever keeps them so.
// Only Linux tells. The zero value is ready.
type Meter struct {
	mu   sync.Mutex
	last coreTimes
	use  coreUse
}

// coreTimes are seconds since the machine or the process started.
type coreTimes struct {
	at               time.Time
	idle, total, own float64
}

// coreUse is in cores. A process has two limits: the machine's cores, which it shares, and its own quota.
type coreUse struct{ busy, cores, own, quota float64 }

// Busy returns a share from 0 to 1, over the last second or more, leaving out so many cores of this process's work. It is 0 where it is not known.
func (m *Meter) Busy(but float64) float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.last.at) >= meterEvery {
		now, err := readCoreTimes()
		if m.use = (coreUse{}); err == nil && m.last.own > 0 {
			m.use = now.since(m.last, min(float64(runtime.GOMAXPROCS(0)), cpuQuota(os.DirFS("/"))))
		}
		m.last = now
	}
	return m.use.share(but)
}

func (t coreTimes) since(last coreTimes, quota float64) coreUse {
	seconds := t.at.Sub(last.at).Seconds()
	cores := (t.total - last.total) / seconds
	return coreUse{busy: cores - (t.idle-last.idle)/seconds, cores: cores, own: (t.own - last.own) / seconds, quota: quota}
}

func (u coreUse) share(but float64) (share float64) {
	if u.cores > 0 {
		share = (u.busy - but) / u.cores
	}
	if u.quota > 0 {
		share = max(share, (u.own-but)/u.quota)
	}
	return min(max(share, 0), 1)
}

// readCoreTimes counts what a hypervisor has taken away as busy.
func readCoreTimes() (t coreTimes, err error) {
	t.at = time.Now()
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return t, err
	}
	self, err := proc.Self()
	if err != nil {
		return t, err
	}
	status, err := self.NewStatus()
	if err != nil {
		return t, err
	}
	own, err := self.Stat()
	if err != nil {
		return t, err
	}
	t.own = own.CPUTime()
	stat, err := proc.Stat()
	for core, c := range stat.CPU {
		// A container's view of the file may have only its own cores, numbered anew.
		if len(stat.CPU) == len(status.CpusAllowedList) || slices.Contains(status.CpusAllowedList, uint64(core)) {
			t.idle += c.Idle + c.Iowait
			t.total += c.Idle + c.Iowait + c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
		}
	}
	return t, err
}

// cpuQuota returns the cores that the process's cgroup and its parents allow. GOMAXPROCS rounds that up, to two at least.
func cpuQuota(root fs.FS) float64 {
	read := func(name ...string) string {
		data, _ := fs.ReadFile(root, path.Join(name...)) // A file that is missing sets no quota.
		return string(data)
	}
	least := math.Inf(1)
	for line := range strings.Lines(read("proc/self/cgroup")) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 || fields[1] != "" && !slices.Contains(strings.Split(fields[1], ","), "cpu") {
			continue
		}
		for group := path.Clean("/" + fields[2]); ; group = path.Dir(group) {
			dir := path.Join("sys/fs/cgroup", fields[1], group)
			var quota, period float64
			if _, err := fmt.Sscan(read(dir, "cpu.max")+read(dir, "cpu.cfs_quota_us")+read(dir, "cpu.cfs_period_us"), &quota, &period); err == nil && quota > 0 {
				least = min(least, quota/period)
			}
			if group == "/" {
				break
			}
		}
	}
	return least
}
