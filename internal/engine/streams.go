package engine

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// routeFrom is the size from which one node reads each relay for the whole
// cluster. Below it that is no faster, so every node reads for itself.
const routeFrom = 4

// streamRequest asks the node that reads a relay for a part of it.
type streamRequest struct {
	Origin string
	firehose.Request
}

// routedStreams is how many relays have a reader.
func (n *Node) routedStreams() int {
	if n.cluster.Size() < routeFrom {
		return 0
	}
	return len(n.env.Sources)
}

// streamRole is this node's part in reading the relay whose origin sorts at place.
func (n *Node) streamRole(place int) firehose.Role {
	switch {
	case n.routedStreams() == 0:
		return firehose.Alone
	case n.frames.Mine(place):
		return firehose.Reader
	}
	return firehose.Follower
}

// openStreams spreads the relays over the nodes, in whatever order each was given them.
func (n *Node) openStreams() {
	var origins []string
	for _, src := range n.env.Sources {
		origins = append(origins, src.Origin)
	}
	slices.Sort(origins)
	rings := new(firehose.Rings)
	for i, src := range n.env.Sources {
		place := slices.Index(origins, src.Origin)
		router := firehose.StartRouter(n.ctx, firehose.RouterConfig{
			Config: firehose.Config{
				URL: src.Origin, UserAgent: n.env.Hosts.UserAgent(), Shards: n.Shards(), ShardOf: n.cluster.ShardOfBytes, Holds: n.cluster.Holds,
				RingBytes: int(memory.Share(firehose.DefaultRingBytes, 10)), Rings: rings, Sources: len(origins), Logger: n.cfg.Logger, Net: n.cfg.Net,
			},
			Role: func() firehose.Role { return n.streamRole(place) },
			Open: func(ctx context.Context, req firehose.Request) (io.ReadCloser, error) {
				return n.frames.Open(ctx, place, streamRequest{src.Origin, req})
			},
		})
		n.env.Sources[i].Router = router
		n.wg.Go(router.Wait)
	}
	n.wg.Go(func() { n.frames.Watch(n.ctx, n.routedStreams) })
	n.wg.Go(n.giveUpSlowStreams)
}

// giveUpSlowStreams lets another node read for the cluster if this one's way to
// a relay is too narrow. The relay itself may be what is slow, so it is not done
// often, nor when the other nodes have relays of their own to read.
func (n *Node) giveUpSlowStreams() {
	for syncx.Sleep(n.ctx, 100*time.Millisecond) {
		for _, src := range n.env.Sources {
			if st := src.Status(); st.Slow && st.Served > 0 && 2*n.routedStreams() <= n.cluster.Size() {
				n.cfg.Logger.Warn("the stream arrives slower than it is written, so another node will read it", "stream", st.URL)
				n.frames.Decline()
				syncx.Sleep(n.ctx, time.Minute)
			}
		}
	}
}

func (n *Node) serveFrames(ctx context.Context, req streamRequest, w io.Writer) error {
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
