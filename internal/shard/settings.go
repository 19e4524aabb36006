package shard

import (
	"cmp"
	"context"
	"slices"

	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Settings is a shard's copy of what holds for the whole mirror. Package settings keeps the copies alike.
type Settings struct {
	Collections Collections
	HiddenHosts HostSet
	// List and RestoreListed are the header's Excluded and RestoreListed. The second stays in the first shard.
	List          uint64
	RestoreListed string
}

// Collections is the list that the mirror keeps, and the number of the order that gave it.
type Collections struct {
	Filter collections.Filter
	Order  uint64
}

// SettingsOrder changes the settings that it does not leave zero. Only the first shard takes one.
type SettingsOrder struct {
	// Collections has the highest order of any shard, which after a restore may be above the first one's.
	Collections   *Collections
	Hosts         HostSet
	List          uint64 // is never set
	RestoreListed string
}

// settingsState is the leader's part in the agreement.
type settingsState struct {
	changed syncx.Signal
	// following is held from reading the first shard's settings until they are written here, so that no older reading follows.
	following syncx.LongMutex
	recent    recentOrders
	chosen    newlyChosen
}

// ReadSettings returns a shard's settings.
func ReadSettings(v store.View) (Settings, error) {
	h, err := v.Header()
	if err != nil {
		return Settings{}, err
	}
	hosts, err := readHiddenHosts(v)
	return Settings{Collections{h.Collections, h.FilterChange.Order}, hosts, h.Excluded, h.RestoreListed}, err
}

// SettingsChanged is raised once an order has been applied.
func (l *Leader) SettingsChanged() syncx.Signal { return l.settings.changed }

// OrderSettings calls placed once no later order can come before this one.
func (l *Leader) OrderSettings(ctx context.Context, o SettingsOrder, placed func()) error {
	return l.changeSettings(ctx, func(e *entry.Entry) error {
		placed()
		e.Header.RestoreListed = cmp.Or(o.RestoreListed, e.Header.RestoreListed)
		l.placeHosts(e, o.Hosts)
		if c := o.Collections; c != nil {
			return l.setCollections(e, Collections{c.Filter, max(e.Header.FilterChange.Order, c.Order) + 1})
		}
		return nil
	})
}

// AdoptCollections takes another shard's collections, unless this one has had a later order.
func (l *Leader) AdoptCollections(ctx context.Context, c Collections) error {
	return l.changeSettings(ctx, func(e *entry.Entry) error { return l.setCollections(e, c) })
}

// FollowSettings gives the shard those of the first, which read must return as they are during its call.
// Hosts are hidden by MergeOrders, which comes first. This shows only those that have no order here, since the first shard may have lost one.
func (l *Leader) FollowSettings(ctx context.Context, read func(context.Context) (Settings, error)) error {
	if l.shard == 0 {
		return nil
	}
	l.settings.following.Lock()
	defer l.settings.following.Unlock()
	want, err := read(ctx)
	if err != nil {
		return err
	}
	changes := func() HostSet {
		changes := HostSet{}
		for host := range *l.hiddenHosts.set.Load() {
			if !want.HiddenHosts[host] && l.hiddenHosts.orders[orders.Key{Topic: orders.HostHiding, Name: host}].Status == "" {
				changes[host] = false
			}
		}
		return changes
	}
	var same bool
	l.log.Locked(func(h *store.Header) {
		same = len(changes()) == 0 && h.FilterChange.Order == want.Collections.Order && slices.Equal(h.Collections, want.Collections.Filter)
	})
	if same {
		return l.log.Settle(ctx)
	}
	return l.changeSettings(ctx, func(e *entry.Entry) error {
		l.hiddenHosts.change(e, changes())
		return l.setCollections(e, want.Collections)
	})
}

func (l *Leader) changeSettings(ctx context.Context, change func(*entry.Entry) error) error {
	var refusal error
	err := l.log.Commit(ctx, func(e *entry.Entry) {
		refusal = change(e)
		e.After(l.settings.changed.Raise)
	})
	return cmp.Or(err, refusal)
}
