package engine

import (
	"context"
	"errors"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// calls are the methods that nodes call on each other's shards.
type calls struct {
	feeding
	ordering
	mirrorReads
	appReads
	consumerCalls
	changeCalls
	appCalls
	statusReads
	troubleReads
}

type none = struct{}

func (n *Node) register() {
	n.cluster.KeepErrors(ErrUnknownRepo, ErrInactive, ErrNotLoaded, ErrPartial, ErrLoading, memory.ErrBusy, memory.ErrTooLarge,
		ErrLogGone, changelog.ErrLapsed, changelog.ErrRestored, changelog.ErrOtherCluster, changelog.ErrUnknownConsumer,
		changelog.ErrConsumerDiffers, changelog.ErrTooManyConsumers, changelog.ErrSpecTooLarge, store.ErrCorrupt)
	n.registerDoctor()
	n.calls = calls{
		n.registerFeeding(), n.registerOrdering(), n.registerMirrorReads(),
		n.registerAppReads(), n.registerConsumerCalls(), n.registerChangeCalls(), n.registerAppCalls(), n.registerStatusReads(), n.registerTroubleReads(),
	}
}

// onLeader registers a method that runs on a shard's leader. It may run more
// than once.
func onLeader[Req any](n *Node, name string, fn func(context.Context, *shard.Leader, Req) error) *cluster.Method[Req, none] {
	return cluster.Register(n.cluster, name, cluster.Leader, func(ctx context.Context, s int, req Req) (none, error) {
		return none{}, n.withLeader(ctx, s, func(ctx context.Context, l *shard.Leader) error { return fn(ctx, l, req) })
	})
}

// withLeader runs fn on this node's leader of a shard. Its context ends with the
// lead, since nothing that a former leader waits for will ever change.
func (n *Node) withLeader(ctx context.Context, s int, fn func(context.Context, *shard.Leader) error) error {
	found, ok := n.leaders.Load(s)
	if !ok {
		return cluster.ErrRetry
	}
	l := found.(*shard.Leader)
	ctx, cancel := syncx.Within(ctx, l.Context())
	defer cancel()
	err := fn(ctx, l)
	if err != nil && (errors.Is(err, shard.ErrStopped) || l.Context().Err() != nil) {
		return cluster.ErrRetry
	}
	return err
}

// onReplica registers a linearizable read, which any replica can answer.
func onReplica[Req, Resp any](n *Node, name string, fn func(store.View, Req) (Resp, error)) *cluster.Method[Req, Resp] {
	return cluster.Register(n.cluster, name, cluster.AnyReplica, func(ctx context.Context, s int, req Req) (resp Resp, err error) {
		err = n.current(ctx, s, func(v store.View) (err error) {
			resp, err = fn(v, req)
			return err
		})
		return resp, err
	})
}

// confirmed shows fn all that was committed to a shard before the call.
func (n *Node) confirmed(ctx context.Context, s int, fn func(store.View) error) error {
	if err := n.cluster.Replicas().Confirm(ctx, uint16(s)); err != nil {
		return err
	}
	return n.committed(s, fn)
}

// committed shows fn one committed state of a shard, perhaps not the latest.
func (n *Node) committed(s int, fn func(store.View) error) error {
	snapshot, err := n.cluster.Replicas().View(uint16(s))
	if err != nil {
		return err
	}
	defer snapshot.Close()
	return n.readFailed(s, fn(store.View{Shard: store.Shard(s), Reader: snapshot}))
}

// byShard sorts items into their repos' shards.
func byShard[T any](n *Node, items []T, did func(T) string) map[int][]T {
	sorted := map[int][]T{}
	for _, item := range items {
		s := n.cluster.ShardOf(did(item))
		sorted[s] = append(sorted[s], item)
	}
	return sorted
}

// gather asks each item's shard, with one request a node, and returns the
// answers in the items' order. wrap makes a shard's request of its items.
func gather[T, Req, A any](ctx context.Context, n *Node, callEach func(context.Context, map[int]Req) (map[int][]A, error), items []T, did func(T) string, wrap func([]T) Req) ([]A, error) {
	reqs := map[int]Req{}
	for s, part := range byShard(n, items, did) {
		reqs[s] = wrap(part)
	}
	resps, err := callEach(ctx, reqs)
	if err != nil {
		return nil, err
	}
	answers := make([]A, len(items))
	for i, item := range items {
		s := n.cluster.ShardOf(did(item))
		answers[i], resps[s] = resps[s][0], resps[s][1:]
	}
	return answers, nil
}

// mapErr applies fn to each item, and stops at its first error.
func mapErr[T, A any](items []T, fn func(T) (A, error)) (answers []A, err error) {
	answers = make([]A, len(items))
	for i, item := range items {
		if answers[i], err = fn(item); err != nil {
			return nil, err
		}
	}
	return answers, nil
}

func same[T any](v T) T { return v }
