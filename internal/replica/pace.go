package replica

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/sched"
)

// strainedBytes is the most that copies take in a second while this node's store is under strain.
const strainedBytes = 50 << 20

// sendRate paces one group's stream.
type sendRate struct {
	host    *Host
	limiter *rate.Limiter
	// heedsStrain is not set for a snapshot's sender. Its reads cause no strain, and backfill, which does, yields first.
	heedsStrain bool
}

// waiter returns a function that waits until n more bytes may pass. They cost at least four times as much under strain:
// stopping would let backfill, which keeps a node on the edge of strain, starve a rebuild.
func (p sendRate) waiter(ctx context.Context) func(n int) error {
	h := p.host
	ctx = h.cfg.Sched.For(ctx, sched.Rebuild)
	return func(n int) error {
		if err := sched.Transfer(ctx, n); err != nil {
			return err
		} else if p.heedsStrain && h.strained() {
			n *= max(4, h.cfg.SnapshotBytes/strainedBytes)
		}
		defer sched.Idled(ctx, time.Now())
		for ; n > 0; n -= p.limiter.Burst() {
			if err := p.limiter.WaitN(ctx, min(n, p.limiter.Burst())); err != nil {
				return err
			}
		}
		return nil
	}
}
