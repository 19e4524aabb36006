package sim

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// clockReadings is how many of the judge's latest readings a clock goes by: those of about ten seconds.
const clockReadings = 40

// clock is the time by the machine that judges the run. Machines' clocks drift apart by tens of milliseconds
// in a quarter of an hour, which would count as lag, or bring a commit before the truth has it. So a
// RelayServer sets its clock by a reading in every request. The zero clock is the machine's own.
type clock struct {
	setting atomic.Pointer[reading]

	mu     sync.Mutex
	latest []reading
}

// reading is the judge's time when it sent a request, and this machine's when that arrived.
type reading struct{ told, heard time.Time }

func (r reading) at(local time.Time) time.Time { return r.told.Add(local.Sub(r.heard)) }

func (c *clock) now() time.Time {
	if r := c.setting.Load(); r != nil {
		return r.at(time.Now())
	}
	return time.Now()
}

// hear takes a reading. Each is behind by its time on the way, so the one that is furthest ahead is best.
func (c *clock) hear(told time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	c.latest = append(c.latest[max(0, len(c.latest)+1-clockReadings):], reading{told, now})
	c.setting.Store(new(slices.MaxFunc(c.latest, func(a, b reading) int { return a.at(now).Compare(b.at(now)) })))
}
