package shard

import (
	"math"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const never = actor.Time(math.MaxInt64)

// timers knows when to look at the timer rows next. The rows themselves stay on
// disk, so a million repos in backoff cost no memory.
type timers struct {
	wake syncx.Signal

	mu    sync.Mutex
	first actor.Time // no unhandled row is earlier
}

// note says that a row for at is in the store.
func (t *timers) note(at actor.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if at < t.first {
		t.first = at
		t.wake.Raise()
	}
}

// take returns the time to scan from, once that has come.
func (t *timers) take(now actor.Time) (first actor.Time, due bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if first = t.first; first <= now {
		t.first = never
	}
	return first, first <= now
}

func (l *Leader) fireTimers() error {
	const page, coarse = 256, 20 * time.Millisecond
	for syncx.Sleep(l.ctx, coarse) {
		now := l.clock.now()
		first, due := l.timers.take(now)
		if !due {
			select {
			case <-l.timers.wake:
			case <-time.After(time.Duration(first-now) * time.Millisecond):
			case <-l.ctx.Done():
			}
			continue
		}
		// A first load sets and deletes millions of distant timers, which a look at all would step over.
		horizon := now.Add(time.Minute)
		l.timers.note(horizon)
		for from, more := (store.Timer{At: first}), true; more; {
			rows, err := l.view.Timers(from, horizon, page)
			if err != nil {
				return err
			}
			var dids []string
			more = len(rows) == page
			for _, row := range rows {
				if row.At > now {
					l.timers.note(row.At)
					more = false
					break
				}
				dids, from = append(dids, row.DID), row
			}
			err = l.each(l.ctx, dids, func(_ int, r *repo) {
				w := l.world()
				if w.Chosen {
					w.ListedUntil = w.Now.Add(l.env.listed.StandsFor(r.Host))
				}
				r.wake(w)
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}
