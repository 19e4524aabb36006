package engine

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/backup/archive"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/query"
)

func (n *Node) exclusionsFor(ctx context.Context, order Recovery, needed bool) (query.Exclusions, error) {
	var list archive.List
	var at time.Time
	var err error
	if needed && n.cfg.Backups.To != "" {
		list, at, err = backup.KeptExclusions(ctx, n.cfg.Backups.Open, n.cfg.Backups.To, n.ClusterID())
	}
	if order.Exclusions != nil {
		if list.Add(archive.List(*order.Exclusions)); order.NoBackup { // The operator's list must do while the store is down.
			err = nil
		}
	} else if needed && at.IsZero() {
		err = errors.Join(fmt.Errorf("%w: a recovered shard may have lost orders to erase, untrack or hide: "+
			"give the latest list with --exclusions, or --no-exclusions if it has lost none", cluster.ErrRefused), err)
	}
	return query.Exclusions(list), errors.Join(err, checkLeftList(query.Exclusions(list)))
}

// openShards repeats only the orders that the closed shards may have lost, since others may have been lifted.
func (n *Node) openShards(ctx context.Context, list query.Exclusions) error {
	shards := n.closedShards()
	if len(shards) == 0 {
		return nil
	}
	for _, dids := range []*[]string{&list.Erased, &list.Untracked, &list.Blocked} {
		*dids = slices.DeleteFunc(*dids, func(did string) bool { return shards[n.cluster.ShardOf(did)].At == 0 })
	}
	if shards[0].At == 0 {
		list.BlockedHosts = nil
	}
	if err := (backupLeaders{n}).Exclude(ctx, archive.List(list)); err != nil {
		return err
	}
	if first, closed := shards[0]; closed { // The others read the hidden hosts there.
		if names, err := n.hostNames(list.BlockedHosts); err != nil {
			return err
		} else if err := n.openHiding(ctx, map[int]cluster.Recovered{0: first}, names); err != nil {
			return err
		}
	}
	hidden, err := n.HiddenHosts(ctx)
	if err != nil {
		return err
	}
	return n.openHiding(ctx, shards, slices.Collect(maps.Keys(hidden)))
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
