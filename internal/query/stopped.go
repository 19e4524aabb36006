package query

import (
	"context"
	"fmt"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/memory"
)

const (
	// A shard counts as stopped once clients have waited for it for stoppedAfter, and is then given only stoppedPatience to answer.
	stoppedAfter    = 10 * time.Second
	stoppedPatience = 500 * time.Millisecond
)

// gate keeps the reads of a shard without a majority from holding the memory and the sockets that the others' need.
type gate struct {
	led   func(shard int) bool
	reach func(ctx context.Context, shard int) error

	outages sync.Map // shard -> outage
}

// outage is a run of reads that have found a shard without a leader.
type outage struct{ first, last time.Time }

// await has a client's read wait for those of its shards that seem to have no leader. The program's own reads pass.
func (g *gate) await(ctx context.Context, shards iter.Seq[int]) error {
	if memory.ClaimOf(ctx) == nil {
		return nil
	}
	var doubted []int
	for s := range shards {
		if !g.led(s) {
			doubted = append(doubted, s)
		} else if _, was := g.outages.Load(s); was {
			g.outages.Delete(s)
		}
	}
	if len(doubted) == 0 {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, s := range doubted {
		group.Go(func() error { return g.awaitShard(ctx, s) })
	}
	return group.Wait()
}

func (g *gate) awaitShard(ctx context.Context, s int) error {
	now := time.Now()
	o := outage{now, now}
	if before, known := g.outages.Load(s); known && now.Sub(before.(outage).last) < stoppedAfter {
		o.first = before.(outage).first
	}
	if g.outages.Store(s, o); now.Sub(o.first) > stoppedAfter {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, stoppedPatience)
		defer cancel()
	}
	if err := g.reach(ctx, s); err != nil {
		return fmt.Errorf("shard %d has no leader that this node can reach: %w", s, err)
	}
	g.outages.Delete(s)
	return nil
}

// reserve charges the client for an answer of some shards, once it need not wait for them.
func (g *gate) reserve(ctx context.Context, bytes int64, shards iter.Seq[int]) error {
	if err := g.await(ctx, shards); err != nil {
		return err
	}
	return memory.ClaimOf(ctx).Take(ctx, bytes)
}

func oneShard(s int) iter.Seq[int] { return func(yield func(int) bool) { yield(s) } }

func (q *Service) allShards(yield func(int) bool) {
	for s := range q.cluster.Shards() {
		if !yield(s) {
			return
		}
	}
}
