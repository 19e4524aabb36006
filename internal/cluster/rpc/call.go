package rpc

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// Method is a call that runs on one of a shard's nodes. A local call passes its
// values as they are, so neither side may change them afterwards; a remote one
// sends their exported fields as CBOR.
//
// A call is repeated, through failovers and away from silent peers, until it is
// answered or its context ends. So handlers must be idempotent, and calls that undo each other need [RegisterOrder].
type Method[Req, Resp any] struct {
	c       *Endpoint
	name    string
	target  Target
	handler func(context.Context, int, Ticket, Req) (Resp, error)
	joint   Joint[Req, Resp]          // if set, in the place of handler
	tickets *Method[struct{}, Ticket] // nil unless it is an order
	brief   bool                      // its handler never waits
	running running
	usage   Usage
}

// batch is one node's share of a call.
type batch[Req any] struct {
	_       struct{} `cbor:",toarray"`
	Slots   []int
	Reqs    []Req    // one for each slot, or one for all
	Tickets []Ticket // of an order: one for each slot
}

func (b batch[Req]) req(i int) Req { return b.Reqs[min(i, len(b.Reqs)-1)] }

func (b batch[Req]) ticket(i int) Ticket {
	if i < len(b.Tickets) {
		return b.Tickets[i]
	}
	return 0
}

type batchAnswer[Resp any] struct {
	_        struct{} `cbor:",toarray"`
	Resps    []Resp
	Failures map[int]*failure // by position
}

// Register adds a method. Every node registers the same ones, before the node starts.
// A handler returns ErrRetry, or replica's ErrNotLeader or ErrNotReady, to have
// the call routed again. Other errors end it, and keep their text.
func Register[Req, Resp any](c *Endpoint, name string, target Target, handler func(ctx context.Context, shard int, req Req) (Resp, error)) *Method[Req, Resp] {
	return register(c, name, target, func(ctx context.Context, shard int, _ Ticket, req Req) (Resp, error) { return handler(ctx, shard, req) })
}

// RegisterBrief is [Register] for a handler that never waits. One goroutine runs it for all of a node's shards in a call.
func RegisterBrief[Req, Resp any](c *Endpoint, name string, target Target, handler func(ctx context.Context, shard int, req Req) (Resp, error)) *Method[Req, Resp] {
	m := Register(c, name, target, handler)
	m.brief = true
	return m
}

func register[Req, Resp any](c *Endpoint, name string, target Target, handler func(context.Context, int, Ticket, Req) (Resp, error)) *Method[Req, Resp] {
	m := &Method[Req, Resp]{c: c, name: name, target: target, handler: handler}
	c.usages.Store(name, &m.usage)
	handle(c, name, func(ctx context.Context, b batch[Req]) (answer batchAnswer[Resp], _ error) {
		if len(b.Slots) == 0 || len(b.Reqs) != 1 && len(b.Reqs) != len(b.Slots) {
			return answer, fmt.Errorf("%s: %d requests for %d shards", name, len(b.Reqs), len(b.Slots))
		}
		var errs []error
		answer.Resps, errs = m.serveBatch(ctx, b)
		answer.Failures = map[int]*failure{}
		for i, err := range errs {
			if err != nil {
				answer.Failures[i] = c.pack(err)
			}
		}
		return answer, nil
	})
	return m
}

// Call runs the method on one shard.
func (m *Method[Req, Resp]) Call(ctx context.Context, shard int, req Req) (resp Resp, err error) {
	f := fanOut[Req, Resp]{Method: m, all: batch[Req]{Slots: []int{shard}, Reqs: []Req{req}}}
	if err := f.run(ctx); err != nil {
		return resp, err
	}
	return f.resps[0], nil
}

// CallEach runs the method on some shards at once, each with its own request.
// The first error ends the others, and comes with the answers that had arrived.
func (m *Method[Req, Resp]) CallEach(ctx context.Context, reqs map[int]Req) (map[int]Resp, error) {
	return m.CallAvailable(ctx, reqs, 0)
}

// CallAvailable is CallEach, but gives up on a shard for which no node has taken the call in
// patience, unless that is 0. Such a shard has no answer, and causes no error. A handler may take longer.
func (m *Method[Req, Resp]) CallAvailable(ctx context.Context, reqs map[int]Req, patience time.Duration) (map[int]Resp, error) {
	b := batch[Req]{Slots: make([]int, 0, len(reqs)), Reqs: make([]Req, 0, len(reqs))}
	for shard, req := range reqs {
		b.Slots, b.Reqs = append(b.Slots, shard), append(b.Reqs, req)
	}
	f := fanOut[Req, Resp]{Method: m, all: b, patience: patience}
	err := f.run(ctx)
	out := make(map[int]Resp, len(reqs))
	for i, r := range f.routes {
		if r.tries > 0 && r.err == nil {
			out[r.slot] = f.resps[i]
		}
	}
	return out, err
}

// CallAll runs the method on every shard at once, sending req once to each
// node. The result is indexed by shard.
func (m *Method[Req, Resp]) CallAll(ctx context.Context, req Req) ([]Resp, error) {
	if err := m.c.cluster.Await(ctx); err != nil {
		return nil, err
	}
	shards := make([]int, m.c.cluster.Shards())
	for shard := range shards {
		shards[shard] = shard
	}
	return m.CallSome(ctx, shards, req)
}

// CallSome is CallAll for some shards. The result is in their order.
func (m *Method[Req, Resp]) CallSome(ctx context.Context, shards []int, req Req) ([]Resp, error) {
	f := fanOut[Req, Resp]{Method: m, all: batch[Req]{Slots: shards, Reqs: []Req{req}}}
	if err := f.run(ctx); err != nil {
		return nil, err
	}
	return f.resps, nil
}

// fanOut is one call in progress. Each position belongs to one goroutine at a time.
type fanOut[Req, Resp any] struct {
	*Method[Req, Resp]
	all      batch[Req]
	patience time.Duration // see CallAvailable
	routes   []route
	resps    []Resp
}

func (f *fanOut[Req, Resp]) run(ctx context.Context) error {
	if err := f.c.cluster.Await(ctx); err != nil {
		return err
	}
	n := len(f.all.Slots)
	defer f.usage.count(n, time.Now())
	f.routes, f.resps = make([]route, n), make([]Resp, n)
	positions, lot := make([]int, n), rand.Uint64()
	for i, slot := range f.all.Slots {
		if err := f.c.cluster.CheckSlot(slot, f.target); err != nil {
			return err
		}
		positions[i], f.routes[i] = i, route{slot: slot, lot: lot}
	}
	if f.joint != nil && n > 1 {
		f.c.cover(f.routes)
	}
	return f.spread(ctx, positions)
}

// spread sends each node its share. A share that must be repeated is spread
// again without waiting for the others.
func (f *fanOut[Req, Resp]) spread(ctx context.Context, positions []int) error {
	for len(positions) > 0 {
		shares := map[NodeID][]int{}
		for _, i := range positions {
			node := f.routes[i].next(f.c, f.target)
			shares[node] = append(shares[node], i)
		}
		if len(shares) > 1 {
			g, ctx := errgroup.WithContext(ctx)
			for _, share := range shares {
				g.Go(func() error {
					again, err := f.send(ctx, share)
					if err != nil {
						return err
					}
					return f.spread(ctx, again)
				})
			}
			return g.Wait()
		}
		var err error
		if positions, err = f.send(ctx, positions); err != nil {
			return err
		}
	}
	return nil
}

// send tries one node, and returns the positions to try again after its backoff.
func (f *fanOut[Req, Resp]) send(ctx context.Context, share []int) (again []int, err error) {
	b := f.all
	if len(share) < len(b.Slots) {
		b = batch[Req]{Slots: make([]int, len(share)), Reqs: make([]Req, min(len(share), len(f.all.Reqs)))}
		for j, i := range share {
			b.Slots[j] = f.all.Slots[i]
		}
		for j := range b.Reqs {
			b.Reqs[j] = f.all.req(share[j])
		}
	}
	f.usage.Messages.Add(1)
	resps, errs := f.try(ctx, f.routes[share[0]].node, b)
	for j, i := range share {
		switch r := &f.routes[i]; {
		case !r.retry(f.c, f.target, errs[j]):
			if errs[j] == nil {
				f.resps[i] = resps[j]
			}
			err = cmp.Or(err, errs[j])
		case f.patience == 0 || time.Since(r.refusedAt) < f.patience:
			again = append(again, i)
		}
	}
	if len(again) > 0 && err == nil {
		err = f.routes[again[0]].wait(ctx, f.c, f.name)
	}
	return again, err
}

// ask gets one node's answers: an error or a response for each slot.
func (m *Method[Req, Resp]) ask(ctx context.Context, node NodeID, b batch[Req]) ([]Resp, []error) {
	c := m.c
	var answer batchAnswer[Resp]
	var err error
	switch {
	case node != c.cluster.Node():
		err = c.invoke(ctx, node, m.name, b, &answer)
		if err == nil && len(answer.Resps) != len(b.Slots) {
			err = fmt.Errorf("%s: %d answers for %d shards", m.name, len(answer.Resps), len(b.Slots))
		}
	case c.busy.Enter():
		defer c.busy.Leave()
		ctx, cancel := syncx.Within(ctx, c.ctx)
		defer cancel()
		return m.runBatch(ctx, b)
	default:
		err = context.Cause(c.ctx)
	}
	errs := make([]error, len(b.Slots))
	for i := range errs {
		if errs[i] = err; err == nil {
			errs[i] = c.unpack(answer.Failures[i])
		}
	}
	return answer.Resps, errs
}

// runBatch runs the handlers together, so that their Confirm calls share one round.
func (m *Method[Req, Resp]) runBatch(ctx context.Context, b batch[Req]) ([]Resp, []error) {
	if m.joint != nil {
		return m.runJointly(ctx, b)
	}
	resps, errs := make([]Resp, len(b.Slots)), make([]error, len(b.Slots))
	run := func(i int) {
		defer m.running.leave(b.Slots[i])
		errs[i] = m.c.runHere(ctx, b.Slots[i], m.target, func() (err error) {
			resps[i], err = m.handler(ctx, b.Slots[i], b.ticket(i), b.req(i))
			return err
		})
	}
	var wg sync.WaitGroup
	var runner syncx.Runner
	shards := m.c.cluster.Shards()
	for i, slot := range b.Slots {
		switch {
		case !m.running.enter(slot, shards):
			errs[i] = &failure{Text: tooManyRunning, Retry: true, Leader: m.c.cluster.Leader(slot)}
		case m.brief || i == len(b.Slots)-1:
			run(i)
		default:
			wg.Add(1)
			runner.Go(func() {
				defer wg.Done()
				run(i)
			})
		}
	}
	wg.Wait()
	return resps, errs
}

// CallWithin asks each shard by itself, so that one which waits holds up no other's answer. Those that have none in time are left out.
func (m *Method[Req, Resp]) CallWithin(ctx context.Context, req Req, limit time.Duration) map[int]Resp {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	answers := map[int]Resp{}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for shard := range m.c.cluster.Shards() {
		wg.Go(func() {
			if resp, err := m.Call(ctx, shard, req); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[shard] = resp
			}
		})
	}
	wg.Wait()
	return answers
}
