package cli

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

// Garbage may build up to garbageBytes, or to leastGCPercent of what is in use if that is more.
const garbageBytes, leastGCPercent = 192 << 20, 25

// tuneGC paces the collector, unless the operator has tuned it. A node's caches
// live outside Go's heap, so the live heap is small beside the 100 MB of frames
// that pass through it each second, and the collector would run without pause.
// When the heap is large it is a few big buffers, which are quick to mark and
// costly to double.
var tuneGC = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		paceGC(struct{}{})
	}
})

// paceGC sets the goal of the next collection, and has itself called again after that.
func paceGC(struct{}) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
	metrics.Read(samples)
	var inUse uint64
	for _, s := range samples {
		inUse += s.Value.Uint64()
	}
	debug.SetGCPercent(gcPercent(inUse))
	runtime.AddCleanup(new(*byte), paceGC, struct{}{})
}

// gcPercent counts a heap as 16 MB at least. The percentage holds until just after the next
// collection, however much has come into use by then.
func gcPercent(inUse uint64) int {
	return int(max(leastGCPercent, 100*garbageBytes/max(inUse, 16<<20)))
}
