package engine

import (
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/fitness"
	"github.com/larkfeed/atmirror/internal/shard"
)

// A late shard that gets no further for stuckAfter waits for something else than this node's cores.
const stuckAfter = 3 * time.Second

// lateGauge has each shard's last progress.
type lateGauge map[*shard.Leader]progress

type progress struct {
	mark int64
	at   time.Time
}

// gaugeLateness finds what the controller and the streams go by. backlog is the wait in half of the shards.
func (n *Node) gaugeLateness(g *lateGauge, backlog time.Duration) {
	late := cluster.Lateness{Backlog: backlog, Late: map[int]time.Duration{}}
	before, working := *g, 0
	*g = lateGauge{}
	for _, found := range n.leaders.Range {
		l := found.(*shard.Leader)
		last, wait := before[l], l.OwnDelay()
		if mark := l.Progress(); mark != last.mark {
			last = progress{mark, time.Now()}
		}
		if (*g)[l] = last; time.Since(last.at) > stuckAfter {
			wait = 0
		} else if wait > cluster.LateAge {
			working++
		}
		if l.Backlogged() {
			wait = max(wait, fitness.Behind)
		}
		if late.Worst = max(late.Worst, wait); wait > cluster.LateAge {
			late.Late[l.ID()] = wait
		}
	}
	if len(n.streams) > 0 && !slices.ContainsFunc(n.streams, func(s stream) bool { return !s.Trails() }) {
		late.Worst = max(late.Worst, fitness.Behind)
	}
	n.work.lateness.Store(&late)
	n.work.saturated.Store(2*working > len(*g))
}
