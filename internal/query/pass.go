package query

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
)

// pass is a linearizable read's work on one node: one barrier, one turn, one moment, and then its shards one after another.
type pass struct {
	q      *Service
	ctx    context.Context
	shards []int
	errs   []error // a shard that has one is passed over
	order  []int   // the shards' places, as they are visited
	moment *layers.Moment
	began  time.Time // its wait for a turn
	turn   time.Time // since when it has had a turn, or zero
}

// effort says whether a read needs a turn.
type effort bool

const (
	// slight reads cost less than the request that asks for them, so there is nothing to gain by holding them back.
	slight effort = false
	costly effort = true
)

// pass runs read once the shards are up to date, and returns an error or nil for each.
func (q *Service) pass(ctx context.Context, shards []int, e effort, read func(*pass)) []error {
	if e == costly {
		ctx = q.cfg.Sched.For(ctx, sched.Read)
	}
	p := &pass{q: q, ctx: ctx, shards: shards, order: visitingOrder(q.passes.Add(1), len(shards)), errs: q.views.barrierAll(ctx, shards)}
	p.began = time.Now()
	defer p.endTurn()
	if slices.Contains(p.errs, nil) && (e == slight || p.awaitTurn(false, p.order)) {
		p.moment = q.cfg.Moments.Take()
		defer p.moment.Release()
		read(p)
	}
	return p.errs
}

// visitingOrder differs from one pass to the next. The first read of a shard loads its summaries and indexes its
// open layer. Passes in one order would all do that for the same shard at the same time, at the speed of one core.
func visitingOrder(pass uint64, shards int) []int {
	return rand.New(rand.NewPCG(pass, 0)).Perm(shards) //nolint:gosec // It need only differ.
}

// awaitTurn fails the shards that are left if it gets none.
func (p *pass) awaitTurn(begun bool, left []int) bool {
	var err error
	if p.turn, err = p.q.turns.take(p.ctx, begun); err != nil {
		for _, i := range left {
			p.errs[i] = cmp.Or(p.errs[i], err)
		}
	}
	return err == nil
}

// giveWay goes to the back of the queue if its turn has lasted and others wait. The pass must have no helpers.
// Without ample room in the clients' memory for what it holds meanwhile, it keeps the turn, and reports that it is in the way.
func (p *pass) giveWay(holds int64) (inTheWay bool, err error) {
	if p.turn.IsZero() || time.Since(p.turn) < turnLasts || !p.q.turns.wanted() {
		return false, nil
	}
	claim := memory.Clients.Open()
	defer claim.Close()
	if holds > 0 && !claim.TakeIfAmple(holds) {
		return true, nil
	}
	p.endTurn()
	p.turn, err = p.q.turns.take(p.ctx, true)
	return false, err
}

func (p *pass) endTurn() {
	if !p.turn.IsZero() {
		p.q.turns.give(p.turn)
		p.turn = time.Time{}
		sched.Done(p.ctx)
	}
}

// each shows fn every shard, by its place. If that takes long and cores are free, some are shown at the same time.
func (p *pass) each(fn func(i int, v store.View) error) {
	p.eachOf(p.order, func(_, i int, v store.View) error { return fn(i, v) })
}

// eachOf is each for some places, in their order. fn also gets the number of each.
func (p *pass) eachOf(places []int, fn func(n, i int, v store.View) error) {
	p.spread(places, func(n, i int) error {
		return p.q.scrub.At(p.moment, p.shards[i], func(v store.View) error { return fn(n, i, v) })
	})
}

// inTurns does the parts of a read that needs no barrier, as a pass does shards. It begins them in order.
func (q *Service) inTurns(ctx context.Context, parts int, fn func(ctx context.Context, part int) error) error {
	p := &pass{q: q, ctx: q.cfg.Sched.For(ctx, sched.Read), order: make([]int, parts), errs: make([]error, parts)}
	for i := range p.order {
		p.order[i] = i
	}
	defer p.endTurn()
	if parts > 0 && p.awaitTurn(false, p.order) {
		p.spread(p.order, func(_, i int) error { return fn(p.ctx, i) })
	}
	return cmp.Or(p.errs...)
}

func (p *pass) spread(places []int, fn func(n, i int) error) {
	var next atomic.Int64
	left := func() int { return len(places) - int(next.Load()) }
	visit := func() {
		n := int(next.Add(1)) - 1
		if n >= len(places) {
			return
		}
		if i := places[n]; p.errs[i] == nil {
			if p.errs[i] = sched.Step(p.ctx); p.errs[i] == nil {
				p.errs[i] = fn(n, i)
			}
		}
	}
	var helping sync.WaitGroup
	defer helping.Wait()
	turns, helpers := p.q.turns, 0
	for visit(); left() > 0; visit() {
		switch took := time.Since(p.turn); {
		case p.turn.IsZero() || took < helpAfter:
		case took > turnLasts && turns.wanted():
			helping.Wait()
			if p.endTurn(); !p.awaitTurn(true, places[len(places)-max(left(), 0):]) {
				return
			}
			helpers = 0
		case left() > len(places)/2 && turns.takeSpare(helpers):
			helpers++
			helping.Go(func() {
				defer turns.give(time.Now())
				for left() > 0 && !turns.wanted() {
					visit()
				}
			})
		}
	}
}
