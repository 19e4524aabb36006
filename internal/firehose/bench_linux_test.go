package firehose

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

const benchShards, benchFrameBytes = 64, 5500

func cpuTime(who int) time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(who, &u) // It fails only for an unknown who.
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkLive gives the CPU time for each frame, from the socket to the
// leaders' batches, without the sender's. Try -benchtime 45000x for the paced cases.
func BenchmarkLive(b *testing.B) {
	for _, rate := range []int{15_000, 0} {
		for _, led := range []int{benchShards, benchShards / 4} {
			b.Run(fmt.Sprintf("rate=%d/led=%d", rate, led), func(b *testing.B) { benchmarkLive(b, rate, led) })
		}
	}
}

func benchmarkLive(b *testing.B, rate, led int) {
	const base = 1 << 20 // Every seq then takes four bytes.
	shardOf := func(did []byte) int { return int(xxhash.Sum64(did) % benchShards) }
	frames := make([][]byte, 1000)
	var want int64
	for i := range frames {
		did := verifytest.DID(i)
		frame := commitFrame(base, did, time.Now(), benchFrameBytes)
		frames[i] = append(binary.BigEndian.AppendUint16([]byte{0x82, 126}, uint16(len(frame))), frame...)
		if shardOf([]byte(did)) < led {
			want += int64((b.N + len(frames) - 1 - i) / len(frames))
		}
	}
	seqAt := 4 + len(message("#commit", 0)) + len("\x63seq\x1a")

	start, senderCPU := make(chan struct{}), make(chan time.Duration)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		ws, err := new(websocket.Upgrader).Upgrade(w, req, nil)
		require.NoError(b, err)
		b.Cleanup(func() { ws.Close() })
		<-start
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		began, cpu := time.Now(), cpuTime(syscall.RUSAGE_THREAD)
		var out []byte
		for i := range b.N {
			frame := frames[i%len(frames)]
			binary.BigEndian.PutUint32(frame[seqAt:], uint32(base+i))
			if out = append(out, frame...); rate == 0 && len(out) < readBufferBytes && i < b.N-1 {
				continue
			}
			for rate > 0 && time.Since(began) < time.Duration(i)*time.Second/time.Duration(rate) {
				// Spin, as sleeping is too coarse.
			}
			_, err = ws.NetConn().Write(out)
			require.NoError(b, err)
			out = out[:0]
		}
		senderCPU <- cpuTime(syscall.RUSAGE_THREAD) - cpu
	}))
	defer server.Close()

	s := New(Config{URL: server.URL, Shards: benchShards, ShardOf: shardOf, Holds: func(int) bool { return false }})
	var wg sync.WaitGroup
	b.Cleanup(wg.Wait)
	wg.Go(func() { s.Run(b.Context()) })
	var got, batches atomic.Int64
	for shard := range led {
		sub := s.Subscribe(shard, 0, 0)
		wg.Go(func() {
			for batch, err := sub.Next(b.Context()); err == nil; batch, err = sub.Next(b.Context()) {
				got.Add(int64(len(batch.Frames)))
				batches.Add(1)
				s.Release(shard, batch.Through)
			}
		})
	}
	defer runtime.KeepAlive(make([]byte, DefaultRingBytes)) // A node's heap is large, so its collections are rare.
	b.ReportAllocs()
	b.ResetTimer()
	cpu := cpuTime(syscall.RUSAGE_SELF)
	close(start)
	cpu += <-senderCPU
	await(b, s, "every frame arrives", func(st Status) bool { return st.Seq == atp.Seq(base+b.N-1) && got.Load() == want })
	b.StopTimer()
	b.ReportMetric(float64(cpuTime(syscall.RUSAGE_SELF)-cpu)/float64(b.N), "cpu-ns/frame")
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "frames/s")
	b.ReportMetric(float64(want)/float64(batches.Load()), "frames/batch")
}
