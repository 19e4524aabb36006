package cluster

import (
	"math/bits"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/fitness"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/version"
)

const (
	// A node with fullBusy of its cores in use has none to spare.
	fullBusy = 0.8
	// From wantedFull, work that could yield is held up too.
	wantedFull = 0.85
	// LateAge is how long a shard's events may wait before it counts as late.
	LateAge = fitness.Behind / 2
	// entrySpacing is about the time between a busy shard's entries.
	entrySpacing = 20 * time.Millisecond
	// A relieved node counts as such until it has kept up, with under calmBusy of its cores, for calmAfter,
	// and for as long as the leads that it had would fill its cores again. A quick relapse makes that time four times as long, up to restTime.
	calmBusy  = 0.6
	calmAfter = time.Minute
)

// Lateness is how long a node keeps events waiting.
type Lateness struct {
	// Backlog is the wait in half of the shards that it leads, and Worst the longest in any that gets further.
	Backlog, Worst time.Duration
	// Late has the waits of those shards, where they are over LateAge.
	Late map[int]time.Duration
}

// workload is a node's part of its report.
type workload struct {
	Busy float64 // the share of its cores in use, but for work that would yield
	// Relieved says that leads have lately left it because it could not do their work.
	Relieved bool
	Backlog  time.Duration `cbor:",omitempty"` // from version.Seventh
	// The rest is from version.Eighth. Worst also counts what a new lead would first have to wait for.
	Worst time.Duration         `cbor:",omitempty"`
	Late  map[int]time.Duration `cbor:",omitempty"`
	// Wanted is the share of its cores in use or, if that is more, of the time in which work has waited for one.
	Wanted float64 `cbor:",omitempty"`
}

func (w workload) behind() bool { return w.Backlog > fitness.Behind }

func (w workload) used() float64 { return max(w.Busy, w.Wanted) }

// lateness ranks a node's shards by the backlog that they would take along. Like waits get one rank.
func (w workload) lateness(slot int) int { return bits.Len(uint(w.Late[slot] / LateAge)) }

// gauge is what a node keeps to know its workload.
type gauge struct {
	meter machine.Meter

	mu     sync.Mutex
	calmAt time.Time // when it stops counting as relieved
	rest   time.Duration
	had    int // leads, before that began
}

func (g *gauge) relieved(now time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if since := now.Sub(g.calmAt); since > calmAfter {
		g.rest = calmAfter
	} else if since >= 0 {
		g.rest = min(4*g.rest, restTime)
	}
	g.calmAt = now.Add(g.rest)
}

func (g *gauge) read(w workload, leads int, now time.Time) workload {
	g.mu.Lock()
	defer g.mu.Unlock()
	if w.Relieved = now.Before(g.calmAt); !w.Relieved {
		g.had = leads
	} else if w.behind() || w.used() >= calmBusy || leads > 0 && w.used()*float64(g.had) >= float64(leads) {
		g.calmAt = now.Add(g.rest)
	}
	return w
}

// coresInUse leaves out so many of this node's. It is 0 on a simulated machine, which has no cores of its own.
func (c *Cluster) coresInUse(but float64) float64 {
	switch {
	case c.cfg.Busy != nil:
		return c.cfg.Busy()
	case c.cfg.Net == machine.TCP:
		return c.gauge.meter.Busy(but)
	}
	return 0
}

func (c *Cluster) workload() workload {
	var late Lateness
	if c.cfg.Backlog != nil && c.ActiveVersion() >= version.Seventh {
		late = c.cfg.Backlog()
	}
	yielding, waiting := classWork(c.cfg.Sched)
	w := workload{Busy: c.coresInUse(yielding), Backlog: late.Backlog}
	leads := 0
	var unapplied []time.Duration
	for _, s := range c.host.Statuses() {
		leads += oneIf(s.Leading)
		if s.Ready && s.Commit >= s.Applied {
			unapplied = append(unapplied, time.Duration(s.Commit-s.Applied)*entrySpacing)
		}
	}
	if c.ActiveVersion() >= version.Eighth {
		w.Worst, w.Late = max(late.Worst, fitness.Median(unapplied)), late.Late
		if w.Wanted = c.coresInUse(0); w.Wanted > 0 {
			w.Wanted = max(w.Wanted, waiting)
		}
	}
	return c.gauge.read(w, leads, time.Now())
}

// classWork is the cores that work which is not live has had, and the share of the time in which it has waited for one.
func classWork(s *sched.Scheduler) (yielding, waiting float64) {
	if s == nil {
		return 0, 0
	}
	state := s.State()
	return state.Used / 2, float64(oneIf(state.Overloaded))
}
