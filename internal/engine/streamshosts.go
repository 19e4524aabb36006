package engine

import (
	"context"
	"slices"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/files"
	"github.com/larkfeed/atmirror/internal/hoststream"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/version"
)

// hostStreamCalls carry what the relays bring of each host to all nodes, and hosts' own frames to their shards.
type hostStreamCalls struct {
	report  *rpc.NodeMethod[hoststream.Report, none]
	deliver *rpc.Method[[]hoststream.Frame, []hoststream.Use]
}

func (n *Node) registerHostStreamCalls() hostStreamCalls {
	return hostStreamCalls{
		report: rpc.RegisterNode(n.cluster.Calls(), "hoststream.report", func(_ context.Context, r hoststream.Report) (none, error) {
			if n.isWired() {
				n.hostStreams.Hear(r)
			}
			return none{}, nil
		}),
		deliver: askLeader(n, "hoststream.deliver", func(ctx context.Context, l *shard.Leader, frames []hoststream.Frame) ([]hoststream.Use, error) {
			return l.TakeFromHosts(ctx, frames)
		}),
	}
}

func (n *Node) isWired() bool {
	select {
	case <-n.wired:
		return true
	default:
		return false
	}
}

func (n *Node) openHostStreams() {
	n.hostStreams = hoststream.New(hoststream.Config{
		Hosts: n.hosts, Sightings: &n.env.Sightings, Shards: n.Shards(), ShardOf: n.cluster.ShardOf, Logger: n.cfg.Logger,
		Sockets: files.Streams, Bytes: memory.Share(256<<20, 16),
		Broadcast: func(ctx context.Context, r hoststream.Report) { n.frames.hosts.report.CallNodes(ctx, r) },
		Deliver: func(ctx context.Context, s int, frames []hoststream.Frame) ([]hoststream.Use, error) {
			uses, _, err := gather(ctx, n, n.frames.hosts.deliver, map[int][]hoststream.Frame{s: frames})
			return uses[s], err
		},
		RelaysDown: n.relaysAreDown,
		Stalled: func() bool {
			for _, l := range n.leaders.Range {
				if l.(*shard.Leader).SlowToTake() {
					return true
				}
			}
			return false
		},
		Behind: func() bool {
			return (n.work.behind() || n.work.lagging.Load()) && n.cluster.ActiveVersion() >= version.Seventh
		},
		Date: n.env.Wall.Agreed,
	})
	n.wg.Go(func() { n.hostStreams.Run(n.ctx) })
}

// readStreamsAsDeputy stands in for a shard's leader until ctx ends.
func (n *Node) readStreamsAsDeputy(ctx context.Context, shard int) {
	select {
	case <-ctx.Done():
	case <-n.wired:
		if !n.cfg.RelaysOnly {
			n.hostStreams.Deputize(ctx, shard)
		}
	}
}

// relaysAreDown reports whether none works. A source that is only a host makes up for no relay.
func (n *Node) relaysAreDown() bool {
	hasRelay := slices.ContainsFunc(n.env.Sources, func(s shard.Source) bool { return !s.IsHost })
	for i, s := range n.streams {
		if (!hasRelay || !n.env.Sources[i].IsHost) && s.Status().Works() {
			return false
		}
	}
	return true
}

// DroppedHosts returns the busiest of this node's hosts that the relays have dropped, and how many there are.
func (n *Node) DroppedHosts() (busiest []hoststream.Dropped, total int) {
	const most = 10
	if !n.isWired() {
		return nil, 0
	}
	return n.hostStreams.Dropped(most)
}
