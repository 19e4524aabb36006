package query

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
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

	// places is how many reads may be late whatever the reason.
	places int64

	late    atomic.Int64
	outages sync.Map // shard -> outage
	// unheard marks every read that passes.
	unheard unheard
}

// outage is a run of reads that have found a shard without a leader.
type outage struct{ first, last time.Time }

// await has a client's read wait for those of its shards that seem to have no leader. The program's own reads pass.
func (g *gate) await(ctx context.Context, shards iter.Seq[int]) error {
	if memory.ClaimOf(ctx) == nil {
		return nil
	}
	var mayBeStopped []int
	for s := range shards {
		if !g.led(s) {
			mayBeStopped = append(mayBeStopped, s)
		} else if _, was := g.outages.Load(s); was {
			g.outages.Delete(s)
		}
	}
	if len(mayBeStopped) == 0 {
		return nil
	}
	_, err := watched(ctx, g, slices.Values(mayBeStopped), func(ctx context.Context) (none, error) {
		return none{}, forEachShard(ctx, slices.Values(mayBeStopped), g.awaitShard)
	})
	return err
}

func forEachShard(ctx context.Context, shards iter.Seq[int], fn func(context.Context, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for s := range shards {
		group.Go(func() error { return fn(ctx, s) })
	}
	return group.Wait()
}

// watched makes a call for a client. A node learns only after some seconds that a shard has stopped, and each read that
// waits meanwhile keeps a socket. So once too many are late, the next goes on only if its shards answer a trial read.
func watched[T any](ctx context.Context, g *gate, shards iter.Seq[int], call func(context.Context) (T, error)) (_ T, err error) {
	if notes := notesOf(ctx); notes != nil {
		notes.note(g.unheard.gaps())
		defer func() {
			if err == nil {
				notes.note(g.unheard.gapsOfAnswer())
			}
		}()
	}
	if memory.ClaimOf(ctx) == nil {
		return call(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	verdict := make(chan error, 1)
	timer := time.AfterFunc(stoppedPatience, func() {
		err := g.watchLate(ctx, shards)
		cancel()
		verdict <- err
	})
	answer, err := call(ctx)
	if cancel(); !timer.Stop() {
		if why := <-verdict; why != nil && err != nil {
			err = why
		}
	}
	return answer, err
}

// watchLate returns why a late read must give up, or nil once it has ended.
func (g *gate) watchLate(ctx context.Context, shards iter.Seq[int]) error {
	if g.late.Add(1) <= g.places {
		defer g.late.Add(-1)
	} else {
		g.late.Add(-1)
		trial, cancel := context.WithTimeout(ctx, stoppedPatience)
		defer cancel()
		if err := forEachShard(trial, shards, g.try); err != nil && ctx.Err() == nil {
			return err
		}
	}
	<-ctx.Done()
	return nil
}

func (g *gate) try(ctx context.Context, s int) error {
	if err := g.reach(ctx, s); err != nil {
		return fmt.Errorf("shard %d has no leader that this node can reach: %w", s, err)
	}
	return nil
}

// readShard makes a client's call to one shard, with nothing reserved.
func readShard[Req, Resp any](ctx context.Context, g *gate, m *rpc.Method[Req, Resp], s int, req Req) (resp Resp, err error) {
	if err := g.await(ctx, oneShard(s)); err != nil {
		return resp, err
	}
	return watched(ctx, g, oneShard(s), func(ctx context.Context) (Resp, error) { return m.Call(ctx, s, req) })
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
	if err := g.try(ctx, s); err != nil {
		return err
	}
	g.outages.Delete(s)
	return nil
}

// reserve charges the client for an answer of some shards, once it need not wait for them. One may have
// stopped unnoticed, so the second half of the memory is only for shards that answer a trial read.
func (g *gate) reserve(ctx context.Context, bytes int64, shards iter.Seq[int]) error {
	claim := memory.ClaimOf(ctx)
	if err := g.await(ctx, shards); err != nil || claim.TakeIfAmple(bytes) {
		return err
	}
	if _, err := watched(ctx, g, shards, func(ctx context.Context) (none, error) { return none{}, forEachShard(ctx, shards, g.try) }); err != nil {
		return err
	}
	return claim.Take(ctx, bytes)
}

func oneShard(s int) iter.Seq[int] { return func(yield func(int) bool) { yield(s) } }

func (q *Service) allShards(yield func(int) bool) {
	for s := range q.cluster.Shards() {
		if !yield(s) {
			return
		}
	}
}
