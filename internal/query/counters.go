package query

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/larkfeed/atmirror/internal/store/layers"
)

// Counter is a counter's key and value.
type Counter = layers.Counter

// counterPage is some shards' shares of some counters, zeros left out. Stopped is its place unless it has no more.
type counterPage struct {
	Counters []Counter
	Stopped  []byte
}

// mostSharesRead bounds what all shards together read for one page, whatever its limit. A page is short
// for that reason only if many shards add to the same counters.
const mostSharesRead = 32 << 10

func usualCounterBytes(r Range) int { return usualScanBytes(scanRequest{Range: r}) }

func listCounters(g groupRead[Range]) (page counterPage, _ error) {
	rows, zeros, limit := layers.Read(g.views, g.app), 0, g.limit(g.args[0].Limit)
	var stop error
	rows.Counters(g.args[0], func(c Counter) bool {
		if c.Value == 0 {
			zeros, stop = zeros+1, g.room.pass()
		} else {
			page.Counters, stop = append(page.Counters, c), g.room.use(len(c.Key))
		}
		if len(page.Counters) == limit || zeros == MaxHidden*len(g.views) {
			page.Stopped = c.Cursor()
		}
		return stop == nil && page.Stopped == nil
	})
	return page, cmp.Or(rows.Close(), stop)
}

// Counters returns a page of the counters in a range that are not zero. The page can be short or
// empty. Give next as After to go on; it is nil after the last page.
func (r *Reader) Counters(ctx context.Context, rg Range) (counters []Counter, next []byte, err error) {
	if rg.Lists() > 1 {
		return nil, nil, fmt.Errorf("%w range: With and Without are for index entries, not counters", ErrInvalid)
	}
	ref, err := r.app(ctx)
	if err != nil {
		return nil, nil, err
	}
	rg.Limit = pageSize(rg.Limit)
	reqs, share := map[int]appRequest[Range]{}, rg
	share.Limit = min(rg.Limit, mostSharesRead/r.q.cluster.Shards())
	for s := range r.q.cluster.Shards() {
		reqs[s] = appRequest[Range]{ref, share}
	}
	pages, err := r.q.calls.counters.jointly(rg.Limit).CallEach(ctx, reqs)
	if err != nil {
		return nil, nil, err
	}
	// A sum is whole only as far as every shard has read.
	order, sums := orderOf(rg), map[string]int64{}
	for _, page := range pages {
		for _, c := range page.Counters {
			sums[string(c.Key)] += c.Value
		}
		if page.Stopped != nil && (next == nil || order(page.Stopped, next) < 0) {
			next = page.Stopped
		}
	}
	for key, sum := range sums {
		if c := (Counter{Key: []byte(key), Value: sum}); sum != 0 && (next == nil || order(c.Cursor(), next) <= 0) {
			counters = append(counters, c)
		}
	}
	slices.SortFunc(counters, func(a, b Counter) int { return order(a.Key, b.Key) })
	if len(counters) > rg.Limit {
		counters, next = counters[:rg.Limit], counters[rg.Limit-1].Cursor()
	}
	return counters, next, nil
}
