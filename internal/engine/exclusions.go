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
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/syncx"
)

func (n *Node) wireErasures() {
	n.erasures = erasure.New(erasure.Config{
		Cluster: n.cluster, Views: n.views, DB: n.db, Eraser: &n.eraser, Merger: n.merger, Logger: n.cfg.Logger,
		Every: n.cfg.EraseEvery, Patience: cmp.Or(n.cfg.DeadAfter, cluster.DefaultDeadAfter), Wall: &n.env.Wall, Yield: n.yield,
	})
	n.erasures.Await(n.RankingsHeed(n.erasures.Counts))
}

// Erasures reports how far they have come.
func (n *Node) Erasures() *erasure.Service { return n.erasures }

// lastingOrder also waits until no restore can undo the order.
func (n *Node) lastingOrder(ctx context.Context, order shard.Order, dids []string) error {
	if err := checkDIDs(dids); err != nil {
		return err
	}
	save := n.backups.BeforeOrders(ctx, n.shardsOfDIDs(dids)...)
	if err := n.order(ctx, order, dids); err != nil {
		return err
	}
	return save(ctx)
}

func (n *Node) shardsOfDIDs(dids []string) []int {
	return slices.Collect(maps.Keys(cluster.ByShard(n.cluster, dids, func(did string) string { return did })))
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

// Unerase leaves erased accounts only untracked, so that Track can bring them back. Repeats are harmless.
func (n *Node) Unerase(ctx context.Context, dids []string) error {
	if err := checkDIDs(dids); err != nil {
		return err
	}
	known, err := n.settings.Known(ctx, orders.List{Erased: dids}.Lines(orders.Unplaced))
	if err != nil {
		return err
	}
	for _, did := range dids {
		repeated := known[orders.Key{Topic: orders.Erasure, Name: did}].Status.Lifts()
		if report, err := n.erasures.Report(ctx, did); err != nil && (!repeated || !errors.Is(err, erasure.ErrNotErased)) {
			return err
		} else if report.WaitingFor != "" {
			return fmt.Errorf("%w: the erasure of %s is under way, and waits for %s", ErrInvalid, did, report.WaitingFor)
		}
	}
	return n.lastingOrder(ctx, shard.Unerase, dids)
}

// Hide gives accounts the status "blocked" until Unhide, whatever their hosts say.
func (n *Node) Hide(ctx context.Context, dids []string) error {
	return n.lastingOrder(ctx, shard.Hide, dids)
}

// Unhide undoes Hide.
func (n *Node) Unhide(ctx context.Context, dids []string) error {
	return n.lastingOrder(ctx, shard.Unhide, dids)
}
