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
	ordering
	excluding
	consumerCalls
	changeCalls
	appCalls
	collectionCalls
	statusReads
}

type none = struct{}

func (n *Node) register() {
	n.cluster.Calls().KeepErrors(changelog.ErrLapsed, changelog.ErrRestored, changelog.ErrOtherCluster, changelog.ErrUnknownConsumer,
		changelog.ErrConsumerDiffers, changelog.ErrTooManyConsumers, changelog.ErrSpecTooLarge)
	n.calls = calls{
		n.registerFeeding(), n.registerOrdering(), n.registerExcluding(), n.registerConsumerCalls(), n.registerChangeCalls(), n.registerAppCalls(), n.registerCollectionCalls(), n.registerStatusReads(),
	}
}

// onLeader registers a method that runs on a shard's leader. It may run more
// than once.
func onLeader[Req any](n *Node, name string, fn func(context.Context, *shard.Leader, Req) error) *rpc.Method[Req, none] {
	return rpc.Register(n.cluster.Calls(), name, rpc.Leader, func(ctx context.Context, s int, req Req) (none, error) {
		return none{}, n.withLeader(ctx, s, func(ctx context.Context, l *shard.Leader) error { return fn(ctx, l, req) })
	})
}

// withLeader runs fn on this node's leader of a shard. Its context ends with the
// lead, since nothing that a former leader waits for will ever change.
func (n *Node) withLeader(ctx context.Context, s int, fn func(context.Context, *shard.Leader) error) error {
	found, ok := n.leaders.Load(s)
	if !ok {
		return rpc.ErrRetry
	}
	l := found.(*shard.Leader)
	ctx, cancel := syncx.Within(ctx, l.Context())
	defer cancel()
	err := fn(ctx, l)
	if err != nil && (errors.Is(err, entry.ErrStopped) || l.Context().Err() != nil) {
		return rpc.ErrRetry
	}
	return err
}
