package shard

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// lookupRate is how many lookups a second the whole cluster may begin, whatever prompts them.
const lookupRate = 300

// lookupBudget is a node's part of lookupRate, which goes by how many shards it leads. So the
// parts add up with no call between nodes, and one busy shard can use what the node's others leave.
type lookupBudget struct {
	mu      sync.Mutex
	led     int
	limiter rate.Limiter

	routine  chan struct{} // lets one routine lookup at a time watch for room
	newcomer chan struct{} // lets one newcomer at a time wait among the urgent ones
	unsent   atomic.Int32  // lookups ahead of the export that have had their turn, and wait for the directory's permit
}

// share adds to the number of shards that the node leads.
func (b *lookupBudget) share(more, shards int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.led += more; b.routine == nil {
		b.routine, b.newcomer = make(chan struct{}, 1), make(chan struct{}, 1)
	}
	perSecond := float64(lookupRate*max(b.led, 1)) / float64(max(shards, 1))
	b.limiter.SetLimit(rate.Limit(perSecond))
	b.limiter.SetBurst(1 + int(perSecond/4))
}

// take waits for room. A routine lookup gets only what no urgent one is waiting for.
func (b *lookupBudget) take(ctx context.Context, urgent bool) error {
	if urgent {
		return b.limiter.Wait(ctx)
	}
	select {
	case b.routine <- struct{}{}:
		defer func() { <-b.routine }()
	case <-ctx.Done():
	}
	for ctx.Err() == nil && (int(b.unsent.Load()) >= b.limiter.Burst() || !b.limiter.Allow()) {
		syncx.Sleep(ctx, time.Duration(float64(time.Second)/float64(b.limiter.Limit())))
	}
	return ctx.Err()
}

// takeForNewcomer is take for a repo that was never loaded. However many wait, they put another repo's lookup off by one turn.
func (b *lookupBudget) takeForNewcomer(ctx context.Context, urgent bool) error {
	select {
	case b.newcomer <- struct{}{}:
		defer func() { <-b.newcomer }()
		return b.take(ctx, urgent)
	case <-ctx.Done():
		return ctx.Err()
	}
}
