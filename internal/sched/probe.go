package sched

import (
	"runtime"
	"runtime/metrics"
	"time"
)

// probe measures the cores. Only cores may have several callers at a time.
type probe interface {
	// cores changes with a container's quota.
	cores() int
	// busy counts the goroutines that have a core or want one, with the caller.
	busy() int
	// latency is what 99 goroutines in 100 have waited for a core at most, since the last call.
	latency() time.Duration
}

type goRuntime struct {
	counts, waits []metrics.Sample
	before        []uint64
}

func newGoRuntime() *goRuntime {
	return &goRuntime{
		counts: []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}},
		waits:  []metrics.Sample{{Name: "/sched/latencies:seconds"}},
	}
}

func (r *goRuntime) cores() int { return runtime.GOMAXPROCS(0) }

func (r *goRuntime) busy() int {
	metrics.Read(r.counts)
	return int(r.counts[0].Value.Uint64() + r.counts[1].Value.Uint64())
}

func (r *goRuntime) latency() time.Duration {
	metrics.Read(r.waits)
	h := r.waits[0].Value.Float64Histogram()
	if r.before == nil {
		r.before = make([]uint64, len(h.Counts))
	}
	defer copy(r.before, h.Counts)
	var all, slower uint64
	for i, n := range h.Counts {
		all += n - r.before[i]
	}
	for i := len(h.Counts) - 1; i > 0; i-- {
		if slower += h.Counts[i] - r.before[i]; slower > all/100 {
			return time.Duration(h.Buckets[i] * float64(time.Second))
		}
	}
	return 0
}
