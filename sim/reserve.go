package sim

import (
	"context"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim/spare"
)

// reserveCores takes cores from bulk work shortly before the traffic rises, and gives them back when it falls.
func (n *Network) reserveCores(ctx context.Context, start time.Time) {
	const notice = 250 * time.Millisecond
	defer spare.Expect(0)
	before := 0.0
	for _, phase := range n.cfg.Traffic {
		syncx.Sleep(ctx, start.Sub(n.clock.now())-notice)
		spare.Expect(max(before, phase.Rate))
		syncx.Sleep(ctx, start.Sub(n.clock.now()))
		spare.Expect(phase.Rate)
		start, before = start.Add(phase.For.D()), phase.Rate
	}
	syncx.Sleep(ctx, start.Sub(n.clock.now()))
}
