//go:build unix

package cluster_test

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCallAll is the cost of a linearizable sum before any key is read.
func BenchmarkCallAll(b *testing.B) {
	for _, nodes := range []int{1, 3} {
		for _, confirm := range []bool{false, true} {
			var m *rpc.Method[[]string, []int64]
			ready := sync.OnceFunc(func() {
				clustertest.Start(b, clustertest.Options{Nodes: nodes, Shards: 64, Register: func(n *clustertest.Node) {
					c := n.Cluster
					sum := rpc.Register(c.Calls(), "sum", rpc.Leader, func(ctx context.Context, shard int, keys []string) ([]int64, error) {
						lead := c.Replicas().Lead(uint16(shard))
						if lead == nil {
							return nil, rpc.ErrRetry
						} else if confirm {
							return make([]int64, len(keys)), lead.Confirm(ctx)
						}
						return make([]int64, len(keys)), nil
					})
					if n.Index == 0 {
						m = sum
					}
				}})
			})
			for _, callers := range []int{1, 32} {
				b.Run(fmt.Sprintf("nodes=%d/confirm=%v/callers=%d", nodes, confirm, callers), func(b *testing.B) {
					ready()
					b.ReportAllocs()
					b.ResetTimer()
					cpu := cpuTime()
					var left atomic.Int64
					left.Store(int64(b.N))
					var wg sync.WaitGroup
					for range callers {
						wg.Go(func() {
							for left.Add(-1) >= 0 {
								if sums, err := m.CallAll(b.Context(), []string{"likes", "reposts"}); err != nil || len(sums[63]) != 2 {
									b.Error(sums, err)
								}
							}
						})
					}
					wg.Wait()
					b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/float64(b.N), "cpu-µs/op")
				})
			}
		}
	}
}

// BenchmarkIdle is what a cluster costs when nothing happens. Run it with -benchtime 1x.
func BenchmarkIdle(b *testing.B) {
	for _, size := range [][2]int{{1, 64}, {3, 64}, {64, 256}} {
		b.Run(fmt.Sprintf("nodes=%d/shards=%d", size[0], size[1]), func(b *testing.B) {
			began := time.Now()
			net := clustertest.Start(b, clustertest.Options{Nodes: size[0], Shards: size[1]})
			formed := time.Since(began)
			time.Sleep(2 * time.Second)
			began, cpu := time.Now(), cpuTime()
			for b.Loop() {
				time.Sleep(5 * time.Second)
			}
			cores := float64(cpuTime()-cpu) / float64(time.Since(began))
			runtime.GC()
			var mem runtime.MemStats
			runtime.ReadMemStats(&mem)
			var terms uint64
			for _, shard := range net.AwaitBalance().Shards {
				terms += shard.Term
			}
			b.ReportMetric(formed.Seconds(), "s-to-form")
			b.ReportMetric(cores, "cores")
			b.ReportMetric(float64(mem.HeapAlloc+mem.StackInuse)/1e6/float64(size[0]), "MB/node")
			b.ReportMetric(float64(terms)/float64(size[1]), "mean-term")
		})
	}
}

// BenchmarkFaults reports the slowest write while one node of three goes away,
// and how long the cluster takes to balance once it is back. Run it with -benchtime 3x.
func BenchmarkFaults(b *testing.B) {
	for _, fault := range []struct {
		name string
		do   func(*store, *clustertest.Node)
	}{
		{"stop", func(_ *store, n *clustertest.Node) { n.Stop() }},
		{"kill", func(_ *store, n *clustertest.Node) { n.Kill() }},
		{"isolate", func(s *store, n *clustertest.Node) { s.Isolate(n) }},
		{"wipe", func(_ *store, n *clustertest.Node) { n.Wipe() }},
	} {
		b.Run(fault.name, func(b *testing.B) {
			s := startStore(b, clustertest.Options{Nodes: 3, Shards: 64})
			var slowest, recovery time.Duration
			everyShard := func(until time.Time) {
				for ctx := s.Context(); time.Now().Before(until); {
					began := time.Now()
					if _, err := s.at(0).put.CallAll(ctx, "key"); err != nil {
						b.Error(err)
					}
					slowest = max(slowest, time.Since(began))
				}
			}
			for b.Loop() {
				var wg sync.WaitGroup
				wg.Go(func() { everyShard(time.Now().Add(2 * time.Second)) })
				fault.do(s, s.Nodes[2])
				wg.Wait()
				began := time.Now()
				s.Heal()
				s.StartAll()
				s.Await("balance", func(status cluster.Status) bool {
					everyShard(time.Now().Add(20 * time.Millisecond))
					return status.Balanced
				})
				recovery = max(recovery, time.Since(began))
			}
			b.ReportMetric(float64(slowest.Milliseconds()), "ms-slowest-write")
			b.ReportMetric(recovery.Seconds(), "s-to-balance")
		})
	}
}
