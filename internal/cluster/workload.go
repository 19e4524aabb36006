package cluster

import (
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/fitness"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/version"
)

const (
	// A node with fullBusy of its cores in use has none to spare.
	fullBusy = 0.8
	// A relieved node counts as such until it has kept up, with under calmBusy of its cores, for calmAfter,
	// and for as long as the leads that it had would fill its cores again.
	calmBusy  = 0.6
	calmAfter = time.Minute
)

// workload is a node's part of its report.
type workload struct {
	Busy float64 // the share of its cores in use
	// Relieved says that a lead has lately left it because it was behind.
	Relieved bool
	// Backlog, from version.Seventh, is how long events wait in half of the shards that it leads.
	Backlog time.Duration `cbor:",omitempty"`
}

func (w workload) behind() bool { return w.Backlog > fitness.Behind }

// gauge is what a node keeps to know its workload.
type gauge struct {
	meter machine.Meter

	mu     sync.Mutex
	calmAt time.Time // when it stops counting as relieved
	had    int       // leads, before that began
}

func (g *gauge) relieved(now time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.calmAt = now.Add(calmAfter)
}

func (g *gauge) read(w workload, leads int, now time.Time) workload {
	g.mu.Lock()
	defer g.mu.Unlock()
	if w.Relieved = now.Before(g.calmAt); !w.Relieved {
		g.had = leads
	} else if w.behind() || w.Busy >= calmBusy || leads > 0 && w.Busy*float64(g.had) >= float64(leads) {
		g.calmAt = now.Add(calmAfter)
	}
	return w
}

// coresInUse is 0 on a simulated machine, which has no cores of its own.
func (c *Cluster) coresInUse() float64 {
	switch {
	case c.cfg.Busy != nil:
		return c.cfg.Busy()
	case c.cfg.Net == machine.TCP:
		return c.gauge.meter.Busy()
	}
	return 0
}

func (c *Cluster) workload() workload {
	w := workload{Busy: c.coresInUse()}
	if c.cfg.Backlog != nil && c.ActiveVersion() >= version.Seventh {
		w.Backlog = c.cfg.Backlog()
	}
	leads := 0
	for _, s := range c.host.Statuses() {
		leads += oneIf(s.Leading)
	}
	return c.gauge.read(w, leads, time.Now())
}
