package cli

import (
	"os"
	"runtime/debug"
)

// Garbage may build up to gcPercent of the live heap and of heapFloorBytes:
// 160 MB, and a quarter of what is in use.
const gcPercent, heapFloorBytes = 25, 640 << 20

var heapFloor []byte

// tuneGC paces the collector, unless the operator has tuned it. A node's caches
// live outside Go's heap, so the live heap is small beside the 100 MB of frames
// that pass through it each second, and the collector would run without pause.
// When the heap is large it is a few big buffers, which are quick to mark and
// costly to double. Memory that is never touched counts towards the collector's
// goal and takes no room.
func tuneGC() {
	if heapFloor == nil && os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		heapFloor = make([]byte, heapFloorBytes)
		debug.SetGCPercent(gcPercent)
	}
}
