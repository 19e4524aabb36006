package machine

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const meterEvery = time.Second

// Meter measures how busy the cores are that this process may use, whoever keeps them so.
// Only Linux tells. The zero value is ready.
type Meter struct {
	mu          sync.Mutex
	at          time.Time
	idle, total float64
	busy        float64
}

// Busy returns a share from 0 to 1, over the last second or more. It is 0 where it is not known.
func (m *Meter) Busy() float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.at) >= meterEvery {
		idle, total, err := coreSeconds()
		if m.busy = 0; err == nil && m.total > 0 && total > m.total {
			m.busy = min(max(1-(idle-m.idle)/(total-m.total), 0), 1)
		}
		m.at, m.idle, m.total = time.Now(), idle, total
	}
	return m.busy
}

// coreSeconds counts what a hypervisor has taken away as busy.
func coreSeconds() (idle, total float64, err error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0, err
	}
	self, err := fs.Self()
	if err != nil {
		return 0, 0, err
	}
	status, err := self.NewStatus()
	if err != nil {
		return 0, 0, err
	}
	stat, err := fs.Stat()
	for _, core := range status.CpusAllowedList {
		c := stat.CPU[int64(core)]
		idle += c.Idle + c.Iowait
		total += c.Idle + c.Iowait + c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
	}
	return idle, total, err
}
