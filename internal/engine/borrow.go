package engine

import (
	"cmp"
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// In a small cluster every node reads the relays for itself. One that alone is cut off from a relay
// borrows its shards' frames from another node, as a follower does, until its own way works again.
// A node that is only slow to read, or that the relay has dropped for it, is not cut off.

const (
	// A stream that has not moved for silentAfter is in question. A new connection then gets as long to show that the relay is in reach.
	silentAfter = time.Second
	// retryOwnEvery spaces a borrower's trials of its own way.
	retryOwnEvery = 10 * time.Second
)

// lendingCalls find a lender, and stream from it.
type lendingCalls struct {
	offer  *rpc.NodeMethod[string, offer]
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

// offer names a node whose own connection to a relay works, and how far that has come.
type offer struct {
	Node cluster.NodeID
	Seq  atp.Seq
}

func (n *Node) offerToLend(_ context.Context, origin string) (offer, error) {
	router, err := n.routerOf(origin)
	if err != nil {
		return offer{}, err
	}
	if st := router.Status(); !st.Routed && st.Works() {
		return offer{n.cluster.Node(), st.Seq}, nil
	}
	return offer{}, nil
}

// bestOffer returns that of the other node which is furthest, if any.
func (n *Node) bestOffer(origin string) (best offer) {
	for _, result := range n.frames.lending.offer.CallNodes(n.ctx, origin) {
		if o := result.Resp; o.Node != 0 && o.Node != n.cluster.Node() && cmp.Or(cmp.Compare(o.Seq, best.Seq), cmp.Compare(o.Node, best.Node)) > 0 {
			best = o
		}
	}
	return best
}

// isSilent reports whether frames have stopped with no error, and not for a shard's sake.
func isSilent(st firehose.Status) bool {
	return st.Error == "" && st.Behind == 0 && !st.LastFrame.IsZero() && time.Since(st.LastFrame) >= silentAfter
}

// loan says from which node a relay's frames are borrowed, or is 0.
type loan struct{ from atomic.Uint64 }

func (l *loan) lender() cluster.NodeID { return cluster.NodeID(l.from.Load()) }

func (n *Node) borrowWhileCutOff(router *firehose.Router, origin string, l *loan) {
	var seq atp.Seq
	for movedAt := time.Now(); syncx.Sleep(n.ctx, silentAfter/4); {
		st := router.Status()
		waiting := st.Works() && (st.Behind > 0 || st.LastFrame.IsZero()) // for its shards, or for the first frame
		if st.Seq != seq || waiting || n.routedStreams() > 0 || n.cluster.Size() == 1 {
			seq, movedAt = st.Seq, time.Now()
		}
		if time.Since(movedAt) < silentAfter {
			continue
		}
		lender := n.bestOffer(origin)
		if lender.Seq <= seq || router.Status().Seq != seq {
			continue
		}
		if !router.Reaches(n.ctx, lender.Seq, silentAfter) && router.Status().Seq == seq && n.ctx.Err() == nil {
			n.cfg.Logger.Warn("this node cannot reach a relay that another can, so it gets the stream from that one", "stream", st.URL)
			l.from.Store(uint64(lender.Node))
			n.awaitLoansEnd(router)
			l.from.Store(0)
		}
		movedAt = time.Now()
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
			if router.Reaches(n.ctx, st.Seq, silentAfter) {
				return
			}
			triedAt = time.Now()
		}
	}
}
