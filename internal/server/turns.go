package server

import (
	"context"
	"net/http"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// turnsPerCore leaves room for requests that wait for another node.
	turnsPerCore = 4
	// turnLasts ends the turn of a request that is waiting for news, or has a long answer.
	turnLasts = 250 * time.Millisecond
)

func strangersTurns() int64 { return int64(turnsPerCore * runtime.GOMAXPROCS(0)) }

// inTurns lets only so many requests begin their work at once. The others sleep in order of arrival,
// and not in the scheduler's queues, where every other goroutine of the node would wait behind them.
func inTurns(turns int64, next http.Handler) http.Handler {
	free := semaphore.NewWeighted(turns)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isProbe(r) {
			next.ServeHTTP(w, r)
			return
		} else if err := free.Acquire(r.Context(), 1); err != nil {
			refuseForNow(w, r, context.Cause(r.Context()))
			return
		}
		end := sync.OnceFunc(func() { free.Release(1) })
		defer end()
		defer time.AfterFunc(turnLasts, end).Stop()
		if c, ok := w.(*client); ok {
			c.endTurn = end
		}
		next.ServeHTTP(w, r)
	})
}
