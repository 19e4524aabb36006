package replica

import (
	"context"

	"golang.org/x/time/rate"
)

const (
	// yieldingBytes is the most that copies take in a second while they yield to live work.
	yieldingBytes = 50 << 20
	// briefBytes of a snapshot do not yield to overload. Once a small shard is copied its lead can move, which is the cure.
	briefBytes = 128 << 20
)

// sendRate paces one group's stream.
type sendRate struct {
	host    *Host
	limiter *rate.Limiter
	// heedsStrain is not set for a snapshot's sender. Its reads cause no strain, and backfill, which does, yields first.
	heedsStrain bool
	passed      int64
}

// wait returns when n more bytes may pass. They cost at least four times as much while the stream yields:
// stopping would let backfill, which keeps a node on the edge of strain, starve a rebuild.
func (p *sendRate) wait(ctx context.Context, n int) error {
	h := p.host
	p.passed += int64(n)
	if p.heedsStrain && h.strained() || p.passed > briefBytes && h.cfg.Overloaded != nil && h.cfg.Overloaded() {
		n *= max(4, h.cfg.SnapshotBytes/yieldingBytes)
	}
	for ; n > 0; n -= p.limiter.Burst() {
		if err := p.limiter.WaitN(ctx, min(n, p.limiter.Burst())); err != nil {
			return err
		}
	}
	return nil
}
