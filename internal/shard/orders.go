package shard

import (
	"context"
)

// Order is an operator's instruction about a repo.
type Order uint8

// The orders.
const (
	Track Order = iota
	Untrack
	Resync
)

// Order carries out an instruction.
func (l *Leader) Order(ctx context.Context, order Order, dids []string) error {
	return l.each(ctx, dids, func(_ int, r *repo) {
		switch w := l.world(); {
		case order == Track:
			r.Track(w)
		case w.Chosen && r.ID == 0:
		case order == Untrack:
			r.Untrack()
		default:
			r.Resync(w)
		}
	})
}

// ResyncHost fetches each of a host's loaded repos again.
func (l *Leader) ResyncHost(ctx context.Context, host string) error {
	return l.eachOfHost(ctx, host, func(uint32) bool { return true }, func(r *repo) { r.Resync(l.world()) })
}
