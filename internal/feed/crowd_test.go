package feed

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/version"
)

// readAhead is Read for a reader that the tails cannot serve.
func readAhead(sub *Subscription) *Reader[[]changelog.Item] {
	r := Read(sub, passOn)
	for _, l := range r.feeds {
		if !l.away {
			r.sendAway(l)
		}
	}
	return r
}

// crowdedNode counts the pages that readers ask for. Its tails grow only when a reader joins them.
type crowdedNode struct {
	*memNode
	pages atomic.Int64
}

func (n *crowdedNode) ReadChanges(ctx context.Context, shard int, req changelog.Request) (changelog.Page, error) {
	if len(req.Filter.DIDs) == 0 {
		n.pages.Add(1)
	}
	return n.memNode.ReadChanges(ctx, shard, req)
}

func (n *crowdedNode) TailChanges(ctx context.Context, shard int, after uint64, wait time.Duration) (changelog.Tail, error) {
	if wait == pollWait {
		time.Sleep(watchTick)
		return changelog.Tail{}, ctx.Err()
	}
	return n.memNode.TailChanges(ctx, shard, after, wait)
}

func newsFrom(ctx context.Context, t *testing.T, s *Service, from Cursor) *Reader[[]changelog.Item] {
	sub, err := s.Open(ctx, Options{From: from, Spec: Spec{Detail: changelog.Full}})
	require.NoError(t, err)
	t.Cleanup(sub.Close)
	return Read(sub, passOn)
}

// followed returns a service whose tails have begun, and where they did.
func followed(t *testing.T, node *crowdedNode) (*Service, Cursor) {
	for _, shard := range node.shards {
		shard.Update(func(u changelog.Update, _ *changelog.Consumers) { u.Header.Format = version.Newest })
	}
	service, ends := NewService(node), make(Cursor, node.Shards())
	first := newsFrom(t.Context(), t, service, nil)
	for shard, l := range first.feeds {
		require.Eventually(t, func() bool { return l.join.Load() != joining }, testenv.Patience, time.Millisecond)
		header, err := node.shards[shard].View.Header()
		require.NoError(t, err)
		ends[shard].Log = header.Changes.Head
	}
	return service, ends
}

func awaitItems(t *testing.T, r *Reader[[]changelog.Item], n int) {
	for timeout := time.After(testenv.Patience); n > 0; {
		chunk, ok, err := r.Next(timeout)
		require.NoError(t, err)
		require.True(t, ok)
		n -= len(chunk.Value)
	}
}

func TestACrowdThatTheTailsCanServeAsksForNoPage(t *testing.T) {
	t.Parallel()
	node := &crowdedNode{memNode: newMemNode(t, 4)}
	dids := node.load(20, 1)
	service, ends := followed(t, node)
	node.commitAll(dids)
	var crowd []*Reader[[]changelog.Item]
	for range 100 {
		crowd = append(crowd, newsFrom(t.Context(), t, service, ends))
	}
	for _, r := range crowd {
		awaitItems(t, r, len(dids))
	}
	require.Zero(t, node.pages.Load())
}

func TestAReaderThatJoinsALateTailMeetsAHiding(t *testing.T) {
	t.Parallel()
	node := &crowdedNode{memNode: newMemNode(t, 1)}
	s := &stalled{t: t, node: node.memNode, gone: didOf(0), kept: didOf(1)}
	dids := node.load(2, 1)
	service, ends := followed(t, node)
	node.commitAll(dids)
	awaitItems(t, newsFrom(t.Context(), t, service, ends), len(dids))
	s.setStatus(actor.Blocked)

	chunk, _, err := newsFrom(t.Context(), t, service, ends).Next(nil)
	require.NoError(t, err)
	var shown []string
	for _, item := range chunk.Value {
		part, err := changelog.DecodePart(item.Data)
		require.NoError(t, err)
		require.NoError(t, part.EachOp(func(*atp.Op) { shown = append(shown, part.DID) }))
	}
	require.Equal(t, []string{s.kept}, shown)
}

func TestReadersThatCatchUpAreChargedBeforeTheyCall(t *testing.T) {
	t.Parallel()
	const readers, shards = 12, 16
	node := &crowdedNode{memNode: newMemNode(t, shards)}
	for shard := range shards {
		node.takeDown(shard)
	}
	service, pool, reading := NewService(node), memory.NewPool(1<<20), 0
	for range readers {
		sub, err := service.Open(memory.WithClaim(t.Context(), pool.Open()), Options{})
		require.NoError(t, err)
		t.Cleanup(sub.Close)
		reading += readAhead(sub).reading
	}
	require.LessOrEqual(t, int64(reading*awayBytes), pool.Stats().Held)
	require.LessOrEqual(t, pool.Stats().Held, pool.Stats().Size)
}

func TestAShardThatIsDownHoldsUpNoOtherWhenMemoryIsShort(t *testing.T) {
	t.Parallel()
	node := &crowdedNode{memNode: newMemNode(t, 2)}
	node.commitAll(node.load(20, 1))
	node.takeDown(0)
	pool := memory.NewPool(1 << 20)
	pool.Open().Add(1 << 19)
	sub, err := NewService(node).Open(memory.WithClaim(t.Context(), pool.Open()), Options{Spec: Spec{Detail: changelog.Full}})
	require.NoError(t, err)
	defer sub.Close()
	r := readAhead(sub)
	require.Equal(t, 1, r.reading)
	awaitItems(t, r, 1)
}

func TestANewLeadEmptiesATailOnlyAfterALoss(t *testing.T) {
	var w watchedTail
	require.NoError(t, w.extend(changelog.Tail{After: 10, Log: store.ChangeLog{Head: 20, Timeline: 1}}))
	require.NoError(t, w.extend(changelog.Tail{After: 20, Log: store.ChangeLog{Head: 30, Timeline: 2}}))
	require.Equal(t, []uint64{10, 20}, []uint64{w.now.Load().after, w.now.Load().forked})
	require.NoError(t, w.extend(changelog.Tail{After: 30, Log: store.ChangeLog{Head: 40, Timeline: 3, LostAt: 35}}))
	require.EqualValues(t, 30, w.now.Load().after)
}

// replayedNode never answers a read from before a position.
type replayedNode struct {
	*memNode
	before  uint64
	replays atomic.Int64
}

func (n *replayedNode) ReadChanges(ctx context.Context, shard int, req changelog.Request) (changelog.Page, error) {
	if req.From.Log < n.before {
		n.replays.Add(1)
		<-ctx.Done()
		return changelog.Page{}, ctx.Err()
	}
	return n.memNode.ReadChanges(ctx, shard, req)
}

func TestALiveReaderThatLeavesTheTailDoesNotWaitBehindAReplayingCrowd(t *testing.T) {
	t.Parallel()
	node := &replayedNode{memNode: newMemNode(t, 1)}
	dids := node.load(1, 1)
	commit := func() uint64 {
		node.commitAll(dids)
		header, err := node.shards[0].View.Header()
		require.NoError(t, err)
		return header.Changes.Head
	}
	old := commit()
	node.before = commit()
	service := NewService(node)
	live := newsFrom(t.Context(), t, service, Cursor{{Log: node.before}})
	node.commitAll(dids)
	awaitItems(t, live, 1)
	for live.feeds[0].away || !live.feeds[0].wasLive {
		_, _, err := live.Next(time.After(time.Millisecond))
		require.NoError(t, err)
	}
	for range newsCalls {
		sub, err := service.Open(t.Context(), Options{From: Cursor{{Log: old}}})
		require.NoError(t, err)
		t.Cleanup(sub.Close)
		readAhead(sub)
	}
	require.Eventually(t, func() bool { return node.replays.Load() == newsCalls }, testenv.Patience, time.Millisecond)

	node.commitAll(dids)
	live.sendAway(live.feeds[0]) // as for a commit that is too large for the tail
	awaitItems(t, live, 1)
}
