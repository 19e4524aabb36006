package engine

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// In a small cluster every node reads the relays for itself. One that alone is cut off from a relay
// borrows its shards' frames from another node, as a follower does, until its own way works again.

const (
	// borrowAfter is for how long another node must have had the relay while this one has not. It
	// is longer than the stream's backoff, so that the end of a relay's outage starts no borrowing.
	borrowAfter = 5 * time.Second
	// retryOwnEvery spaces a borrower's trials of its own way.
	retryOwnEvery = 10 * time.Second
)

// lendingCalls find a lender, and stream from it.
type lendingCalls struct {
	offer  *rpc.NodeMethod[string, cluster.NodeID]
	frames *rpc.Stream[streamRequest]
}

func (n *Node) registerLending() lendingCalls {
	return lendingCalls{
		offer: rpc.RegisterNode(n.cluster.Calls(), "frames.offer", n.offerToLend),
		frames: rpc.RegisterStream(n.cluster.Calls(), "frames.lend", rpc.NamedNode, func(ctx context.Context, _ int, req streamRequest, w io.Writer) error {
			return n.serveFrames(ctx, req, w)
		}),
	}
}

// offerToLend names this node if its own connection to a relay works.
func (n *Node) offerToLend(_ context.Context, origin string) (cluster.NodeID, error) {
	router, err := n.routerOf(origin)
	if err != nil {
		return 0, err
	}
	if st := router.Status(); st.Routed || !st.Works() {
		return 0, nil
	}
	return n.cluster.Node(), nil
}

// loan says from which node a relay's frames are borrowed, or is 0.
type loan struct{ from atomic.Uint64 }

func (l *loan) lender() cluster.NodeID { return cluster.NodeID(l.from.Load()) }

func (n *Node) borrowWhileCutOff(router *firehose.Router, origin string, l *loan) {
	for evenAt := time.Now(); syncx.Sleep(n.ctx, time.Second); {
		var lender cluster.NodeID
		if n.routedStreams() == 0 && n.cluster.Size() > 1 && !router.Status().Works() {
			for _, offer := range n.frames.lending.offer.CallNodes(n.ctx, origin) {
				lender = max(lender, offer.Resp)
			}
		}
		if lender == 0 || lender == n.cluster.Node() {
			evenAt = time.Now()
		} else if time.Since(evenAt) >= borrowAfter {
			n.cfg.Logger.Warn("this node cannot reach a relay that another can, so it gets the stream from that one", "stream", router.Status().URL)
			l.from.Store(uint64(lender))
			n.awaitLoansEnd(router)
			l.from.Store(0)
			evenAt = time.Now()
		}
	}
}

// awaitLoansEnd returns once this node gets frames from the relay, or has had to read it again because the lender has failed.
func (n *Node) awaitLoansEnd(router *firehose.Router) {
	for triedAt := time.Now(); syncx.Sleep(n.ctx, time.Second); {
		st := router.Status()
		if !st.Routed || n.routedStreams() > 0 {
			return
		}
		if time.Since(triedAt) >= retryOwnEvery {
			if router.Try(n.ctx, st.Seq) > 0 {
				return
			}
			triedAt = time.Now()
		}
	}
}
