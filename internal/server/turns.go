package server

import (
	"context"
	"net/http"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larkfeed/atmirror/internal/memory"
)

const (
	// turnsPerCore leaves room for requests that wait for another node.
	turnsPerCore = 4
	// turnLasts ends the turn of a request that is waiting for news, or has a long answer.
	turnLasts = 250 * time.Millisecond
	// lookEvery is how often the first in line looks whether the cores are still crowded.
	lookEvery = time.Millisecond
)

func strangersTurns() int64 { return int64(turnsPerCore * runtime.GOMAXPROCS(0)) }

// coresCrowded reports whether more goroutines wait for a core than strangers have turns.
func coresCrowded() bool {
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(runnable)
	return int64(runnable[0].Value.Uint64()) > strangersTurns()
}

// turns lets only so many requests begin their work at once while the cores are crowded. The others sleep in order
// of arrival, and not in the scheduler's queues, where every other goroutine of the node would wait behind them.
// At other times nobody waits, since the turns are then held by requests that wait themselves, perhaps for a shard that is down.
type turns struct {
	first, free *semaphore.Weighted
	crowded     func() bool
}

func (t turns) await(ctx context.Context) (end func(), _ error) {
	if err := t.first.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer t.first.Release(1)
	for taken := t.free.TryAcquire(1); !taken; {
		if err := ctx.Err(); err != nil || !t.crowded() {
			return func() {}, err
		}
		brief, cancel := context.WithTimeout(ctx, lookEvery)
		taken = t.free.Acquire(brief, 1) == nil
		cancel()
	}
	return sync.OnceFunc(func() { t.free.Release(1) }), nil
}

func inTurns(crowded func() bool, next http.Handler) http.Handler {
	crowd := turns{semaphore.NewWeighted(1), semaphore.NewWeighted(strangersTurns()), crowded}
	modest := turns{semaphore.NewWeighted(1), crowd.free, crowded} // These have a line of their own for the same turns.
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isProbe(r) {
			next.ServeHTTP(w, r)
			return
		}
		t := crowd
		if memory.ClaimOf(r.Context()).Rank() == memory.Modest {
			t = modest
		}
		end, err := t.await(r.Context())
		if err != nil {
			refuseForNow(w, r, context.Cause(r.Context()))
			return
		}
		defer end()
		defer time.AfterFunc(turnLasts, end).Stop()
		if c, ok := w.(*client); ok {
			c.endTurn = end
		}
		next.ServeHTTP(w, r)
	})
}
