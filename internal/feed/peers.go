package feed

import (
	"context"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// The tails of shards that this node has no replica of, or only a slow one, come in one stream from each leader. That only saves
// calls: a shard is asked by itself whenever no stream speaks for it, which is what finds its next leader.

// streamPatience is how long a stream may say nothing of a shard before the shard is asked.
const streamPatience = pollWait + pollWait/2

// Peers is what a [Node] in a cluster can do besides.
type Peers interface {
	TailSource(shard int) rpc.NodeID
	StreamTails(ctx context.Context, node rpc.NodeID, after map[int]uint64, wait time.Duration, take func(shard int, t changelog.Tail)) error
}

// tailStream is one peer's.
type tailStream struct {
	shards []int
	ctx    context.Context
	end    context.CancelFunc
}

// streamed says when a stream last spoke for a shard.
type streamed struct {
	by *tailStream
	at time.Time
}

// keepStreams gives each peer a stream of the shards that it leads now.
func (sh *shared) keepStreams(peers Peers) {
	streams := map[rpc.NodeID]*tailStream{}
	for syncx.Sleep(sh.ctx, pollWait) {
		led := sh.bySource(peers)
		for node, s := range streams {
			if s.ctx.Err() != nil || !slices.Equal(s.shards, led[node]) {
				s.end()
				delete(streams, node)
			}
		}
		for node, shards := range led {
			if streams[node] == nil {
				streams[node] = sh.openStream(peers, node, shards)
			}
		}
	}
}

func (sh *shared) bySource(peers Peers) map[rpc.NodeID][]int {
	led := map[rpc.NodeID][]int{}
	for shard := range sh.tails {
		if node := peers.TailSource(shard); node != 0 && sh.tails[shard].head() != 0 {
			led[node] = append(led[node], shard)
		}
	}
	return led
}

// probeStreams gets answers for a node that makes no calls, because streams speak for all its shards that have a leader.
func (sh *shared) probeStreams(peers Peers) {
	for sh.unanswered.Wait(sh.ctx) {
		for node, shards := range sh.bySource(peers) {
			sh.done.Go(func() {
				ctx, cancel := context.WithTimeout(sh.ctx, deafAfter)
				defer cancel()
				_ = peers.StreamTails(ctx, node, map[int]uint64{shards[0]: sh.tails[shards[0]].head()}, pollWait, func(int, changelog.Tail) {
					if ctx.Err() == nil {
						sh.answers.Add(1)
					}
					cancel()
				})
			})
		}
	}
}

func (sh *shared) openStream(peers Peers, node rpc.NodeID, shards []int) *tailStream {
	s, after := &tailStream{shards: shards}, map[int]uint64{}
	s.ctx, s.end = context.WithCancel(sh.ctx)
	for _, shard := range shards {
		after[shard] = sh.tails[shard].head()
	}
	sh.done.Go(func() {
		defer s.end()
		// An error that lasts is met again when the shard is asked.
		_ = peers.StreamTails(s.ctx, node, after, pollWait, func(shard int, more changelog.Tail) {
			sh.tails[shard].streamed.Store(&streamed{s, time.Now()})
			sh.take(shard, more)
		})
	})
	return s
}

// awaitUnstreamed returns once no stream speaks for the shard.
func (w *watchedTail) awaitUnstreamed() {
	for last := w.streamed.Load(); last != nil && time.Since(last.at) < streamPatience; last = w.streamed.Load() {
		if !syncx.Sleep(last.by.ctx, streamPatience-time.Since(last.at)) {
			return
		}
	}
}
