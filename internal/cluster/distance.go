package cluster

// Every commit of a shard passes through its leader, and every frame of a relay through its reader. So
// neither should be a node that is far from most others, while a near one can do the work.

import (
	"context"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// A node is distant beyond twice the usual distance plus distantMargin. Zones of one region are 1 or 2 ms apart.
	distantMargin = 5 * time.Millisecond

	measureEvery = time.Second
	measurePeers = 8
	// A queue delays some echoes, and distance all. So a rise counts only if so many samples in a row show it.
	risingSamples = 12
	risingGap     = 50 * time.Millisecond
)

// measureDistance keeps c.distance at the round trip within which this node reaches half of its peers.
func (c *Cluster) measureDistance() {
	for syncx.Sleep(c.ctx, measureEvery) {
		known, least := time.Duration(c.distance.Load()), c.sampleDistance()
		for n := 1; n < risingSamples && least > known+known/4+distantMargin/5 && syncx.Sleep(c.ctx, risingGap); n++ {
			least = min(least, c.sampleDistance())
		}
		if least < known || known == 0 || least > known+known/4+distantMargin/5 {
			c.distance.Store(int64(least))
		}
	}
}

// sampleDistance returns 0 if fewer than two peers answer, since then no node is the odd one out.
func (c *Cluster) sampleDistance() time.Duration {
	others := slices.DeleteFunc(slices.Clone(c.view.Load().Nodes), func(m member) bool { return m.ID == c.id || m.Dead })
	var asked []NodeID
	for i, n := 0, min(len(others), measurePeers); i < n && n > 1; i++ {
		asked = append(asked, others[i*len(others)/n].ID)
	}
	ctx, cancel := context.WithTimeout(c.ctx, surveyTimeout)
	defer cancel()
	trips := slices.DeleteFunc(syncx.Together(asked, func(id NodeID) time.Duration {
		began := time.Now()
		if c.own.echo.CallEach(ctx, []NodeID{id}, nothing)[0].Err != nil {
			return -1
		}
		return time.Since(began)
	}), func(trip time.Duration) bool { return trip < 0 })
	if len(trips) < 2 {
		return 0
	}
	return lowMedian(trips)
}

func lowMedian(all []time.Duration) time.Duration {
	slices.Sort(all)
	return all[(len(all)-1)/2]
}

// distant reports whether a node that has answered is much further from its peers than most are.
// One whose cores are full only seems so, and relief.go sees to it.
func (p *picture) distant(id NodeID) bool {
	var all []time.Duration
	for _, r := range p.reports {
		if r.Distance > 0 {
			all = append(all, r.Distance)
		}
	}
	r := p.reports[id]
	return len(all) > 0 && r.Distance > 2*lowMedian(all)+distantMargin && r.Work.Busy < fullBusy
}
