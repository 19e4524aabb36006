package cluster

import (
	"math"
	"time"
)

const (
	// upkeepEvents is the stream events a second that cost as much as the rest of leading a shard, such as its backfill.
	upkeepEvents = 200
	// trafficMemory is the time constant of the estimate.
	trafficMemory = 10 * time.Second
	// calmAfter is how long after a fault shards may still be working off a backlog, which says nothing of their traffic.
	calmAfter = 10 * time.Second
)

// traffic is each shard's stream events a second, and is never changed in place. The controller
// estimates it and tells every node, so a successor goes on from there. It may be nil.
type traffic []float32

// weight is what leading a shard costs. It is 1 for an idle one.
func (t traffic) weight(slot int) float64 {
	if slot >= len(t) {
		return 1
	}
	return 1 + float64(t[slot])/upkeepEvents
}

// after returns the estimate once the events between two surveys are taken in.
func (t traffic) after(last, p *picture) traffic {
	next := make(traffic, p.Shards)
	copy(next, t)
	elapsed := p.at.Sub(last.at)
	share := 1 - math.Exp(-float64(elapsed)/float64(trafficMemory))
	for slot := range next {
		was, is := last.groups[slot], p.groups[slot]
		if was == nil || is == nil || was.Term != is.Term || elapsed <= 0 {
			continue
		}
		if events := p.reports[is.Leader].Events[slot] - last.reports[was.Leader].Events[slot]; events >= 0 {
			next[slot] += float32(share * (float64(events)/elapsed.Seconds() - float64(next[slot])))
		}
	}
	return next
}

// whole reports whether every node that is expected is up and caught up.
func (p *picture) whole() bool {
	for _, m := range p.Nodes {
		if r := p.reports[m.ID]; !m.Dead && (r == nil || r.Unready > 0 || r.Health.DiskFull) {
			return false
		}
	}
	return true
}

// measure brings the estimate up to date, unless the cluster has just had a fault.
func (ctl *controller) measure(p *picture) {
	if ctl.last == nil || !p.whole() {
		ctl.faultAt = p.at
	} else if p.at.Sub(ctl.faultAt) > calmAfter {
		p.traffic = p.traffic.after(ctl.last, p)
		ctl.c.traffic.Store(&p.traffic)
	}
}
