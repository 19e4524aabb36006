package engine

import (
	"context"
	"errors"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// calls are the methods that nodes call on each other's shards.
type calls struct {
	feeding
	directoryCalls
	ordering
	consumerCalls
	changeCalls
	appCalls
	headerCall
	statusReads
}

type none = struct{}

func (n *Node) register() {
	n.cluster.Calls().KeepErrors(changelog.ErrLapsed, changelog.ErrRestored, changelog.ErrOtherCluster, changelog.ErrUnknownConsumer,
		changelog.ErrConsumerDiffers, changelog.ErrTooManyConsumers, changelog.ErrSpecTooLarge)
	n.calls = calls{
		n.registerFeeding(), n.registerDirectoryCalls(), n.registerOrdering(),
		n.registerConsumerCalls(), n.registerChangeCalls(), n.registerAppCalls(), n.registerHeaderCall(), n.registerStatusReads(),
	}
}

// onLeader registers a method that runs on a shard's leader. It may run more
// than once.
func onLeader[Req any](n *Node, name string, fn func(context.Context, *shard.Leader, Req) error) *rpc.Method[Req, none] {
	return rpc.Register(n.cluster.Calls(), name, rpc.Leader, func(ctx context.Context, s int, req Req) (none, error) {
		return none{}, n.withLeader(ctx, s, func(ctx context.Context, l *shard.Leader) error { return fn(ctx, l, req) })
	})
}

// onOrder registers a method that another can undo. No try of it runs after a later
// order. Those wait until fn has returned, or has called placed to say that they cannot overtake it.
func onOrder[Req, Resp any](n *Node, name string, fn func(_ context.Context, _ *shard.Leader, _ Req, placed func()) (Resp, error)) *rpc.Method[Req, Resp] {
	line := func(s int) *rpc.Line {
		if l, ok := n.leaders.Load(s); ok {
			return n.lineOf(l.(*shard.Leader))
		}
		return nil
	}
	return rpc.RegisterOrder(n.cluster.Calls(), name, rpc.Leader, line, func(ctx context.Context, s int, t rpc.Ticket, req Req) (resp Resp, err error) {
		err = n.withLeader(ctx, s, func(ctx context.Context, l *shard.Leader) error {
			leave, err := n.lineOf(l).Enter(ctx, t)
			if err != nil {
				return err
			}
			defer leave()
			resp, err = fn(ctx, l, req, leave)
			return err
		})
		return resp, err
	})
}

func (n *Node) lineOf(l *shard.Leader) *rpc.Line {
	line, known := n.lines.LoadOrStore(l, new(rpc.Line))
	if !known {
		context.AfterFunc(l.Context(), func() { n.lines.Delete(l) })
	}
	return line.(*rpc.Line)
}

// withLeader runs fn on this node's leader of a shard, once a majority has shown that it still is: on a
// deposed leader's state fn might find nothing to do, and succeed. Its context ends with the
// lead, since nothing that a former leader waits for will ever change.
func (n *Node) withLeader(ctx context.Context, s int, fn func(context.Context, *shard.Leader) error) error {
	found, ok := n.leaders.Load(s)
	if !ok {
		return rpc.ErrRetry
	}
	l := found.(*shard.Leader)
	ctx, cancel := syncx.Within(ctx, l.Context())
	defer cancel()
	err := l.Confirm(ctx)
	if err == nil {
		err = fn(ctx, l)
	}
	if err != nil && (errors.Is(err, entry.ErrStopped) || l.Context().Err() != nil) {
		return rpc.ErrRetry
	}
	return err
}
