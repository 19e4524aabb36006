package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/erasure"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/syncx"
)

func (n *Node) wireErasures() {
	n.erasures = erasure.New(erasure.Config{
		Cluster: n.cluster, Views: n.views, DB: n.db, Eraser: &n.eraser, Merger: n.merger, Logger: n.cfg.Logger,
		Every: n.cfg.EraseEvery, Patience: cmp.Or(n.cfg.DeadAfter, cluster.DefaultDeadAfter), Yield: n.yield,
	})
}

// Erasures reports how far they have come.
func (n *Node) Erasures() *erasure.Service { return n.erasures }

// lastingOrder also waits until no restore can undo the order.
func (n *Node) lastingOrder(ctx context.Context, order shard.Order, dids []string) error {
	if err := n.order(ctx, order, dids); err != nil {
		return err
	}
	return n.backups.SaveOrders(ctx, n.shardsOfDIDs(dids)...)
}

func (n *Node) shardsOfDIDs(dids []string) []int {
	return slices.Collect(maps.Keys(cluster.ByShard(n.cluster, dids, func(did string) string { return did })))
}

// beforeLifting has the shards repeat any orders that they have lost, which would otherwise undo the next one.
func (n *Node) beforeLifting(ctx context.Context, dids []string) error {
	if err := checkDIDs(dids); err != nil {
		return err
	}
	return n.backups.RecallOrders(ctx, n.shardsOfDIDs(dids)...)
}

func (n *Node) liftingOrder(ctx context.Context, order shard.Order, dids []string) error {
	if err := n.beforeLifting(ctx, dids); err != nil {
		return err
	}
	return n.lastingOrder(ctx, order, dids)
}

// Erase deletes accounts with all that is held of them, and ignores them until Unerase. Apps get a purge with the
// status "erased". It returns once nothing of them is served; Erasures tells when they have left the disks.
func (n *Node) Erase(ctx context.Context, dids []string) error {
	if err := n.lastingOrder(ctx, shard.Erase, dids); err != nil || len(dids) == 0 {
		return err
	}
	if !syncx.Sleep(ctx, query.MostStale) { // Identities are read without a barrier.
		return ctx.Err()
	}
	return nil
}

// Unerase leaves erased accounts only untracked, so that Track can bring them back.
func (n *Node) Unerase(ctx context.Context, dids []string) error {
	for _, did := range dids {
		if report, err := n.erasures.Report(ctx, did); err != nil {
			return err
		} else if report.WaitingFor != "" {
			return fmt.Errorf("%w: the erasure of %s is under way, and waits for %s", ErrInvalid, did, report.WaitingFor)
		}
	}
	return n.liftingOrder(ctx, shard.Unerase, dids)
}

// Hide gives accounts the status "blocked" until Unhide, whatever their hosts say.
func (n *Node) Hide(ctx context.Context, dids []string) error {
	return n.lastingOrder(ctx, shard.Hide, dids)
}

// Unhide undoes Hide.
func (n *Node) Unhide(ctx context.Context, dids []string) error {
	return n.liftingOrder(ctx, shard.Unhide, dids)
}

// Exclude adds to what is ruled out. It does nothing if any entry is invalid, and repeats are harmless.
func (n *Node) Exclude(ctx context.Context, list query.Exclusions) error {
	_, err := n.hostNames(list.BlockedHosts)
	if err = errors.Join(err, checkDIDs(slices.Concat(list.Erased, list.Untracked, list.Blocked))); err != nil {
		return err
	}
	return errors.Join(n.Erase(ctx, list.Erased), n.Untrack(ctx, list.Untracked), n.Hide(ctx, list.Blocked), n.HideHosts(ctx, list.BlockedHosts, true))
}
