package cluster

import (
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/fitness"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/version"
)

const (
	// A node with fullBusy of its cores in use has none to spare.
	fullBusy = 0.8
	// A relieved node counts as such until it has kept up, with under calmBusy of its cores, for calmAfter.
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
	meter  machine.Meter
	calmAt atomic.Pointer[time.Time] // when it stops counting as relieved
}

func (g *gauge) relieved(now time.Time) { g.calmAt.Store(new(now.Add(calmAfter))) }

func (g *gauge) read(w workload, now time.Time) workload {
	calmAt := g.calmAt.Load()
	if w.Relieved = calmAt != nil && now.Before(*calmAt); w.Relieved && (w.behind() || w.Busy >= calmBusy) {
		g.relieved(now)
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
	return c.gauge.read(w, time.Now())
}
