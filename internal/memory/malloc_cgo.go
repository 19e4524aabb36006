//go:build cgo && linux

package memory

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>

// With cgo, Pebble takes its cache and memtables from malloc. glibc gives each thread an arena
// and returns a block to the arena that it came from, while goroutines move between threads. So
// every arena in turn grows towards the size of the whole cache. glibc also stops mapping large
// blocks once one has been freed, and then keeps dead memtables.
//
// This must run before Go starts its threads. An operator's own settings stand.
__attribute__((constructor)) static void tune_malloc(void) {
	if (getenv("MALLOC_ARENA_MAX") == NULL && getenv("GLIBC_TUNABLES") == NULL) {
		mallopt(M_ARENA_MAX, 2);
		mallopt(M_MMAP_THRESHOLD, 1 << 20);
		mallopt(M_TRIM_THRESHOLD, 8 << 20);
	}
}

static void trim_malloc(void) { malloc_trim(0); }
#else
static void trim_malloc(void) {}
#endif
*/
import "C"

// trimMalloc returns the free pages of C's allocator to the system.
func trimMalloc() { C.trim_malloc() }
