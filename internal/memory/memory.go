// Package memory keeps the process within the memory that it may use.
//
// Whatever can grow large takes its bound from [Share]. [Watch] looks after
// the rest, which is garbage: Go's, and what C's allocator keeps of Pebble's
// freed blocks. Neither of those knows of the other, or of the limit.
package memory

import (
	"context"
	"math"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sync/semaphore"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// The store reads through the page cache, which counts against a cgroup's
// limit too, so the process itself aims well below it.
const (
	aimPercent   = 65
	shortPercent = 75
	// leastGarbage keeps the collector from running without pause when too much is in use.
	leastGarbage = 64 << 20
	checkEvery   = 250 * time.Millisecond
	trimEvery    = 5 * time.Second
)

// Limit is the memory of the process's cgroup, or else of the machine, at the first call.
var Limit = sync.OnceValue(func() int64 {
	limit := uint64(math.MaxInt64)
	for _, read := range []memlimit.Provider{memlimit.FromCgroup, memlimit.FromSystem} {
		if n, err := read(); err == nil && n > 0 {
			limit = min(limit, n)
		}
	}
	return int64(limit)
})

// Share returns usual, or one part in n of the limit if that is less.
func Share(usual, n int64) int64 { return min(usual, Limit()/n) }

// short is set while the process is near its limit.
var short atomic.Bool

// watching is held by the one of the process's nodes that does the watching.
var watching = semaphore.NewWeighted(1)

// Watch runs until ctx ends. It sets Go's memory limit to what the rest of the
// process leaves, unless the program or its operator has set one.
func Watch(ctx context.Context) {
	if watching.Acquire(ctx, 1) != nil {
		return
	}
	defer watching.Release(1)
	ours := int64(math.MaxInt64)
	set := func(limit int64) {
		if debug.SetMemoryLimit(-1) == ours {
			debug.SetMemoryLimit(limit)
			ours = limit
		}
	}
	defer set(math.MaxInt64)
	defer short.Store(false)
	var trimmed time.Time
	for syncx.Sleep(ctx, checkEvery) {
		u, ok := measure()
		if !ok {
			continue
		}
		set(u.goLimit(Limit()))
		short.Store(u.resident > Limit()/100*shortPercent)
		if short.Load() && time.Since(trimmed) > trimEvery {
			trimMalloc()
			trimmed = time.Now()
		}
	}
}

// usage is the process's memory at one moment, in bytes.
type usage struct {
	resident int64 // all that the system cannot take back
	goHeld   int64 // what Go counts against its limit, touched or not
	goNeeded int64 // the part of that which no collection would free
}

func measure() (u usage, ok bool) {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(samples)
	value := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	u.goHeld = value(0) - value(1)
	u.goNeeded = u.goHeld - value(2) - value(3) + value(4)
	u.resident, ok = resident()
	return u, ok
}

// goLimit lets Go grow by as much as the whole process may.
func (u usage) goLimit(limit int64) int64 {
	return max(u.goHeld+limit/100*aimPercent-u.resident, u.goNeeded+leastGarbage)
}
