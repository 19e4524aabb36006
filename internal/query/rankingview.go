package query

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"sync"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
)

// A ranking reads each shard many times, and a commit between two of those reads would be seen by half. So one replica
// of each shard holds a moment for it, as long as a stream stays open. A commit lies in one shard, so they need not agree.

var errViewGone = errors.New("the replica that a ranking was reading has gone")

// heldViews are those that this node holds, for any node's rankings.
type heldViews struct {
	q      *Service
	hold   *rpc.Stream[uint64]
	shares *rpc.NodeMethod[heldRequest[layers.ShareRange], sharePage]
	sums   *rpc.NodeMethod[heldRequest[sumsRequest], shareSums]
	byID   sync.Map // uint64 -> heldView
}

// heldView runs reads on the goroutine that holds the moment, so that none outlasts it.
type heldView struct {
	shard int
	reads chan func(*layers.Moment)
	gone  <-chan struct{}
}

type heldRequest[T any] struct {
	View uint64
	App  AppRef
	Arg  T
}

func (q *Service) registerHeldViews() *heldViews {
	h, calls := &heldViews{q: q}, q.cluster.Calls()
	calls.KeepErrors(errViewGone)
	h.hold = rpc.RegisterStream(calls, "app.hold", rpc.AnyReplica, h.serveHold)
	h.shares = rpc.RegisterNode(calls, "app.heldshares", onHeld(h, readShares))
	h.sums = rpc.RegisterNode(calls, "app.heldsums", onHeld(h, readShareSums))
	return h
}

// serveHold answers with the node's ID.
func (h *heldViews) serveHold(ctx context.Context, s int, id uint64, w io.Writer) error {
	if err := h.q.views.barrier(ctx, s); err != nil {
		return err
	}
	moment := h.q.cfg.Moments.Take()
	defer moment.Release()
	if err := h.q.scrub.At(moment, s, func(store.View) error { return nil }); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	view := heldView{s, make(chan func(*layers.Moment)), ctx.Done()}
	h.byID.Store(id, view)
	defer h.byID.CompareAndDelete(id, view)
	if err := binary.Write(w, binary.BigEndian, h.q.cluster.Node()); err != nil {
		return err
	}
	for {
		select {
		case read := <-view.reads:
			read(moment)
		case <-ctx.Done():
			return nil
		}
	}
}

func onHeld[T, Resp any](h *heldViews, read func(store.View, store.App, T, *room) (Resp, error)) func(context.Context, heldRequest[T]) (Resp, error) {
	return func(ctx context.Context, r heldRequest[T]) (resp Resp, _ error) {
		found, ok := h.byID.Load(r.View)
		if !ok {
			return resp, errViewGone
		}
		turn, err := h.q.turns.take(ctx, false)
		if err != nil {
			return resp, err
		}
		defer h.q.turns.give(turn)
		view, done := found.(heldView), make(chan error, 1)
		inView := func(v store.View) error {
			a, err := h.q.completeApp(v, r.App)
			if err == nil {
				resp, err = read(v, a, r.Arg, &room{ctx: ctx, size: anyRoom})
			}
			return err
		}
		select {
		case view.reads <- func(m *layers.Moment) { done <- h.q.scrub.At(m, view.shard, inView) }:
			if err = <-done; errors.Is(err, rpc.ErrRetry) {
				err = errViewGone
			}
			return resp, err
		case <-view.gone:
			return resp, errViewGone
		}
	}
}

// rankingView is a ranking's hold on one shard.
type rankingView struct {
	shard int
	id    uint64
	node  rpc.NodeID
}

// open holds a shard until ctx ends.
func (h *heldViews) open(ctx context.Context, s int) (view rankingView, err error) {
	view = rankingView{shard: s, id: rand.Uint64()} //nolint:gosec // It need only differ.
	stream, err := h.hold.Open(ctx, s, view.id)
	if err != nil {
		return view, err
	}
	context.AfterFunc(ctx, func() { stream.Close() })
	err = binary.Read(stream, binary.BigEndian, &view.node)
	return view, err
}

func readView[T, Resp any](ctx context.Context, view rankingView, held *rpc.NodeMethod[heldRequest[T], Resp], r appRequest[T]) (Resp, error) {
	result := held.CallEach(ctx, []rpc.NodeID{view.node}, func(rpc.NodeID) heldRequest[T] { return heldRequest[T]{view.id, r.App, r.Arg} })[0]
	return result.Resp, result.Err
}
