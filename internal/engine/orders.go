package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/settings"
	"github.com/larkfeed/atmirror/internal/shard"
)

// ordering carries the operator's instructions.
type ordering struct {
	order      *rpc.Method[orderRequest, none]
	resyncHost *rpc.Method[string, none]
}

type orderRequest struct {
	Order shard.Order
	DIDs  []string
}

func (n *Node) registerOrdering() ordering {
	return ordering{
		order: onOrder(n, "repo.order", func(ctx context.Context, l *shard.Leader, r orderRequest, placed func()) (none, error) {
			return none{}, l.Order(ctx, r.Order, r.DIDs, placed)
		}),
		resyncHost: onLeader(n, "host.resync", func(ctx context.Context, l *shard.Leader, host string) error {
			return l.ResyncHost(ctx, host)
		}),
	}
}

// Track adds repos to the mirror. Repeats are harmless.
func (n *Node) Track(ctx context.Context, dids []string) error {
	if !n.onlyHastens(ctx, dids) {
		return n.lastingOrder(ctx, shard.Track, dids)
	} else if err := n.order(ctx, shard.Track, dids); err != nil || n.onlyHastens(ctx, dids) {
		return err
	}
	return n.backups.SaveOrders(ctx, n.shardsOfDIDs(dids)...)
}

func (n *Node) keepEarlyTracks(l *shard.Leader, notes []orders.Order) error {
	err := n.settings.Merge(l.Context(), notes)
	_ = n.backups.SaveOrders(l.Context(), 0, l.ID()) // The schedule tries again each minute.
	return err
}

// onlyHastens reports whether a Track need not wait for the bucket: a mirror of the whole network would find the accounts anyway.
func (n *Node) onlyHastens(ctx context.Context, dids []string) bool {
	if n.cfg.Chosen || n.cfg.Backups.To == "" || checkDIDs(dids) != nil {
		return false
	}
	known, err := n.settings.Known(ctx, orders.List{Untracked: dids}.Lines(orders.Unplaced))
	return err == nil && !slices.ContainsFunc(known.Sorted(), func(o orders.Order) bool { return o.Status != orders.Added })
}

// Untrack deletes repos from the mirror and ignores them until Track. Apps get
// a purge with the status "untracked".
func (n *Node) Untrack(ctx context.Context, dids []string) error {
	return n.lastingOrder(ctx, shard.Untrack, dids)
}

// Resync fetches a repo again, without waiting for any backoff.
func (n *Node) Resync(ctx context.Context, did string) error {
	return n.order(ctx, shard.Resync, []string{did})
}

// ResyncHost fetches each loaded repo of a host again, and lists the host for others.
func (n *Node) ResyncHost(ctx context.Context, host string) error {
	name, err := hosts.Name(host)
	if err != nil {
		return fmt.Errorf("%w host: %w", ErrInvalid, err)
	}
	if _, err := n.calls.resyncHost.CallAll(ctx, name); err != nil {
		return err
	}
	if err := n.hosts.Sweep(ctx, name); !errors.Is(err, hosts.ErrUnknownHost) {
		return err
	}
	return nil // A mirror of chosen repos lists only some hosts.
}

func (n *Node) order(ctx context.Context, order shard.Order, dids []string) error {
	if err := checkDIDs(dids); err != nil {
		return err
	}
	parts := cluster.ByShard(n.cluster, dids, func(did string) string { return did })
	return settings.InChunks(ctx, n.cluster, parts, func(ctx context.Context, s int, chunk []string) error {
		_, err := n.calls.order.Call(ctx, s, orderRequest{order, chunk})
		return err
	})
}

// RefusingTypos has an order that rules accounts out refuse a mistyped DID, unless the
// mirror has a repo of that name. Success would leave the account that was meant in place.
func (n *Node) RefusingTypos(order func(context.Context, []string) error) func(context.Context, []string) error {
	return func(ctx context.Context, dids []string) error {
		for _, did := range dids {
			if typo := atp.CheckDID(did); typo != nil && atp.ValidDID(did) { // The order itself refuses an invalid one.
				if _, err := n.Repo(ctx, did); errors.Is(err, query.ErrUnknownRepo) {
					return fmt.Errorf("%w DID: %w", ErrInvalid, typo)
				} else if err != nil {
					return err
				}
			}
		}
		return order(ctx, dids)
	}
}

func checkDIDs(dids []string) error {
	for _, did := range dids {
		if !atp.ValidDID(did) {
			return fmt.Errorf("%w DID %.100q", ErrInvalid, did)
		}
	}
	return nil
}
