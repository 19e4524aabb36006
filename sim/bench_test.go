package sim

import (
	"io"
	"net/http"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

func heapMB() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / 1e6
}

// BenchmarkStream plays frames of real size to one consumer.
func BenchmarkStream(b *testing.B) {
	b.Run("15k", func(b *testing.B) { benchmarkStream(b, 15_000, 60) })
	b.Run("200k", func(b *testing.B) { benchmarkStream(b, 200_000, 10) })
}

func benchmarkStream(b *testing.B, rate, seconds int) {
	for b.Loop() {
		n := mustStart(b, Config{
			Seed: uint64(time.Now().Unix()), Repos: ReposConfig{Count: 100_000, Active: 1000},
			Relay:   RelayConfig{QueueFrames: rate},
			Traffic: []Phase{{Rate: float64(rate), For: Duration(seconds) * Duration(time.Second)}},
		})
		stream, start := subscribe(b, n.RelayURL(), ""), time.Now()
		go n.Play(b.Context()) //nolint:errcheck // The consumer would starve.
		for range rate * seconds {
			_, message, err := stream.socket.NextReader()
			require.NoError(b, err)
			_, _ = io.Copy(io.Discard, message)
		}
		stats := n.Stats()
		b.ReportMetric(float64(stats.Frames)/time.Since(start).Seconds(), "frames/s")
		b.ReportMetric(float64(stats.FrameBytes)/float64(stats.Frames), "B/frame")
		b.ReportMetric(float64(stats.MaxLate.Milliseconds()), "max-late-ms")
		n.Close()
	}
}

// BenchmarkCommit makes commits on repos of real size, and reports the memory that each leaves behind.
func BenchmarkCommit(b *testing.B) {
	n := mustStart(b, Config{
		Repos: ReposConfig{Count: 30_000}, Relay: RelayConfig{ReplayBytes: 1}, Traffic: []Phase{{For: 1}},
	})
	for i := range 20 * len(n.active) { // the first commits open the trees
		n.write(n.account(n.active[i%len(n.active)]))
	}
	before, i := heapMB(), 0
	for b.Loop() {
		i++
		n.write(n.account(n.active[i%len(n.active)]))
	}
	b.ReportMetric((heapMB()-before)*1e6/float64(b.N), "kept-B/commit")
	b.ReportMetric(float64(n.Stats().FrameBytes)/float64(n.Stats().Frames), "B/frame")
}

// BenchmarkExports downloads repos of real sizes, and reports records a second. The client shares the cores.
func BenchmarkExports(b *testing.B) {
	n := mustStart(b, Config{Repos: ReposConfig{Count: 1_000_000, Active: 1}})
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 100}}
	var next atomic.Int64
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			resp, err := client.Get(n.Repo(int(next.Add(1)) % n.NumRepos()).url("getRepo"))
			if err != nil {
				b.Error(err)
				return
			}
			_, _ = io.Copy(io.Discard, resp.Body)
			resp.Body.Close()
		}
	})
	b.ReportMetric(float64(n.Stats().ExportRecords)/b.Elapsed().Seconds(), "records/s")
}

// BenchmarkBigExport downloads one repo of 2 GB.
func BenchmarkBigExport(b *testing.B) {
	n := mustStart(b, Config{Repos: ReposConfig{BigRecords: 6_000_000}})
	for b.Loop() {
		resp, err := http.Get(n.Repo(0).url("getRepo"))
		require.NoError(b, err)
		size, err := io.Copy(io.Discard, resp.Body)
		require.NoError(b, err)
		resp.Body.Close()
		b.SetBytes(size)
	}
	b.ReportMetric(heapMB(), "heap-MB")
}

// BenchmarkStart starts 4M repos on 1,000 hosts, with 5,000 of them active at real size.
func BenchmarkStart(b *testing.B) {
	for b.Loop() {
		n := mustStart(b, Config{
			Repos: ReposConfig{Count: 4_000_000, Active: 5000}, Hosts: []HostGroup{{Count: 1000}}, Traffic: []Phase{{For: 1}},
		})
		b.ReportMetric(heapMB(), "heap-MB")
		n.Close()
	}
}

// TestShapeIsRealistic keeps sizes near the real network's. A mirror's disk and speed figures depend on them.
func TestShapeIsRealistic(t *testing.T) {
	n := mustStart(t, Config{
		Seed: 3, Repos: ReposConfig{Count: 200_000, Active: 30},
		Traffic: []Phase{{Rate: 1e6, For: Duration(3 * time.Millisecond)}},
	})
	require.NoError(t, n.Play(t.Context()))
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	type sums struct{ records, size, packed float64 }
	var all, posts sums
	var likes, newAuthors float64
	for _, r := range n.Active()[:5] {
		var pack []byte
		authors := map[string]bool{}
		records, _ := r.Records(r.State().Rev)
		for record := range records {
			size, packed := float64(len(record.Bytes)), 0.0
			if pack = append(append(pack, record.Path...), record.Bytes...); len(pack) >= 32<<10 {
				packed, pack = float64(len(encoder.EncodeAll(pack, nil))), pack[:0]
			}
			all = sums{all.records + 1, all.size + size, all.packed + packed}
			switch record.Collection {
			case "app.bsky.feed.post":
				posts = sums{posts.records + 1, posts.size + size, posts.packed + packed}
			case "app.bsky.feed.like":
				likes, authors[string(record.Subject[:37])] = likes+1, true
			}
		}
		newAuthors += float64(len(authors))
	}
	stats := n.Stats()
	frame, meanRecords := float64(stats.FrameBytes)/float64(stats.Frames), float64(n.Records())/float64(n.NumRepos())
	t.Logf("frame %.0f B, %.0f records a repo, %.0f%% of likes name a new author", frame, meanRecords, 100*newAuthors/likes)
	t.Logf("raw, and in zstd packs of 32 KB: a record %.0f and %.0f B, a post %.0f and %.0f B",
		all.size/all.records, all.packed/all.records, posts.size/posts.records, posts.packed/posts.records)
	require.InEpsilon(t, 5500, frame, 0.08)
	require.InEpsilon(t, 259, all.size/all.records, 0.03)
	require.InEpsilon(t, 96, all.packed/all.records, 0.04)
	require.InEpsilon(t, 612, posts.size/posts.records, 0.04)
	require.InEpsilon(t, 253, posts.packed/posts.records, 0.04)
	require.InDelta(t, 0.15, newAuthors/likes, 0.03)
	require.InEpsilon(t, 470_000/340, meanRecords, 0.1)
}

// BenchmarkDirectoryExport reads pages of 1,000 operations one after another, as a follower does.
func BenchmarkDirectoryExport(b *testing.B) {
	n := mustStart(b, Config{Repos: ReposConfig{Count: 1000}})
	for b.Loop() {
		_, err := fetch(b.Context(), n.DirectoryURL()+"/export?after=0")
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.N*n.cfg.Directory.Page)/b.Elapsed().Seconds(), "operations/s")
}

// BenchmarkListing reads pages of a host with 2.8M repos one after another.
func BenchmarkListing(b *testing.B) {
	n := mustStart(b, Config{Repos: ReposConfig{Count: 4_000_000, Inactive: 0.076}, Hosts: []HostGroup{{Share: 0.7}, {Count: 999}}})
	for b.Loop() {
		_, err := fetch(b.Context(), n.Hosts()[0].URL+syncPrefix+"listRepos?limit=1000")
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "pages/s")
}
