package engine

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// stalledAfter is how long a shard may stand still before its node is not ready.
	stalledAfter = 20 * time.Second
	stallPoll    = 500 * time.Millisecond
)

// stalls watches the shards for which this node has won the election. One stands still
// while no Leader runs it, and while the oldest event that it has in hand stays the same.
type stalls struct {
	mu      sync.Mutex
	waiting map[int]stall
}

type stall struct {
	event time.Time // the arrival of that event, or zero while no Leader runs
	since time.Time
}

func (n *Node) watchShards() {
	for syncx.Sleep(n.ctx, stallPoll) {
		events := map[int]time.Time{}
		replicas := n.cluster.Replicas()
		for s := range n.Shards() {
			if replicas.Leader(uint16(s)) != replicas.ID() {
				continue
			}
			found, _ := n.leaders.Load(s)
			if l, _ := found.(*shard.Leader); l == nil || l.Context().Err() != nil || l.Present() != nil {
				events[s] = time.Time{}
			} else if oldest := l.Oldest(); !oldest.IsZero() {
				events[s] = oldest
			}
		}
		n.stalls.note(events, time.Now())
	}
}

// note takes what each shard waits for. The others have nothing to do.
func (w *stalls) note(events map[int]time.Time, now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	before := w.waiting
	w.waiting = map[int]stall{}
	for s, event := range events {
		if old, ok := before[s]; ok && old.event.Equal(event) {
			w.waiting[s] = old
		} else {
			w.waiting[s] = stall{event, now}
		}
	}
}

// err names the shards that have stood still for too long. To clients they are as good as leaderless.
func (w *stalls) err(now time.Time) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	stalled := slices.DeleteFunc(slices.Sorted(maps.Keys(w.waiting)), func(s int) bool { return now.Sub(w.waiting[s].since) < stalledAfter })
	if len(stalled) == 0 {
		return nil
	}
	return fmt.Errorf("%d %w that works: on this node, %v have stood still for over %v", len(stalled), cluster.ErrLeaderless, stalled, stalledAfter)
}
