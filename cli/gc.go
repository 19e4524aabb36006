package cli

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

// Garbage may build up to garbageBytes or, if that is more, to as much as the collector must scan and leastGCPercent of the rest.
const garbageBytes, leastGCPercent = 192 << 20, 25

// tuneGC paces the collector, unless the operator has tuned it. A node's caches
// live outside Go's heap, so the live heap is small beside the 100 MB of frames
// that pass through it each second, and the collector would run without pause.
// Most of a large heap is big buffers, which are quick to mark and costly to double.
// But thousands of hosts bring stacks and pointers, which are slow to mark.
var tuneGC = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		paceGC(struct{}{})
	}
})

// paceGC sets the goal of the next collection, and has itself called again after that.
func paceGC(struct{}) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(samples)
	live, roots := samples[0].Value.Uint64(), samples[1].Value.Uint64()+samples[2].Value.Uint64()
	debug.SetGCPercent(gcPercent(live+roots, min(samples[3].Value.Uint64(), live)+roots))
	runtime.AddCleanup(new(*byte), paceGC, struct{}{})
}

// gcPercent counts a heap as 16 MB at least. The percentage holds until just after the next
// collection, however much has come into use by then.
func gcPercent(inUse, scanned uint64) int {
	return int(max(100*scanned+leastGCPercent*(inUse-scanned), 100*garbageBytes) / max(inUse, 16<<20))
}
