package shard

import (
	"context"

	"github.com/larkfeed/atmirror/internal/orders"
)

// Order is an operator's instruction about a repo.
type Order uint8

// The orders.
const (
	Track Order = iota
	Untrack
	Resync
	Erase
	Unerase
	Hide
	Unhide
	// Introduce is Track for the repos in a node's settings. It undoes no Untrack.
	Introduce
)

// ID is the shard's number.
func (l *Leader) ID() int { return int(l.shard) }

// Confirm returns nil if this node still led the shard at some moment during the call.
func (l *Leader) Confirm(ctx context.Context) error { return l.log.Lead.Confirm(ctx) }

// Order carries out an instruction. It calls placed once no later one can come before it.
func (l *Leader) Order(ctx context.Context, order Order, dids []string, placed func()) error {
	return l.eachOrdered(ctx, dids, func(_ int, r *repo) []orders.Order {
		rows := r.place(order)
		switch w := l.world(); {
		case order == Introduce && r.Removed():
		case order == Track, order == Introduce:
			r.Track(w)
		case order == Unerase:
			r.Unerase()
		case order == Resync:
			r.Resync(w)
		default:
			r.heed(rows[0])
		}
		return rows
	}, placed)
}

// ResyncHost fetches each of a host's loaded repos again.
func (l *Leader) ResyncHost(ctx context.Context, host string) error {
	return l.eachOfHost(ctx, host, func(uint32) bool { return true }, func(r *repo) { r.Resync(l.world()) })
}
