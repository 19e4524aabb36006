package atmirror

import (
	"context"
	"time"

	"github.com/larkfeed/atmirror/internal/query"
)

// ErrNotRanked is what [Reader.Top] returns while a ranking is being made and there is no recent one. Ask again later.
var ErrNotRanked = query.ErrNotRanked

// Ranking selects the highest counters.
type Ranking struct {
	// Prefix is what their keys start with.
	Prefix []byte
	// Expiring ranks the counters of [Batch.AddUntil], and not those of [Batch.Add].
	Expiring bool
	// Size is how many are wanted, from 1 to 1,000.
	Size int
}

// Top is the result of a [Ranking].
type Top struct {
	// Counters are the highest of those above zero, highest first. Equal ones are in the order of their keys.
	Counters []Counter
	// AsOf says how far they trail: they are from one moment of each shard, and include every change that was visible before then.
	AsOf time.Time
	// Partial has the reasons why they may lack something, as [Engine.Partial] gave them then.
	Partial []string
}

// Top returns a ranking from the node's memory. The first call has the node make it, and gives [ErrNotRanked] if that takes
// over a second. The node then makes it again every 2 seconds, or as much more seldom as keeps all its rankings to a tenth of a
// core, until nobody has asked for a day. A node keeps 32 rankings, so do not let strangers choose them.
func (r *Reader) Top(ctx context.Context, ranking Ranking) (Top, error) {
	top, err := r.inner.Top(ctx, query.Ranking(ranking))
	return Top{convert(top.Counters, counterOf), top.AsOf, top.Gaps.Names()}, err
}

// SumExpiring returns the value of each counter of [Batch.AddUntil]: the sum of its additions that are yet to lapse.
func (r *Reader) SumExpiring(ctx context.Context, keys [][]byte) ([]int64, error) {
	return r.inner.SumExpiring(ctx, keys)
}
