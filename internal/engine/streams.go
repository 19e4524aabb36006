package engine

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// routeFrom is the size from which one node reads each relay for the whole
// cluster. Below it that is no faster, so every node reads for itself.
const routeFrom = 4

// stream is this node's way to one relay's events.
type stream struct {
	*firehose.Router
	Origin string
}

// streamRequest asks the node that reads a relay for a part of it.
type streamRequest struct {
	Origin string
	firehose.Request
}

// trialRequest asks a node how fast it can read a relay from a cursor.
type trialRequest struct {
	Origin string
	After  atp.Seq
}

// streamCalls share the reading of relays among the nodes.
type streamCalls struct {
	*cluster.Duties[streamRequest]
	handover *cluster.Handover[streamRequest, trialRequest, float64]
	lending  lendingCalls
	hosts    hostStreamCalls
}

func (n *Node) registerStreamCalls() streamCalls {
	duties := cluster.RegisterDuties(n.cluster, "frames", n.serveFrames)
	return streamCalls{duties, cluster.RegisterHandover(duties, "frames.try", n.tryStream), n.registerLending(), n.registerHostStreamCalls()}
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
		place, borrowed := slices.Index(origins, src.Origin), new(loan)
		router := firehose.StartRouter(n.ctx, firehose.RouterConfig{
			Config: firehose.Config{
				URL: src.Origin, UserAgent: n.hosts.UserAgent(), Shards: n.Shards(), ShardOf: n.cluster.ShardOfBytes, Holds: n.cluster.Holds,
				RingBytes: int(memory.Share(firehose.DefaultRingBytes, 10)), Rings: rings, Sources: len(origins), Logger: n.cfg.Logger, Net: n.cfg.Net,
				Saturated: n.work.saturated.Load,
			},
			Role: func() firehose.Role {
				if borrowed.lender() != 0 {
					return firehose.Follower
				}
				return n.streamRole(place)
			},
			Open: func(ctx context.Context, req firehose.Request) (io.ReadCloser, error) {
				if lender := borrowed.lender(); lender != 0 {
					return n.frames.lending.frames.OpenOn(ctx, lender, 0, streamRequest{src.Origin, req})
				}
				return n.frames.Open(ctx, place, streamRequest{src.Origin, req})
			},
		})
		n.streams = append(n.streams, stream{router, src.Origin})
		n.env.Sources[i].Subscribe = func(s int, after atp.Seq, mark firehose.Mark) shard.Tail { return router.Subscribe(s, after, mark) }
		n.env.Sources[i].Seek = router.Seek
		n.wg.Go(router.Wait)
		n.wg.Go(func() { n.offerWhileSlow(router, src.Origin, place) })
		n.wg.Go(func() { n.offerWhenSilent(router, src.Origin, place) })
		n.wg.Go(func() { n.borrowWhileCutOff(router, src.Origin, borrowed) })
	}
	n.wg.Go(func() { n.frames.Watch(n.ctx, n.routedStreams) })
	n.openHostStreams()
}

// offerAgainAfter spaces the trials, which are a load on a relay that may be slow itself.
const offerAgainAfter = 30 * time.Second

// lostAfter is how long a reader may be without its relay before others are tried.
const lostAfter = 2 * time.Second

// offerWhileSlow lets another node read for the cluster if this one has lost its way to a relay, or
// if that is too narrow and the other nodes have no relays of their own to read.
func (n *Node) offerWhileSlow(router *firehose.Router, origin string, place int) {
	for connectedAt := time.Now(); syncx.Sleep(n.ctx, 100*time.Millisecond); {
		st := router.Status()
		if st.Connected || n.streamRole(place) != firehose.Reader {
			connectedAt = time.Now()
		}
		if time.Since(connectedAt) > lostAfter || st.Slow && !n.work.behind() && st.Served > 0 && 2*n.routedStreams() <= n.cluster.Size() {
			if n.offerStream(router, origin, place) {
				n.cfg.Logger.Warn("the stream arrives slower than it is written, so a node that gets it faster will read it", "stream", st.URL)
			} else {
				n.cfg.Logger.Warn("the stream is falling behind, and no other node gets it faster", "stream", st.URL)
			}
			syncx.Sleep(n.ctx, offerAgainAfter)
			connectedAt = time.Now()
		}
	}
}

// offerWhenSilent has other nodes try a busy stream that has stopped, since only they can show that the relay is not merely quiet.
func (n *Node) offerWhenSilent(router *firehose.Router, origin string, place int) {
	const poll, busyFrames = silentAfter / 4, 5
	var frames int64
	for busyAt := (time.Time{}); syncx.Sleep(n.ctx, poll); {
		st := router.Status()
		if st.Frames >= frames+busyFrames {
			busyAt = time.Now()
		}
		if frames = st.Frames; !isSilent(st) || time.Since(busyAt) > 2*silentAfter || n.streamRole(place) != firehose.Reader {
			continue
		}
		busyAt = time.Time{}
		tries := 0
		taken := n.frames.handover.Offer(n.ctx, place, func(try func(trialRequest) (float64, error)) bool {
			if tries++; tries > 3 || router.Status().Seq != st.Seq {
				return false
			}
			rate, _ := try(trialRequest{origin, st.Seq}) // A node that fails has no rate.
			return rate > 0 && router.Status().Seq == st.Seq
		})
		if taken {
			n.cfg.Logger.Warn("the stream has stopped here but not on another node, which will read it", "stream", st.URL)
		}
	}
}

func (n *Node) offerStream(router *firehose.Router, origin string, place int) (taken bool) {
	return n.frames.handover.Offer(n.ctx, place, func(try func(trialRequest) (float64, error)) bool {
		return router.Outrun(n.ctx, func(after atp.Seq) float64 {
			rate, _ := try(trialRequest{origin, after}) // A node that fails has no rate.
			return rate
		})
	})
}

func (n *Node) tryStream(ctx context.Context, req trialRequest) (rate float64, err error) {
	router, err := n.routerOf(req.Origin)
	if err != nil {
		return 0, err
	}
	return router.Try(ctx, req.After), nil
}

func (n *Node) serveFrames(ctx context.Context, req streamRequest, w io.Writer) error {
	router, err := n.routerOf(req.Origin)
	if err != nil {
		return err
	}
	return router.Serve(ctx, req.Request, w)
}

func (n *Node) routerOf(origin string) (*firehose.Router, error) {
	if !n.isWired() {
		return nil, rpc.ErrRetry
	}
	for _, src := range n.streams {
		if src.Origin == origin {
			return src.Router, nil
		}
	}
	return nil, fmt.Errorf("%s was not given this relay", n.cluster.Name())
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
			for _, src := range n.streams {
				if seq := header.Cursors[src.Origin]; seq != 0 {
					src.Release(s, seq)
				}
			}
		}
	}
}
