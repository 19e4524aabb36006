package spare

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// CollectEarly collects garbage as often as Go would, until ctx ends, but tells the collector that it has
// time. Otherwise it makes whoever allocates help, and a commit that is due waits in line behind the
// debts of the bulk work, often until the collection is over. It does nothing if GOGC is set.
func CollectEarly(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(2000))
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	for syncx.Sleep(ctx, 50*time.Millisecond) {
		if metrics.Read(heap); heap[1].Value.Uint64() > 2*heap[0].Value.Uint64()+(256<<20) {
			collect()
		}
	}
}

// collect counts the collector as bulk work. It takes a quarter of the cores for a second or more.
func collect() {
	for range min((runtime.GOMAXPROCS(0)+3)/4, cap(*cores.Load())-1) {
		var core Core
		core.Take()
		defer core.Give()
	}
	var done atomic.Bool
	defer done.Store(true)
	// The collector also fills every idle core, and gives one up for a goroutine that leaves
	// a system call, but not for a timer. So this has the timers looked at.
	go func() {
		for !done.Load() {
			_, _ = unix.Poll(nil, 1)
		}
	}()
	runtime.GC()
}
