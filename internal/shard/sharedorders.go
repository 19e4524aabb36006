package shard

import (
	"context"
	"maps"

	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
)

// Shared is what one shard can tell another that has gone back in time.
type Shared struct {
	Orders      []orders.Order
	Collections Collections
}

// Shared also answers in a shard that is closed to reads.
func (l *Leader) Shared(ctx context.Context) (Shared, error) {
	var set orders.Set
	var c Collections
	l.log.Locked(func(h *store.Header) {
		set, c = maps.Clone(l.hiddenHosts.orders), Collections{h.Collections, h.FilterChange.Order}
	})
	return Shared{set.Sorted(), c}, l.log.Settle(ctx)
}

// Learn takes whatever of another shard's is later than this one's.
func (l *Leader) Learn(ctx context.Context, from Shared) error {
	var later bool
	l.log.Locked(func(h *store.Header) { later = from.Collections.Order > h.FilterChange.Order })
	if err := l.MergeOrders(ctx, from.Orders); err != nil || !later {
		return err
	}
	return l.AdoptCollections(ctx, from.Collections)
}

func (l *Leader) mergeShared(ctx context.Context, list []orders.Order) error {
	if len(list) == 0 {
		return nil
	}
	h, same := &l.hiddenHosts, true
	l.log.Locked(func(*store.Header) {
		for _, o := range list {
			known := h.orders[o.Key()]
			same = same && orders.Merge(known, o) == known && h.has(o.Name) == (known.Status == orders.Blocked)
		}
	})
	if same {
		return l.log.Settle(ctx)
	}
	return l.changeSettings(ctx, func(e *entry.Entry) error {
		l.writeShared(e, list, orders.Merge)
		return nil
	})
}

// placeHosts gives new orders about hosts.
func (l *Leader) placeHosts(e *entry.Entry, hosts HostSet) {
	var list []orders.Order
	for host, hidden := range hosts {
		o := orders.Order{Status: orders.Unblocked, Name: host}
		if hidden {
			o.Status = orders.Blocked
		}
		list = append(list, o)
	}
	l.writeShared(e, list, func(known, o orders.Order) orders.Order { return orders.Give(known, o, l.env.Wall.Now()) })
}

// writeShared stores and carries out what decide makes of each order.
func (l *Leader) writeShared(e *entry.Entry, list []orders.Order, decide func(known, o orders.Order) orders.Order) {
	h, hosts := &l.hiddenHosts, HostSet{}
	var rows []orders.Order
	for _, o := range list {
		key := o.Key()
		if o = decide(h.orders[key], o); o != h.orders[key] {
			h.orders[key], rows = o, append(rows, o)
			e.PutOrder(o)
		}
		if key.Topic == orders.HostHiding {
			hosts[o.Name] = o.Status == orders.Blocked
		}
	}
	h.change(e, hosts)
	l.noteOrders(rows)
}
