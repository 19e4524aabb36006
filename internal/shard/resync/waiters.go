package resync

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// maxWaiters leaves repairs a quarter of their slots, even if all who wait hold the most that a job can.
const maxWaiters = 8

// Waiters are a node's downloads that have waited long for a stream. Each keeps its slots and its export meanwhile.
type Waiters struct{ count atomic.Int32 }

// await returns once awaited is false. While too many others wait, it gives up after the grace of a hint.
func (w *Waiters) await(ctx context.Context, awaited func() bool) {
	began, counted := time.Now(), false
	for awaited() && syncx.Sleep(ctx, 100*time.Millisecond) {
		if !counted && time.Since(began) >= actor.HintGrace {
			counted = true
			if w.count.Add(1) > maxWaiters {
				break
			}
		}
	}
	if counted {
		w.count.Add(-1)
	}
}
