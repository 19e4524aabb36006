package permit

import (
	"context"
	"time"

	"github.com/larkfeed/atmirror/internal/hosts/limiter/budget"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// HandOver tells the present owners of the pauses that hosts have asked of a desk which could not save them.
// It says so for a while, since a report may be lost, or reach a desk that is about to close.
func (b *Broker) HandOver(ctx context.Context, d *Desk) {
	const repeatFor = 10 * time.Second
	pauses := d.pauses()
	for began := time.Now(); len(pauses) > 0 && time.Since(began) < repeatFor && ctx.Err() == nil; syncx.Sleep(ctx, keepAlive) {
		b.mu.Lock()
		for key, until := range pauses {
			if left := until - d.now(); left > 0 {
				b.touchLocked(key).report(budget.Report{Route: key.route, Outcome: budget.Unused, Headers: budget.Headers{RetryAfter: left}})
			}
		}
		b.mu.Unlock()
	}
}

func (d *Desk) pauses() map[lineKey]budget.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	pauses, now := map[lineKey]budget.Time{}, d.now()
	for host, a := range d.accounts {
		for route := range budget.Route(budget.NumRoutes) {
			if until := a.budget.AskedToWait(route); until > now {
				pauses[lineKey{host, route}] = until
			}
		}
	}
	return pauses
}
