package firehose

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func saturatedWhile(on *atomic.Bool) func(*Source) {
	on.Store(true)
	return func(s *Source) { s.cfg.Saturated, s.saturated = on.Load, true }
}

func subscribeAll(s *Source) (subs []*Subscription) {
	for shard := range testShards {
		subs = append(subs, s.Subscribe(shard, heldCursor, 0))
	}
	return subs
}

func TestASaturatedNodeWaitsForShardsThatSeldomRead(t *testing.T) {
	for _, ends := range []bool{false, true} {
		r := newRelay(t)
		r.size = 10_000
		var saturated atomic.Bool
		s := startSource(t, r, ringOf(200_000), saturatedWhile(&saturated))
		r.emit(testShards)
		awaitHead(t, s, r)
		subs := subscribeAll(s)
		r.emit(1000)
		await(t, s, "the ring fills", func(st Status) bool { return st.RingBytes > 150_000 })
		time.Sleep(5 * holdRounds * s.time.progress)
		require.Less(t, s.Status().Seq, r.head())
		if saturated.Store(!ends); ends {
			awaitHead(t, s, r)
		}
		readAll(t, r, subs...)
		require.Equal(t, ends, s.Status().Replays > 0)
	}
}

func TestASaturatedNodesReplayLeavesNoShardBehind(t *testing.T) {
	r := newRelay(t)
	r.size = 10_000
	r.emit(2000)
	var saturated atomic.Bool
	var subs []*Subscription
	s := startSource(t, r, ringOf(200_000), saturatedWhile(&saturated), func(s *Source) {
		s.time.progress = never // Or the end of the replay would place the ring.
		subs = subscribeAll(s)
	})
	others := make(chan struct{})
	go func() {
		defer close(others)
		readAll(t, r, subs[1:]...)
	}()
	time.Sleep(30 * s.time.slice)
	readAll(t, r, subs[0])
	<-others
	require.EqualValues(t, 1, s.Status().Replays)
}

func TestASaturatedNodeReplaysFromItsOldestShardAndTakesNoTurns(t *testing.T) {
	s := New(Config{Shards: testShards, ShardOf: testShardOf})
	s.saturated = true
	s.ring.place(100_000)
	s.Subscribe(0, 90_000, 0).turn = -1 // It has waited longest.
	s.Subscribe(1, 1000, 0)
	c := &catchUp{src: s, reconnects: newPacer(&s.time)}
	_, ok := c.begin()
	require.True(t, ok)
	require.EqualValues(t, 1000, c.head)
	c.heardAt, c.resuming = time.Now(), false
	require.NoError(t, c.tick(c.heardAt))
	s.Subscribe(2, 500, 0)
	require.ErrorIs(t, c.tick(c.heardAt), errAgain)
}
