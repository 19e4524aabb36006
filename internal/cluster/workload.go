package cluster

import (
	"math/bits"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/fitness"
	"github.com/larkfeed/atmirror/internal/machine"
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
	// A relieved node rests until it has kept up, with under calmBusy of its cores, for calmAfter. A quick relapse makes that four
	// times as long, up to restTime. It then takes one round of leads in returnSpacing, for as long as they would not fill it.
	returnSpacing = 3 * time.Second
	calmBusy      = 0.6
	calmAfter     = time.Minute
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
	calmAt time.Time // when its rest ends
	rest   time.Duration
	// After that it is on trial, until it has been willing to take leads for calmAfter.
	trialEnds, tookAt time.Time
	leads             int
}

func (g *gauge) relieved(now time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if now.After(g.trialEnds) {
		g.rest = calmAfter
	} else if now.After(g.calmAt) {
		g.rest = min(4*g.rest, restTime)
	}
	g.calmAt, g.trialEnds = now.Add(g.rest), now.Add(g.rest+calmAfter)
}

func (g *gauge) read(w workload, leads int, now time.Time) workload {
	g.mu.Lock()
	defer g.mu.Unlock()
	if leads > g.leads {
		g.tookAt = now
	}
	switch g.leads = leads; {
	case now.Before(g.calmAt):
		if w.Relieved = true; w.behind() || w.used() >= calmBusy {
			g.calmAt, g.trialEnds = now.Add(g.rest), now.Add(g.rest+calmAfter)
		}
	case now.Before(g.trialEnds):
		usedThen := w.used() * (1 + float64(leadsPerRound)/float64(max(leads, leadsPerRound)))
		if w.Relieved = now.Sub(g.tookAt) < returnSpacing || usedThen >= fullBusy || w.Worst > LateAge/2; w.Relieved {
			g.trialEnds = now.Add(calmAfter)
		}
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
	w := workload{Busy: c.coresInUse(c.cfg.Sched.Yielding()), Backlog: late.Backlog}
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
			w.Wanted = max(w.Wanted, c.cfg.Sched.Waiting())
		}
	}
	if c.host.Fitness().ShortOfCPU() { // It seems fit again as soon as it has no work.
		c.gauge.relieved(time.Now())
	}
	return c.gauge.read(w, leads, time.Now())
}
