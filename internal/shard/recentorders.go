package shard

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/larkfeed/atmirror/internal/orders"
)

// keptOrders is how many of their latest orders the shards together remember. It is above what one request can give.
const keptOrders = 40_000

// recentOrders lets an upload of a few orders do without reading them all.
type recentOrders struct {
	mu      sync.Mutex
	list    []orders.Order
	dropped int
}

// noteOrders is called once their rows are in the log.
func (l *Leader) noteOrders(rows []orders.Order) {
	r, keep := &l.settings.recent, keptOrders/max(1, l.env.Shards)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.list = append(r.list, rows...); len(r.list) > 2*keep {
		drop := len(r.list) - keep
		r.list, r.dropped = slices.Clone(r.list[drop:]), r.dropped+drop
	}
}

// OrdersSince returns how many orders this leader has written, all of which the store shows.
// It also returns those after an earlier count, or none if it has forgotten any of them.
func (l *Leader) OrdersSince(ctx context.Context, earlier int) (list []orders.Order, count int, _ error) {
	r := &l.settings.recent
	r.mu.Lock()
	if count = r.dropped + len(r.list); earlier >= r.dropped && earlier < count {
		list = slices.Clone(r.list[earlier-r.dropped:])
	}
	r.mu.Unlock()
	return list, count, cmp.Or(l.log.Settle(ctx), l.ctx.Err())
}
