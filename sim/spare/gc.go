package spare

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// KeepTime puts timed work first in this process, until ctx ends. Tests that share a process do without it.
func KeepTime(ctx context.Context) {
	givesWay.Store(true)
	defer givesWay.Store(false)
	if os.Getenv("GOGC") == "" {
		collectEarly(ctx)
	}
	<-ctx.Done()
}

// collectEarly collects garbage as often as Go would, until ctx ends, but tells the collector that it has
// time. Otherwise it makes whoever allocates help, and a commit that is due waits in line behind the
// debts of the bulk work, often until the collection is over.
func collectEarly(ctx context.Context) {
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
	all, _ := cores.Load().spare()
	for range min((runtime.GOMAXPROCS(0)+3)/4, all-1) {
		var core Core
		core.Take()
		defer core.Give()
	}
	defer nudge()()
	runtime.GC()
}
