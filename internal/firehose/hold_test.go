package firehose

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
)

const heldCursor atp.Seq = 2

// startHeld returns a source that is waiting for all its shards, with most of the stream unread.
func startHeld(t *testing.T, r *relay, adjust func(*timing)) (*Source, []*Subscription) {
	s := startSource(t, r, ringOf(200_000), func(s *Source) { s.time.progress = never; adjust(&s.time) })
	r.emit(testShards)
	awaitHead(t, s, r)
	var subs []*Subscription
	for shard := range testShards {
		subs = append(subs, s.Subscribe(shard, heldCursor, 0))
	}
	r.emit(1000)
	await(t, s, "the live connection waits", func(Status) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.hold.on(time.Now())
	})
	require.Less(t, s.Status().Seq, r.head())
	require.Equal(t, testShards, s.Status().Behind)
	return s, subs
}

// readAll reads the subscriptions side by side, and wants every frame after the cursor once, with no loss.
func readAll(t *testing.T, r *relay, subs ...*Subscription) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var wg sync.WaitGroup
	defer wg.Wait()
	for _, sub := range subs {
		wg.Go(func() {
			want, got := r.seqs(sub.shard, heldCursor), []atp.Seq{}
			for len(got) < len(want) {
				b, err := sub.Next(ctx)
				if !assert.NoError(t, err) || !assert.False(t, b.Lost) {
					return
				}
				for _, f := range b.Frames {
					got = append(got, f.Seq)
				}
			}
			assert.Equal(t, want, got)
		})
	}
}

func TestShardsThatFallBehindTogetherNeedNoSecondConnection(t *testing.T) {
	r := newRelay(t)
	r.size = 10_000
	s, subs := startHeld(t, r, func(d *timing) { d.slice = never })
	r.do(r.disconnect) // As a relay does to a slow reader.
	readAll(t, r, subs...)
	require.Zero(t, s.Status().Replays)
}

func TestTheRingWaitsForAReplay(t *testing.T) {
	r := newRelay(t)
	r.size = 10_000
	r.emit(2000) // More than the queues hold.
	s, subs := startHeld(t, r, func(d *timing) { d.slice = never })
	readAll(t, r, subs...)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, sub := range subs {
		require.Equal(t, onRing, sub.mode)
	}
}

func TestAHoldLeavesASlowMinorityBehind(t *testing.T) {
	r := newRelay(t)
	r.size = 10_000
	_, subs := startHeld(t, r, func(*timing) {})
	readAll(t, r, subs[1:]...)
	readAll(t, r, subs[0])
}

func TestALossEndsAHold(t *testing.T) {
	r := newRelay(t)
	r.size = 10_000
	s, _ := startHeld(t, r, func(d *timing) { d.slice = never })
	s.mu.Lock()
	s.noteLossLocked("planted")
	s.mu.Unlock()
	awaitHead(t, s, r)
}

func TestShardsWithNearbyCursorsShareAReplay(t *testing.T) {
	s := New(Config{Shards: testShards, ShardOf: testShardOf})
	s.ring.place(100_000)
	c := &catchUp{src: s, reconnects: newPacer(&s.time)}
	// turn begins a connection, and reports whether it is cut short for a shard that waits.
	turn := func() (from atp.Seq, cut bool) {
		_, ok := c.begin()
		require.True(t, ok)
		c.heardAt, c.resuming = time.Now(), false
		return c.head, c.tick(c.heardAt) != nil
	}
	s.Subscribe(0, 90_000, 0).turn = -1 // It has waited longest.
	s.Subscribe(1, 88_000, 0)
	s.Subscribe(2, 89_000, 0)
	from, cut := turn()
	require.EqualValues(t, 88_000, from)
	require.False(t, cut, "the others are on its way")

	s.Subscribe(3, 1000, 0)
	from, _ = turn()
	require.EqualValues(t, 88_000, from, "they are not sent back for one that is far behind")
	for _, sub := range s.subs[:3] {
		sub.turn = c.turn
	}
	from, cut = turn()
	require.EqualValues(t, 1000, from)
	require.True(t, cut, "nor do they wait for it")
}
