package firehose

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
)

func ringOf(bytes int) func(*Source) { return func(s *Source) { s.ring.maxBytes = bytes } }

func TestNewLeaderReadsOnFromTheRing(t *testing.T) {
	r := newRelay(t)
	s := startSource(t, r)
	r.emit(100)
	awaitHead(t, s, r)
	full := s.Status().RingBytes
	s.Release(1, 40)
	require.Less(t, s.Status().RingBytes, full)

	l := lead(t, s, 1, 40)
	l.requireExact(r, 40)
	require.False(t, l.sub.Behind())
	require.Zero(t, s.Status().Replays)
	require.EqualValues(t, 1, s.Status().Connects)

	lead(t, s, 1, 20).requireExact(r, 20)
	require.Positive(t, s.Status().Replays, "released frames must come from the relay")
	_, err := l.sub.Next(t.Context())
	require.ErrorIs(t, err, ErrClosed)
}

func TestFramesOfOtherShardsAreNotKept(t *testing.T) {
	r := newRelay(t)
	s := startSource(t, r, func(s *Source) { s.cfg.Holds = func(int) bool { return false } })
	r.emit(100)
	awaitHead(t, s, r)
	require.Zero(t, s.Status().RingBytes)
	lead(t, s, 2, 10).requireExact(r, 10)
}

func TestReleaseDoesNotPassTheReader(t *testing.T) {
	r := newRelay(t)
	s := startSource(t, r)
	l := lead(t, s, 0, 0)
	r.emit(100)
	awaitHead(t, s, r)
	s.Release(0, 1<<40)
	l.requireExact(r, 0)
	require.Zero(t, s.Status().Replays)
}

func TestLiveReaderDoesNotWaitForALeader(t *testing.T) {
	r := newRelay(t)
	r.size = 1000
	s := startSource(t, r, ringOf(50_000))
	l := lead(t, s, 3, 0)
	r.emit(20_000)
	awaitHead(t, s, r)
	require.LessOrEqual(t, s.Status().RingBytes, 50_000)
	require.True(t, l.sub.Behind())
	l.requireExact(r, 0)
	require.EqualValues(t, 1, s.Status().Connects)
}

func TestStalledShardDoesNotStarveTheOthers(t *testing.T) {
	r := newRelay(t)
	r.size = 10_000
	r.emit(4000) // Each shard has five times what its queue holds.
	s := startSource(t, r, ringOf(maxQueueBytes))
	stalled := lead(t, s, 0, 2)
	for shard, after := range map[int]atp.Seq{1: 2, 2: 2000} {
		lead(t, s, shard, after).requireExact(r, after)
	}
	stalled.requireExact(r, 2)
}

func TestRestartOnAQuietStreamEndsWithOneConnection(t *testing.T) {
	r := newRelay(t)
	r.emit(100)
	s := startSource(t, r)
	l := lead(t, s, 0, 50)
	l.requireExact(r, 50)
	awaitHead(t, s, r)
	require.Eventually(t, func() (one bool) {
		r.do(func() { one = len(r.conns) == 1 })
		return one && s.Status().Connected && !l.sub.Behind()
	}, patience, s.time.tick)
	r.emit(10)
	l.requireExact(r, 50)
}

func TestCursorFromANodeThatWasAhead(t *testing.T) {
	r := newRelay(t)
	s := startSource(t, r)
	r.emit(10)
	awaitHead(t, s, r)
	r.do(func() {
		for c := range r.conns {
			c.mute = true
		}
		r.add(90)
	})
	lead(t, s, 0, 50).requireExact(r, 50)
}

func TestFirstStartMissesNothing(t *testing.T) {
	t.Run("relay down at first", func(t *testing.T) {
		r := newRelay(t)
		r.down = true
		s := startSource(t, r)
		l := lead(t, s, 0, 0)
		l.next()
		r.emit(20)
		r.do(func() { r.down = false })
		l.requireExact(r, 0)
	})
	t.Run("disconnected before the first frame", func(t *testing.T) {
		r := newRelay(t)
		l := lead(t, startSource(t, r), 0, 0)
		r.do(func() { r.disconnect(); r.add(20) })
		l.requireExact(r, 0)
	})
	t.Run("restarted before the first frame", func(t *testing.T) {
		r := newRelay(t)
		first := lead(t, startSource(t, r), 0, 0)
		first.next()
		r.emit(20)
		lead(t, startSource(t, r), 0, first.through).requireExact(r, 0)
	})
	t.Run("history is not replayed", func(t *testing.T) {
		r := newRelay(t)
		r.emit(50)
		l := lead(t, startSource(t, r), 0, 0)
		r.emit(20)
		l.requireExact(r, 50)
	})
}

func TestNextEndsWithItsContext(t *testing.T) {
	r := newRelay(t)
	r.down = true
	s := startSource(t, r)
	ctx, cancel := context.WithCancel(t.Context())
	go cancel()
	_, err := s.Subscribe(0, 5, 0).Next(ctx)
	require.ErrorIs(t, err, context.Canceled)
	require.Contains(t, s.Status().Error, "503")
}

// The seam between replay and ring is crossed often here: the ring is tiny,
// leaders move between two nodes and go back to older cursors, and connections drop.
func TestEveryFrameComesOnceInOrder(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 1))
			r := newRelay(t)
			r.inclusive, r.notices, r.size = seed%2 == 0, seed%3 == 0, rng.IntN(3000)
			r.emit(10)
			nodes := []*Source{startSource(t, r, ringOf(20_000)), startSource(t, r, ringOf(1+rng.IntN(1<<20)))}
			const start = 5
			var leaders [testShards]*leader
			var saved [testShards]leader
			for shard := range leaders {
				leaders[shard] = lead(t, nodes[0], shard, start)
				saved[shard] = *leaders[shard]
			}
			for range 150 {
				shard := rng.IntN(testShards)
				l := leaders[shard]
				switch rng.IntN(10) {
				case 0: // A drop at the same frame again and again would rightly be called a loss.
					r.emit(1)
					l.reach(r.head())
					awaitHead(t, l.local().src, r)
					r.do(func() { r.disconnect(); r.add(1) })
				case 1:
					l.sub.Close()
					*l = saved[shard]
					l.sub = nodes[rng.IntN(2)].Subscribe(shard, l.through, 0)
				case 2:
					saved[shard] = *l
					nodes[0].Release(shard, l.through)
					nodes[1].Release(shard, l.through)
				case 3, 4, 5:
					if l.through < r.head() {
						l.next()
						require.Equal(t, len(r.seqs(shard, start))-len(r.seqs(shard, l.through)), len(l.seqs), "Through is exact")
					}
				default:
					r.do(func() {
						for range rng.IntN(100) {
							r.seq += atp.Seq(rng.IntN(3) * rng.IntN(50)) // Routine gaps.
							r.addTo(min(rng.IntN(testShards), rng.IntN(testShards)))
						}
					})
				}
			}
			for _, l := range leaders {
				l.requireExact(r, start)
			}
			require.Positive(t, nodes[0].Status().Replays)
		})
	}
}

func TestStreamURL(t *testing.T) {
	for base, want := range map[string]string{
		"https://relay.example":              "wss://relay.example",
		"http://127.0.0.1:1/":                "ws://127.0.0.1:1",
		"wss://relay.example" + streamPath:   "wss://relay.example",
		"ws://relay.example/prefix?cursor=9": "ws://relay.example/prefix",
	} {
		got, err := streamURL(base, 7)
		require.NoError(t, err)
		require.Equal(t, want+streamPath+"?cursor=7", got)
	}
}

// A cursor past frames that are still to be handed out would lose them in a failover.
func TestThroughStopsWhereAFullBatchDoes(t *testing.T) {
	r := newRelay(t)
	onRing := startSource(t, r)
	r.emit(3 * maxBatchFrames * testShards)
	awaitHead(t, onRing, r)
	replayed := startSource(t, r, func(s *Source) { s.time.progress = patience })
	for _, s := range []*Source{onRing, replayed} {
		l, head := lead(t, s, 0, 2), r.head()
		await(t, s, "every frame is at hand", func(Status) bool {
			s.mu.Lock()
			defer s.mu.Unlock()
			return s == onRing || l.local().pos == head
		})
		l.next()
		require.Len(t, l.seqs, maxBatchFrames)
		require.Equal(t, l.seqs[maxBatchFrames-1], l.through)
		l.requireExact(r, 2)
	}
}
