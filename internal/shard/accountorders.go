package shard

import (
	"context"
	"slices"
	"sync"

	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/shard/entry"
)

// mergedAtOnce bounds the repos that one merge has in hand, and the shared orders in one entry.
const mergedAtOnce = 1000

// statusesOf has what each instruction leaves on record.
var statusesOf = map[Order][]orders.Status{
	Track: {orders.Tracked}, Untrack: {orders.Untracked}, Erase: {orders.Erased}, Unerase: {orders.Unerased, orders.Untracked},
	Hide: {orders.Blocked}, Unhide: {orders.Unblocked},
}

// eachOrdered is each for a step that returns orders. Their rows go into the log with the repo's state.
// It calls queued once no later step can come before these.
func (l *Leader) eachOrdered(ctx context.Context, dids []string, step func(i int, r *repo) []orders.Order, queued func()) error {
	if err := l.Present(); err != nil || len(dids) == 0 {
		return err
	}
	l.expectStates(dids)
	var wg sync.WaitGroup
	wg.Add(len(dids))
	for i, did := range dids {
		var rows []orders.Order
		l.send(did, message{
			step: func(r *repo) {
				rows = step(i, r)
				for _, o := range rows {
					r.writes().PutOrder(o)
				}
			},
			done: func(*entry.Ticket) { l.noteOrders(rows); wg.Done() },
		})
	}
	queued()
	if wg.Wait(); l.ctx.Err() != nil {
		return entry.ErrStopped
	}
	return l.log.Settle(ctx)
}

// lastOrder ends the leader if it fails.
func (r *repo) lastOrder(topic orders.Topic) orders.Order {
	r.l.fail(r.await(r.last))
	o, err := r.l.view.Order(orders.Key{Topic: topic, Name: r.DID})
	r.l.fail(err)
	return o
}

// place returns the rows for an instruction that is about to be carried out. A repeat gets a new place too, since the shard may have lost its opposite.
func (r *repo) place(order Order) (rows []orders.Order) {
	if len(statusesOf[order]) == 0 || order == Unerase && r.ErasedAs == 0 {
		return nil
	}
	for _, status := range statusesOf[order] {
		o := orders.Order{Status: status, Name: r.DID}
		rows = append(rows, orders.Give(r.lastOrder(o.Key().Topic), o, r.l.env.Wall.Now()))
	}
	return rows
}

// MergeOrders carries out those of some orders that are later than the shard's own.
func (l *Leader) MergeOrders(ctx context.Context, list []orders.Order) error {
	for chunk := range slices.Chunk(list, mergedAtOnce) {
		var shared, own []orders.Order
		var dids []string
		for _, o := range chunk {
			if o.Key().Topic.Shared() {
				shared = append(shared, o)
			} else {
				own, dids = append(own, o), append(dids, o.Name)
			}
		}
		if err := l.mergeShared(ctx, shared); err != nil {
			return err
		} else if len(own) == 0 {
			continue
		} else if err := l.eachOrdered(ctx, dids, func(i int, r *repo) []orders.Order { return r.merge(own[i]) }, func() {}); err != nil {
			return err
		}
	}
	return nil
}

func (r *repo) merge(o orders.Order) []orders.Order {
	known := r.lastOrder(o.Key().Topic)
	if o = orders.Merge(known, o); o != known {
		r.heed(o)
		return []orders.Order{o}
	} else if o.Status.Excludes() || r.ID == 0 { // A salvage may have kept the row, and lost the state.
		r.heed(o)
	}
	return nil
}

func (r *repo) heed(o orders.Order) {
	switch o.Status {
	case orders.Erased:
		r.Erase()
	case orders.Unerased:
		if r.ErasedAs != 0 {
			r.Unerase()
			r.heed(r.lastOrder(orders.Tracking))
		}
	case orders.Untracked:
		r.Untrack()
	case orders.Tracked, orders.Added:
		r.Track(r.l.world())
	case orders.Blocked, orders.Unblocked:
		r.Hide(o.Status == orders.Blocked)
	}
}

// endErasure also heeds a lifting that was merged while the erasure was under way, as it may be in a backup.
func (r *repo) endErasure(count uint32) {
	r.ErasedIn(count)
	if o := r.lastOrder(orders.Erasure); o.Status.Lifts() {
		r.heed(o)
	}
}
