package feed

import (
	"context"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
)

// renewEvery lets several renewals of a hold fail.
const renewEvery = changelog.HoldFor / 8

// keepHold renews the hold on the logs that reading history needs. Only a reader that
// is being read calls it, so a client that has died or stalled lets go.
func (sub *Subscription) keepHold() {
	now, last := time.Since(sub.began), sub.renewed.Load()
	if now-time.Duration(last) < renewEvery || !sub.renewed.CompareAndSwap(last, int64(now)) {
		return
	}
	for _, l := range sub.feeds {
		sub.done.Go(func() {
			ctx, cancel := context.WithTimeout(sub.ctx, renewEvery)
			defer cancel()
			_ = sub.service.node.Ack(ctx, l.shard, []changelog.Acked{{Name: sub.name, Hold: true}}) // If none gets through, the reader lapses.
		})
	}
}
