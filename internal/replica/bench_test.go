//go:build unix

package replica

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// These benchmarks run three nodes in one process, on the real disk and clock, with no sockets.
// Each makes one timed run: use -benchtime 1x.

func realNetwork(b *testing.B) *network {
	net := newNetwork(b)
	net.configure = func(cfg *Config) { cfg.Tick, cfg.LogBytes = 0, 0 }
	net.options = func() *pebble.Options {
		opts := &pebble.Options{
			FormatMajorVersion: pebble.FormatNewest, MemTableSize: 64 << 20, MemTableStopWritesThreshold: 4,
			L0StopWritesThreshold: 1000, LBaseMaxBytes: 512 << 20, CompactionConcurrencyRange: func() (int, int) { return 2, 4 },
		}
		opts.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 1024, MaxBlobReferenceDepth: 100, TargetGarbageRatio: 1}
		}
		return opts
	}
	return net
}

// realCluster starts three nodes and spreads the groups' leads over them.
func realCluster(b *testing.B, groups int) (*network, []*machine) {
	dirs := []string{b.TempDir(), b.TempDir(), b.TempDir()}
	net := realNetwork(b)
	for _, dir := range dirs {
		net.addOn(vfs.Default, dir).start()
	}
	found(b, groups, net.machines...)
	for g := range uint16(groups) {
		net.onLeader(g, func(ctx context.Context, n *node) error { return n.Transfer(ctx, g, net.machines[g%3].up().ID()) })
		net.leader(g, net.machines[g%3])
	}
	return net, net.machines
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	must(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

var noise = func() []byte {
	b := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

var nextRow atomic.Uint64

// rows makes a batch of new keys with values that do not compress.
func rows(group uint16, n, size int) []byte {
	var b pebble.Batch
	for range n {
		at := rand.IntN(len(noise) - size)
		must(b.Set(binary.BigEndian.AppendUint64(key(group, ""), nextRow.Add(1)), noise[at:at+size], nil))
	}
	return b.Repr()
}

// load has each of 64 groups propose 1 KB every 5 ms, beside backfill entries of 512 KB that yield to
// Strained. It returns the small proposals' latencies, sorted, and the backfill bytes applied.
func load(net *network, d time.Duration, backfillBytes int) (latencies []time.Duration, backfilled int64) {
	ctx, cancel := context.WithTimeout(context.Background(), d)
	defer cancel()
	var (
		mu    sync.Mutex
		all   []time.Duration
		bytes atomic.Int64
		wg    sync.WaitGroup
	)
	every := func(period time.Duration, fn func()) {
		wg.Go(func() {
			time.Sleep(rand.N(period))
			for tick := time.Tick(period); ctx.Err() == nil; <-tick {
				fn()
			}
		})
	}
	machines := net.all()
	lead := func(group uint16) *Lead {
		for _, m := range machines {
			if n := m.up(); n != nil && n.Lead(group) != nil {
				return n.Lead(group)
			}
		}
		return nil
	}
	for group := range uint16(64) {
		every(5*time.Millisecond, func() {
			if l, began := lead(group), time.Now(); l != nil {
				l.Propose(rows(group, 4, 250), func() {
					mu.Lock()
					defer mu.Unlock()
					all = append(all, time.Since(began))
				})
			}
		})
		if backfillBytes > 0 {
			every(64*time.Second*(512<<10)/time.Duration(backfillBytes), func() {
				if l := lead(group); l != nil && !l.Strained() {
					l.Propose(rows(group, 16, 32<<10), func() { bytes.Add(512 << 10) })
				}
			})
		}
	}
	wg.Wait()
	mu.Lock()
	defer mu.Unlock()
	return slices.Sorted(slices.Values(all)), bytes.Load()
}

func leads(machines []*machine) (n int64) {
	for _, m := range machines {
		n += m.up().Health().Leads
	}
	return n
}

func ms(d time.Duration) float64 { return d.Seconds() * 1000 }

func BenchmarkLoad(b *testing.B) {
	for _, c := range []struct {
		name              string
		backfill, hogsPer int
	}{{"live", 0, 0}, {"backfill", 100e6, 0}, {"saturated", 0, 16}} {
		b.Run(c.name, func(b *testing.B) {
			const d = 10 * time.Second
			net, machines := realCluster(b, 64)
			var stop atomic.Bool
			defer stop.Store(true)
			for range c.hogsPer * runtime.GOMAXPROCS(0) {
				go func() {
					for !stop.Load() {
					}
				}()
			}
			cpu, before := cpuTime(), leads(machines)
			latencies, bytes := load(net, d, c.backfill)
			b.ReportMetric((cpuTime()-cpu).Seconds()/d.Seconds()/3, "cores/node")
			b.ReportMetric(float64(len(latencies))/d.Seconds(), "proposals/s")
			b.ReportMetric(float64(bytes)/1e6/d.Seconds(), "backfill-MB/s")
			b.ReportMetric(ms(latencies[len(latencies)/2]), "p50-ms")
			b.ReportMetric(ms(latencies[len(latencies)*99/100]), "p99-ms")
			b.ReportMetric(float64(leads(machines)-before), "elections")
		})
	}
}

func BenchmarkIdle(b *testing.B) {
	for _, groups := range []int{64, 256} {
		b.Run(fmt.Sprint("groups=", groups), func(b *testing.B) {
			realCluster(b, groups)
			time.Sleep(time.Second)
			cpu := cpuTime()
			time.Sleep(5 * time.Second)
			b.ReportMetric((cpuTime()-cpu).Seconds()/5/3, "cores/node")
		})
	}
}

// BenchmarkFailover times, under load, from cutting a node off until all 64 groups have a Lead again.
func BenchmarkFailover(b *testing.B) {
	net, machines := realCluster(b, 64)
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { load(net, 4*time.Second, 0) })
	time.Sleep(time.Second + rand.N(DefaultTick))
	net.isolate(machines[0])
	began := time.Now()
	for g := range uint16(64) {
		net.leader(g, machines[1:]...)
	}
	b.ReportMetric(ms(time.Since(began)), "ms-to-lead")
}

// BenchmarkCatchUp times a node that was down for 10 s of full load until all its replicas answer.
func BenchmarkCatchUp(b *testing.B) {
	net, machines := realCluster(b, 64)
	machines[0].stop()
	load(net, 10*time.Second, 100e6)
	missed, began := machines[1].up().Health().LogBytes, time.Now()
	n := machines[0].start()
	for g := range uint16(64) {
		must(n.Confirm(context.Background(), g))
	}
	b.ReportMetric(float64(missed)/1e6/time.Since(began).Seconds(), "log-MB/s")
	b.ReportMetric(float64(n.Health().Snapshots), "snapshots")
}

// BenchmarkSnapshot times the rebuild of one group of 512 MB, with the pace lifted.
func BenchmarkSnapshot(b *testing.B) {
	for _, size := range []int{32 << 10, 100} {
		b.Run(fmt.Sprint("value=", size), func(b *testing.B) {
			dirs := []string{b.TempDir(), b.TempDir()}
			net := realNetwork(b)
			net.configure = func(cfg *Config) { cfg.Tick, cfg.LogBytes, cfg.SnapshotBytes = 0, 0, 100<<30 }
			from, to := net.addOn(vfs.Default, dirs[0]).start(), net.addOn(vfs.Default, dirs[1]).start()
			found(b, 1, from.machine)
			_, l := net.leader(0)
			for range 1024 {
				done := make(chan struct{})
				l.Propose(rows(0, (512<<10)/size, size), func() { close(done) })
				<-done
			}
			must(from.db.Flush())
			net.eventually("the log is trimmed", func() bool { return from.Health().LogBytes < 256<<20 })
			began := time.Now()
			must(from.AddLearner(context.Background(), 0, to.ID()))
			net.eventually("the snapshot is installed", func() bool { return to.machine.status(0).Ready })
			b.ReportMetric(float64(to.Health().SnapshotBytesIn)/1e6/time.Since(began).Seconds(), "snapshot-MB/s")
		})
	}
}

// BenchmarkRestart times three nodes that lose power together under load, until all groups have a
// Lead. Their disks are in memory, so that they can lose what was not synced.
func BenchmarkRestart(b *testing.B) {
	net := realNetwork(b)
	machines := net.add(3)
	found(b, 64, machines...)
	load(net, 8*time.Second, 0)
	crash(powerLoss, machines...)
	net.closing.Wait()
	began := time.Now()
	for _, m := range machines {
		m.start()
	}
	for g := range uint16(64) {
		net.leader(g)
	}
	b.ReportMetric(ms(time.Since(began)), "ms-to-lead")
}
