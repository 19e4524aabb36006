package engine

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/backup/archive"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/settings"
)

// exclusionsFor also reports whether the list may lack some tracks.
func (n *Node) exclusionsFor(ctx context.Context, order Recovery, needed bool) (_ query.Exclusions, losesTracks bool, err error) {
	var kept backup.Kept
	if named, _ := archive.SplitAddress(order.Backup); needed { // A salvage leaves its orders beside it.
		kept, err = backup.KeptExclusions(ctx, n.cfg.Backups.Open, []string{n.cfg.Backups.To, named}, n.ClusterID())
	}
	var list orders.List
	if order.Exclusions != nil {
		if list = *order.Exclusions; order.NoBackup { // The operator's list must do while the store is down.
			err = nil
		}
	} else if needed && (kept.At.IsZero() || n.cfg.Backups.To == "") {
		err = errors.Join(fmt.Errorf("%w: a recovered shard may have lost orders to erase, untrack or hide: "+
			"give the latest list with --exclusions, or --no-exclusions if it has lost none", cluster.ErrRefused), err)
	}
	list.Orders = slices.Concat(kept.Orders, list.Orders)
	named, invalid := checkList(list, n.hosts.FullName)
	if lifted := orders.SetOf(named.Orders).Check(named.Lines(orders.Unplaced)); lifted != nil { // Before any shard is closed.
		invalid = fmt.Errorf("%w: %w", cluster.ErrRefused, lifted)
	}
	return named, needed && n.cfg.Chosen && (n.cfg.Backups.To == "" || !kept.HasAllTracks()), errors.Join(err, invalid)
}

// openShards repeats only the orders that the closed shards may have lost, since others may have been lifted.
func (n *Node) openShards(ctx context.Context, list query.Exclusions, losesTracks bool) error {
	shards := n.closedShards()
	if len(shards) == 0 {
		return nil
	}
	hosts, err := n.repeatOrders(ctx, list, func(s int) bool { _, closed := shards[s]; return closed })
	if err == nil && losesTracks {
		err = n.settings.NoteLostTracks(ctx)
	}
	if err != nil {
		return err
	}
	if first, closed := shards[0]; closed { // The others read the hidden hosts there.
		if err := n.openHiding(ctx, map[int]cluster.Recovered{0: first}, hosts); err != nil {
			return err
		}
	}
	hidden, err := n.HiddenHosts(ctx)
	if err != nil {
		return err
	}
	return n.openHiding(ctx, shards, slices.Collect(maps.Keys(hidden)))
}

// repeatOrders gives the closed shards their part of a list. It returns the hosts that the first must settle before it opens.
func (n *Node) repeatOrders(ctx context.Context, list orders.List, closed func(shard int) bool) (hosts []string, _ error) {
	lines := slices.DeleteFunc(list.All(), func(o orders.Order) bool { return !closed(settings.HomeOf(n.cluster, o)) })
	if err := n.settings.Gather(ctx); err != nil {
		return nil, err
	}
	known, err := n.settings.Known(ctx, slices.DeleteFunc(slices.Clone(lines), func(o orders.Order) bool { return o.Place != orders.Unplaced }))
	if err != nil {
		return nil, err
	}
	known.Add(list.Orders)
	if err := known.Check(lines); err != nil {
		return nil, fmt.Errorf("%w: %w, and repeat this command", cluster.ErrRefused, err)
	} else if err := n.settings.Merge(ctx, lines); err != nil {
		return nil, err
	}
	shared, err := n.settings.Shared(ctx)
	return hostsIn(shared), err
}

// openHiding opens shards once they have hidden the accounts of some hosts.
func (n *Node) openHiding(ctx context.Context, shards map[int]cluster.Recovered, hosts []string) error {
	for s := range shards {
		if err := n.settings.SpreadTo(ctx, s, hosts); err != nil {
			return err
		} else if _, err := n.calls.tickLog.Call(ctx, s, none{}); err != nil { // The log now has the fork.
			return err
		}
	}
	return n.cluster.EndRecovery(ctx, shards)
}
