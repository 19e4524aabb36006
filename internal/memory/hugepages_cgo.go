//go:build cgo && linux

package memory

/*
#cgo LDFLAGS: -Wl,--wrap=calloc
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>

// A memtable is a skip list over many megabytes, so each step of a search lands on another page. In huge pages a
// search takes a third less. Pebble gets a memtable from calloc and has no option for this, so the linker sends those calls here.
void *__real_calloc(size_t count, size_t size);

void *__wrap_calloc(size_t count, size_t size) {
	const uintptr_t huge = 2 << 20;
	void *block = __real_calloc(count, size);
	if (block != NULL && count * size >= 4 * huge) {
		uintptr_t from = ((uintptr_t)block + huge - 1) & -huge, to = ((uintptr_t)block + count * size) & -huge;
		madvise((void *)from, to - from, MADV_HUGEPAGE); // A system without them refuses, which does no harm.
	}
	return block;
}
*/
import "C"
