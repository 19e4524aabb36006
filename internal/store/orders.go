package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"strconv"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/internal/pack"
	"github.com/larkfeed/atmirror/internal/version"
)

// From version.Sixth on, the last order for each key has a row. An exclusion that has none counts as the earliest order.

var (
	listOfTopic  = map[orders.Topic]Exclusion{orders.Erasure: Erased, orders.Tracking: Untracked, orders.Hiding: Hidden, orders.HostHiding: HiddenHost}
	statusOfList = map[Exclusion]orders.Status{Erased: orders.Erased, Untracked: orders.Untracked, Hidden: orders.Blocked, HiddenHost: orders.Blocked}
)

func (s Shard) orderKey(k orders.Key) kv.Key {
	return s.Key(kv.TagOrder).Tag(byte(k.Topic)).Str(k.Name)
}

// PutOrder replaces the order with the same key.
func (w *Writes) PutOrder(o orders.Order) {
	w.Set(w.Shard.orderKey(o.Key()), kv.Key(nil).U64(uint64(o.Place)).Str(string(o.Status)))
}

func decodeOrder(name string, value []byte) (orders.Order, error) {
	if len(value) <= 8 {
		return orders.Order{}, errors.New("the row of an order is too short")
	}
	return orders.Order{Status: orders.Status(value[8:]), Name: name, Place: orders.Place(binary.BigEndian.Uint64(value))}, nil
}

// noEarlyList is [Header.Excluded] in a shard from before version.Sixth that took no list.
const noEarlyList = 1

// EarlyList is [Header.Excluded] as a leader will save it: a replica can be read before that. Any digest shows that liftings may have left no row.
func (h *Header) EarlyList() uint64 {
	if h.Excluded == 0 && h.Format != 0 && h.Format < version.Sixth {
		return noEarlyList
	}
	return h.Excluded
}

// TakenList is the order which says that the mirror has taken a list.
func TakenList(digest uint64) orders.Order {
	return orders.Order{Status: orders.Taken, Name: strconv.FormatUint(digest, 16), Place: orders.Earliest}
}

func (e Excluded) order() orders.Order {
	return orders.Order{Status: statusOfList[e.In], Name: e.Name, Place: orders.Earliest}
}

// Order returns the last order with a key, or zero.
func (v View) Order(k orders.Key) (o orders.Order, err error) {
	found, err := v.Get(v.Shard.orderKey(k), func(value []byte) (err error) { o, err = decodeOrder(k.Name, value); return err })
	if found || err != nil {
		return o, err
	} else if k.Topic == orders.Lists {
		h, err := v.Header()
		if taken := TakenList(h.Excluded); taken.Name == k.Name {
			o = taken
		}
		return o, err
	}
	e := Excluded{listOfTopic[k.Topic], k.Name}
	if found, err = v.IsExcluded(e); found {
		o = e.order()
	}
	return o, err
}

// KnownOrders returns those that the shard has with the keys of some others.
func (v View) KnownOrders(like []orders.Order) (known []orders.Order, _ error) {
	for _, other := range like {
		if o, err := v.Order(other.Key()); err != nil {
			return nil, err
		} else if o.Status != "" {
			known = append(known, o)
		}
	}
	return known, nil
}

// LacksTracks reports whether [orders.LostTracks] is on.
func (v View) LacksTracks() (bool, error) {
	known, err := v.KnownOrders(orders.LostTracks.Orders())
	return orders.SetOf(known).IsOn(orders.LostTracks), err
}

// Returned picks the exclusions that may have been lifted before that left a row.
func (v View) Returned(list []orders.Order) (returned []orders.Order, _ error) {
	h, err := v.Header()
	if err != nil {
		return nil, err
	}
	early := h.EarlyList() != 0 || v.hasEarlyPacks()
	for _, o := range list {
		if may, err := v.mayBeLifted(o, early); err != nil {
			return nil, err
		} else if may {
			returned = append(returned, o)
		}
	}
	return returned, nil
}

// hasEarlyPacks tells the age of a shard whose raise to version 6 left no mark. That version also brought the packs'
// checksums, and the oldest copies, which come first, keep their packs for as long as their owners leave them alone.
func (v View) hasEarlyPacks() (found bool) {
	left := 64
	_ = v.ScanValues(v.Shard.Key(kv.TagPack), nil, func(_, packed []byte) error { // Damage must not stop an order.
		if found, left = len(pack.WithoutSum(packed)) == len(packed), left-1; found || left == 0 {
			return errStop
		}
		return nil
	})
	return found
}

// mayBeLifted knows of a purge and a second load. But an unhide, or a lifting before the first load, left nothing. So in a shard from those days any may be.
func (v View) mayBeLifted(o orders.Order, early bool) (bool, error) {
	last, err := v.Order(o.Key())
	if err != nil || last.Status != "" && last.Status != orders.Added {
		return false, err
	} else if o.Key().Topic == orders.HostHiding {
		return early, nil
	}
	state, err := v.State(o.Name)
	if err != nil || state.Rev == 0 || state.Removed() {
		return false, err
	} else if o.Status == orders.Blocked {
		return early, nil
	}
	var loads []Load
	if last, err = v.Order(orders.Key{Topic: orders.Tracking, Name: o.Name}); err == nil && state.InLog.Load != 0 {
		loads, err = v.Loads(ChangeLog{}, state.InLog.Load-1, state.InLog.Load, 1)
	}
	return !last.Status.Lifts() && (early || actor.IsRemoval(state.InLog.Reason) || len(loads) > 0 && loads[0].Returned), err
}

// OrderRows returns up to n of the orders that have rows, after a key.
func (v View) OrderRows(after orders.Key, n int) (rows []orders.Order, err error) {
	err = v.ScanValues(v.Shard.Key(kv.TagOrder), kv.After([]byte(kv.Key{byte(after.Topic)}.Str(after.Name))), func(rest, value []byte) error {
		o, err := decodeOrder(string(rest[1:]), value)
		if err != nil {
			return err
		}
		rows = append(rows, o)
		return StopUnless(len(rows) < n)
	})
	return rows, err
}

// OrdersIn returns those that a batch of the shard's rows sets.
func (s Shard) OrdersIn(batch []byte) (all []orders.Order, failure error) {
	rows, lists := s.Key(kv.TagOrder), s.Key(kv.TagExclusion)
	err := kv.EachRow(batch, func(row kv.Row) {
		if rest, found := bytes.CutPrefix(row.Key, rows); found && !row.Deleted {
			o, err := decodeOrder(string(rest[1:]), row.Value)
			all, failure = append(all, o), errors.Join(failure, err)
		} else if rest, found := bytes.CutPrefix(row.Key, lists); found && !row.Deleted && Exclusion(rest[0]) <= HiddenHost {
			all = append(all, Excluded{Exclusion(rest[0]), string(rest[1:])}.order())
		}
	})
	return all, errors.Join(err, failure)
}

// Orders returns all of them from a topic on. Of hosts that have no row, only the first shard's word counts.
func (v View) Orders(from orders.Topic) (orders.Set, error) {
	last := Hidden
	if v.Shard == 0 {
		last = HiddenHost
	}
	rows, err := v.OrderRows(orders.Key{Topic: from}, math.MaxInt)
	excluded, listErr := v.Exclusions(Excluded{In: listOfTopic[from]}, last, math.MaxInt)
	for _, e := range excluded {
		rows = append(rows, e.order())
	}
	h, headerErr := v.Header()
	if h.Excluded != 0 {
		rows = append(rows, TakenList(h.Excluded))
	}
	return orders.SetOf(rows), errors.Join(err, listErr, headerErr)
}
