package engine

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	tailsStream = "changes.tails"
	// A stream's messages are at least tailsEvery apart, so that busy shards share one. It has at most tailsAtOnce.
	tailsEvery  = 5 * time.Millisecond
	tailsAtOnce = 128
)

type tailsRequest struct {
	After map[int]uint64 // by shard
	Wait  time.Duration
}

type shardTail struct {
	_     struct{} `cbor:",toarray"`
	Shard int
	Tail  changelog.Tail
}

// TailSource returns the node that leads a shard, or 0 if that is unknown or this node's replica will do.
func (n *Node) TailSource(shard int) rpc.NodeID {
	if at := n.cluster.Locate(shard); at.Leader != n.cluster.Node() && (!at.Held || n.views.Spared(shard)) {
		return at.Leader
	}
	return 0
}

// StreamTails has another node call [Node.TailChanges] again and again for some shards, and gives take each answer, until something fails.
func (n *Node) StreamTails(ctx context.Context, node rpc.NodeID, after map[int]uint64, wait time.Duration, take func(shard int, t changelog.Tail)) error {
	conn, err := n.cluster.Calls().Open(ctx, node, peer.Calls, tailsStream, rpc.Encode(tailsRequest{after, wait}))
	if err != nil {
		return err
	}
	defer conn.Close()
	for {
		var tails []shardTail
		if err := rpc.Receive(conn, &tails); err != nil {
			return err
		}
		for _, t := range tails {
			if _, asked := after[t.Shard]; asked {
				take(t.Shard, t.Tail)
			}
		}
	}
}

func (n *Node) serveTails(ctx context.Context, _ rpc.NodeID, conn *peer.Stream) error {
	var req tailsRequest
	if err := rpc.Receive(conn, &req); err != nil {
		return err
	}
	g, ctx := errgroup.WithContext(ctx)
	ready := make(chan shardTail, tailsAtOnce-1)
	for shard, after := range req.After {
		g.Go(func() error {
			for wait := time.Duration(0); ; wait = req.Wait {
				tail, err := n.TailChanges(ctx, shard, after, wait)
				if err != nil {
					return err
				}
				select {
				case ready <- shardTail{Shard: shard, Tail: tail}:
					after = tail.Log.Head
				case <-ctx.Done():
					return ctx.Err()
				}
			}
		})
	}
	g.Go(func() error { return sendTails(ctx, conn, ready) })
	return g.Wait()
}

func sendTails(ctx context.Context, conn *peer.Stream, ready <-chan shardTail) error {
	for {
		select {
		case first := <-ready:
			tails := []shardTail{first}
			for range len(ready) {
				tails = append(tails, <-ready)
			}
			if err := conn.Send(rpc.Encode(tails)); err != nil {
				return err
			}
			syncx.Sleep(ctx, tailsEvery)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
