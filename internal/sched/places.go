package sched

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// longWait for a place shows that more is being downloaded than can be stored.
const longWait = 250 * time.Millisecond

// places bounds the large changes that are being prepared, since they hold memory. Each class has one for each core.
type places struct {
	free    [classes]*semaphore.Weighted
	overdue atomic.Int32 // loads that have waited longWait for one
}

func newPlaces(cores int) *places {
	p := new(places)
	for c := range p.free {
		p.free[c] = semaphore.NewWeighted(int64(max(2, cores)))
	}
	return p
}

// Place waits until the work may prepare a large change. Leave may be called more than once.
func Place(ctx context.Context) (leave func(), err error) {
	t := taskOf(ctx)
	if t == nil {
		return func() {}, ctx.Err()
	}
	if free := t.places.free[t.classNow()]; ctx.Err() == nil && free.TryAcquire(1) {
		return sync.OnceFunc(func() { free.Release(1) }), nil
	}
	err = t.await(ctx, func(ctx context.Context, c Class) (err error) {
		if c == Load {
			timer := time.AfterFunc(longWait, func() { t.places.overdue.Add(1) })
			defer func() {
				if !timer.Stop() {
					t.places.overdue.Add(-1)
				}
			}()
		}
		leave, err = hold(ctx, t.places.free[c], 1)
		return err
	})
	return leave, err
}

// Begin is Yield for a download. A repo's commits wait from then on, so a load begins only while older ones are not queueing.
func Begin(ctx context.Context, strain Strain) error {
	t := taskOf(ctx)
	if t == nil {
		return ctx.Err()
	}
	defer t.until.Store(0) // The step pays for the request, and not for the wait for its answer.
	return t.step(ctx, func() bool { return t.heeds(strain) || t.places.overdue.Load() > 0 && t.link.flowing(time.Now()) })
}
