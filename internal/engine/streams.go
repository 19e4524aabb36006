package engine

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/memory"
)

// routeFrom is the size from which one node reads each relay for the whole
// cluster. Below it that is no faster, so every node reads for itself.
const routeFrom = 4

// streamRequest asks the node that reads the relays for a part of one.
type streamRequest struct {
	Origin string
	firehose.Request
}

// readerShard's leader reads the relays. Shard 0's has the directory to follow.
func (n *Node) readerShard() int { return n.Shards() - 1 }

func (n *Node) streamRole() firehose.Role {
	switch {
	case n.cluster.Size() < routeFrom:
		return firehose.Alone
	case n.cluster.Replicas().Lead(uint16(n.readerShard())) != nil:
		return firehose.Reader
	}
	return firehose.Follower
}

func (n *Node) openStreams() {
	for i, src := range n.env.Sources {
		router := firehose.StartRouter(n.ctx, firehose.RouterConfig{
			Config: firehose.Config{
				URL: src.Origin, Shards: n.Shards(), ShardOf: n.cluster.ShardOfBytes, Holds: n.cluster.Holds, Logger: n.cfg.Logger,
				RingBytes: int(memory.Share(firehose.DefaultRingBytes, 10)),
			},
			Role: n.streamRole,
			Open: func(ctx context.Context, req firehose.Request) (io.ReadCloser, error) {
				return n.frames.Open(ctx, n.readerShard(), streamRequest{src.Origin, req})
			},
		})
		n.env.Sources[i].Router = router
		n.wg.Go(router.Wait)
	}
}

func (n *Node) serveFrames(ctx context.Context, _ int, req streamRequest, w io.Writer) error {
	select {
	case <-n.wired:
	default:
		return cluster.ErrRetry
	}
	for _, src := range n.env.Sources {
		if src.Origin == req.Origin {
			return src.Serve(ctx, req.Request, w)
		}
	}
	return fmt.Errorf("%s was not given this relay", n.cluster.Name())
}

// releaseFrames frees the frames that no leader of a shard will need again.
func (n *Node) releaseFrames() {
	tick := time.NewTicker(250 * time.Millisecond)
	defer tick.Stop()
	for {
		select {
		case <-tick.C:
		case <-n.ctx.Done():
			return
		}
		for s := range n.Shards() {
			if !n.cluster.Holds(s) {
				continue
			}
			header, _ := n.local(s).Header() // The shard's leader reports a failure.
			for _, src := range n.env.Sources {
				if seq := header.Cursors[src.Origin]; seq != 0 {
					src.Release(s, seq)
				}
			}
		}
	}
}
