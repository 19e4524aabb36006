package shard

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// hiddenHosts is the hosts that the operator has hidden. Each step of a repo heeds them, and after
// an order the host stays on the list store.UnsettledHost until all its repos have had a step.
type hiddenHosts struct {
	set     atomic.Pointer[HostSet] // is replaced by each order, under the log's lock
	ordered syncx.Signal
	orders  orders.Set // the shared ones, under the log's lock
}

// HostSet says of each host whether it is hidden.
type HostSet = map[string]bool

func (h *hiddenHosts) has(host string) bool { return (*h.set.Load())[host] }

func (h *hiddenHosts) load(v store.View) error {
	set, err := readHiddenHosts(v)
	h.set.Store(&set)
	if h.ordered = syncx.NewSignal(); err == nil {
		h.orders, err = v.Orders(orders.HostHiding)
	}
	return err
}

func readHiddenHosts(v store.View) (HostSet, error) {
	entries, err := v.Exclusions(store.Excluded{In: store.HiddenHost}, store.HiddenHost, math.MaxInt)
	set := HostSet{}
	for _, e := range entries {
		set[e.Name] = true
	}
	return set, err
}

// change hides or shows each of some hosts.
func (h *hiddenHosts) change(e *entry.Entry, changes HostSet) {
	if len(changes) == 0 {
		return
	}
	set := maps.Clone(*h.set.Load())
	for host, hidden := range changes {
		if set[host] != hidden {
			if set[host] = true; !hidden {
				delete(set, host)
			}
			e.SetExcluded(store.Excluded{In: store.HiddenHost, Name: host}, hidden)
			e.SetExcluded(store.Excluded{In: store.UnsettledHost, Name: host}, true)
		}
	}
	h.set.Store(&set)
	e.After(h.ordered.Raise)
}

// AwaitHosts waits until the accounts of some hosts have been hidden or shown. The work goes on if ctx ends.
func (l *Leader) AwaitHosts(ctx context.Context, hosts []string) (err error) {
	for _, host := range hosts {
		for unsettled := true; unsettled && err == nil; {
			unsettled, err = l.view.IsExcluded(store.Excluded{In: store.UnsettledHost, Name: host})
			if unsettled && !syncx.Sleep(ctx, 20*time.Millisecond) {
				err = ctx.Err()
			}
		}
	}
	return err
}

func (l *Leader) tendHiddenHosts() error {
	for {
		if err := l.settleHosts(); err != nil {
			return err
		}
		select {
		case <-l.hiddenHosts.ordered:
		case <-l.ctx.Done():
			return nil
		}
	}
}

func (l *Leader) settleHosts() error {
	set := l.hiddenHosts.set.Load()
	hosts, err := l.view.Exclusions(store.Excluded{In: store.UnsettledHost}, store.UnsettledHost, math.MaxInt)
	if len(hosts) == 0 || err != nil {
		return err
	}
	// The store does not show yet what the repos in hand are doing.
	l.mu.Lock()
	inHand := slices.Collect(maps.Keys(l.repos))
	l.mu.Unlock()
	err = l.each(l.ctx, inHand, func(int, *repo) {})
	shown := false
	for _, host := range hosts {
		if !(*set)[host.Name] {
			shown = true
		} else if err == nil {
			err = l.eachOfHost(l.ctx, host.Name, func(uint32) bool { return true }, func(*repo) {})
		}
	}
	if shown && err == nil {
		err = l.showUnhidden()
	}
	if err != nil {
		return err
	}
	return l.log.Commit(l.ctx, func(e *entry.Entry) {
		if l.hiddenHosts.set.Load() == set { // Otherwise another round follows.
			for _, host := range hosts {
				e.SetExcluded(host, false)
			}
		}
	})
}

// showUnhidden reads every state, since no index leads from a host to its repos that are not loaded.
func (l *Leader) showUnhidden() (err error) {
	const atOnce = 1000
	for after, more := "", true; more && err == nil; {
		var dids []string
		err = l.view.States(after, func(did string, s *actor.State) bool {
			if after = did; s.HostHidden && !l.hiddenHosts.has(s.Host) {
				dids = append(dids, did)
			}
			return len(dids) < atOnce && l.ctx.Err() == nil
		})
		if more = len(dids) == atOnce; err == nil {
			err = l.each(l.ctx, dids, func(int, *repo) {})
		}
	}
	return err
}
