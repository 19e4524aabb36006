package feed

import (
	"context"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Each save of acks is a replicated write, so a node gathers those of all its
// consumers, and saves them once a second in each shard. Losing one is harmless
// to a consumer that keeps its own cursor, and a repeat to any other.
const (
	ackEvery   = time.Second
	ackTimeout = 5 * time.Second
	// lastAckTimeout outlasts a failover. A stopping node waits for it, also when its peers are gone.
	lastAckTimeout = 2 * time.Second
)

// acks is what a subscription's consumer has acknowledged, and how much of that is saved.
type acks struct {
	mu           sync.Mutex
	acked, saved Cursor
}

// Ack notes that everything up to c is done with. No position moves back.
func (sub *Subscription) Ack(c Cursor) {
	a := &sub.acks
	a.mu.Lock()
	defer a.mu.Unlock()
	for shard, p := range c {
		if p.Cluster == 0 && p.After(a.acked[shard]) {
			a.acked[shard] = p
		}
	}
}

func (a *acks) unsaved(shard int) (changelog.Position, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.acked[shard], a.acked[shard] != a.saved[shard]
}

// saveAcks leaves a failure to the next turn.
func (sh *shared) saveAcks(shard int) {
	// Waking on the second lets all shards share one sync.
	for syncx.Sleep(sh.ctx, time.Until(time.Now().Truncate(ackEvery).Add(ackEvery))) {
		sh.mu.Lock()
		subs := make([]*Subscription, 0, len(sh.subs))
		for sub := range sh.subs {
			subs = append(subs, sub)
		}
		sh.mu.Unlock()
		sh.save(sh.ctx, ackTimeout, shard, subs...)
	}
}

func (sh *shared) save(ctx context.Context, timeout time.Duration, shard int, subs ...*Subscription) {
	positions := map[string]changelog.Position{}
	for _, sub := range subs {
		if p, due := sub.acks.unsaved(shard); due && p.After(positions[sub.name]) {
			positions[sub.name] = p
		}
	}
	if len(positions) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if sh.node.Ack(ctx, shard, positions) != nil {
		return
	}
	for _, sub := range subs {
		a := &sub.acks
		a.mu.Lock()
		if p, sent := positions[sub.name]; sent && !a.acked[shard].After(p) {
			a.saved[shard] = a.acked[shard]
		}
		a.mu.Unlock()
	}
}

// saveLastAcks saves what is left as a subscription ends.
func (sub *Subscription) saveLastAcks() {
	var saving sync.WaitGroup
	for _, l := range sub.lanes {
		if _, due := sub.acks.unsaved(l.shard); due {
			saving.Go(func() { sub.shared.save(context.Background(), lastAckTimeout, l.shard, sub) })
		}
	}
	saving.Wait()
}
