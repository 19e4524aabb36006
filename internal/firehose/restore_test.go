package firehose

import (
	"bytes"
	"context"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
)

func TestShardsFarApartShareOneReplayOnAQuietStream(t *testing.T) {
	r := newRelay(t)
	r.emit(60_000)
	var leaders []*leader
	cursors := []atp.Seq{2, 40_000, 50_000, 59_000}
	s := startSource(t, r, func(s *Source) {
		s.time.progress = never // Or the end of the replay would place the ring.
		for shard, after := range cursors {
			leaders = append(leaders, lead(t, s, shard, after))
		}
	})
	for shard, l := range leaders {
		for want := r.seqs(shard, cursors[shard]); len(l.seqs) < len(want); {
			l.next()
		}
		require.Equal(t, r.seqs(shard, cursors[shard]), l.seqs)
	}
	require.EqualValues(t, 1, s.Status().Replays)
}

// BenchmarkCatchUpOnAQuietStream has 64 shards work through skewed traffic at unequal speeds, from
// cursors that lie apart, as after a restore. No live frame tells where the stream ends.
func BenchmarkCatchUpOnAQuietStream(b *testing.B) {
	const shards, frames, perFrame = 64, 100_000, 200 * time.Microsecond
	r, rng := newRelay(b), rand.New(rand.NewPCG(rand.Uint64(), 0))
	r.size = 4000
	zipf := rand.NewZipf(rng, 1.1, 8, shards-1)
	r.do(func() {
		for range frames {
			r.addTo(int(zipf.Uint64()))
		}
	})
	for b.Loop() {
		s := New(Config{URL: r.URL, Shards: shards, RingBytes: 32 << 20, ShardOf: func(did []byte) int {
			shard, _ := strconv.Atoi(string(did[bytes.LastIndexByte(did, '.')+1:]))
			return shard
		}})
		ctx, cancel := context.WithCancel(b.Context())
		var running, readers sync.WaitGroup
		cores := make(chan struct{}, 2)
		running.Go(func() { s.Run(ctx) })
		for shard := range shards {
			after := atp.Seq(2 + rng.IntN(frames/2))
			readers.Go(func() {
				sub, got := s.Subscribe(shard, after, 0), 0
				for through := after; through < frames; {
					batch, err := sub.Next(ctx)
					require.NoError(b, err)
					cores <- struct{}{}
					time.Sleep(time.Duration(len(batch.Frames)) * perFrame)
					<-cores
					through, got = batch.Through, got+len(batch.Frames)
				}
				require.Len(b, r.seqs(shard, after), got)
			})
		}
		readers.Wait()
		b.ReportMetric(float64(s.Status().Replays), "connections")
		cancel()
		running.Wait()
	}
}
