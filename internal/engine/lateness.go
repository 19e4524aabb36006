package engine

import (
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/fitness"
	"github.com/larkfeed/atmirror/internal/shard"
)

const (
	// A late shard that gets no further for stuckAfter waits for something else than this node's cores.
	stuckAfter = 3 * time.Second
	// A stream counts as behind for a second after any old frame, as at the start of a lead.
	backloggedAfter = 1400 * time.Millisecond
)

// lateGauge has each shard's last progress.
type lateGauge map[*shard.Leader]progress

type progress struct {
	mark          int64
	at, currentAt time.Time
}

// gaugeLateness finds what the controller and the streams go by.
func (n *Node) gaugeLateness(g *lateGauge) {
	late := cluster.Lateness{Late: map[int]time.Duration{}}
	before, working, now := *g, 0, time.Now()
	*g = lateGauge{}
	var waits []time.Duration
	for _, found := range n.leaders.Range {
		l := found.(*shard.Leader)
		if l.Context().Err() != nil { // It only waits for its apps to return.
			continue
		}
		last, wait := before[l], l.OwnDelay()
		if mark := l.Progress(); mark != last.mark {
			last.mark, last.at = mark, now
		}
		if last.currentAt.IsZero() || !l.Backlogged() {
			last.currentAt = now
		}
		if (*g)[l], waits = last, append(waits, wait); now.Sub(last.at) > stuckAfter {
			wait = 0
		} else if wait > cluster.LateAge {
			working++
		}
		if now.Sub(last.currentAt) >= backloggedAfter {
			wait = max(wait, fitness.Behind)
		}
		if late.Worst = max(late.Worst, wait); wait > cluster.LateAge {
			late.Late[l.ID()] = wait
		}
	}
	late.Backlog = max(0, fitness.Median(waits))
	if len(n.streams) > 0 && !slices.ContainsFunc(n.streams, func(s stream) bool { return !s.Trails() }) {
		late.Worst = max(late.Worst, fitness.Behind)
	}
	n.work.lateness.Store(&late)
	n.work.saturated.Store(2*working > len(*g))
}
