package cli

import "os"

// heapFloorBytes is garbage that may build up before a collection, on top of
// Go's usual allowance.
const heapFloorBytes = 128 << 20

var heapFloor []byte

// tuneGC gives the heap a floor, unless the operator has tuned it. A node's
// caches live outside Go's heap, so the live heap is small beside the 100 MB of
// frames that pass through it each second, and the collector would run many times
// a second. A higher GOGC would also multiply the heap when it is large. Memory that
// is never touched counts towards the collector's goal and takes no room.
func tuneGC() {
	if heapFloor == nil && os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		heapFloor = make([]byte, heapFloorBytes)
	}
}
