package engine

import (
	"cmp"
	"context"
	"fmt"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/settings"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/store"
)

// wireSettings gives the agreement on settings its way to the shards' leaders.
func (n *Node) wireSettings() {
	registerLoaded(n.cluster, n.db)
	n.settings = settings.New(settings.Config{
		Cluster: n.cluster, Views: n.views, Reads: n.Service, DB: n.db, Logger: n.cfg.Logger,
		Chosen: n.cfg.Chosen, WholeNetwork: n.cfg.WholeNetwork, Collections: n.env.Collections, NamesCollections: len(n.cfg.Collections) > 0, Exclusions: n.cfg.Exclusions,
		BackupTo: n.cfg.Backups.To, FS: n.cfg.FS, Dir: n.cfg.Dir, MergeList: n.mergeList, WaitWhile: n.waitWhile,
		CheckList:     func(list query.Exclusions) (orders.List, error) { return checkList(list, n.hosts.FullName) },
		RestoredScope: n.restoredScope, AwaitPresent: n.awaitPresent,
		Order: onOrder(n, "settings.order", func(ctx context.Context, l *shard.Leader, o shard.SettingsOrder, placed func()) (none, error) {
			return none{}, l.OrderSettings(ctx, o, placed)
		}),
		Follow: onLeader(n, "settings.follow", func(ctx context.Context, l *shard.Leader, hosts []string) error {
			return n.settings.Follow(ctx, l, hosts)
		}),
		Merge: onLeader(n, "orders.merge", func(ctx context.Context, l *shard.Leader, list []orders.Order) error {
			return l.MergeOrders(ctx, list)
		}),
		Gather: onLeader(n, "orders.gather", func(ctx context.Context, l *shard.Leader, _ none) error { return n.settings.GatherTo(ctx, l) }),
		Known: askLeader(n, "orders.known", func(_ context.Context, l *shard.Leader, like []orders.Order) ([]orders.Order, error) {
			return n.local(l.ID()).KnownOrders(like)
		}),
		Returned: query.OnReplica(n.views, "orders.returned", store.View.Returned),
		Shared:   askLeader(n, "orders.shared", func(ctx context.Context, l *shard.Leader, _ none) (shard.Shared, error) { return l.Shared(ctx) }),
	})
}

type headerCall struct {
	header *rpc.Method[none, store.Header]
}

func (n *Node) registerHeaderCall() headerCall {
	return headerCall{query.OnReplica(n.views, "shard.header", func(v store.View, _ none) (store.Header, error) { return v.Header() })}
}

// SetCollections changes the collections that the mirror keeps. "*" stands for all.
func (n *Node) SetCollections(ctx context.Context, patterns []string) error {
	return n.settings.SetCollections(ctx, patterns)
}

// Collections returns those that the mirror keeps, or did a moment ago.
func (n *Node) Collections(ctx context.Context) collections.Filter {
	return n.settings.Collections(ctx)
}

// HideHosts hides every account that is or comes to be on some hosts, or takes that back.
// If ctx ends first, that is done in every shard or in none.
func (n *Node) HideHosts(ctx context.Context, hosts []string, hidden bool) error {
	await, err := n.OrderHosts(ctx, hosts, hidden)
	if err != nil {
		return err
	}
	return await(ctx)
}

// OrderHosts is HideHosts, but returns once the order holds. await waits for the accounts' new status.
func (n *Node) OrderHosts(ctx context.Context, hosts []string, hidden bool) (await func(context.Context) error, err error) {
	names, err := n.hostNames(hosts)
	if len(names) == 0 || err != nil {
		return func(context.Context) error { return nil }, err
	}
	save := n.backups.BeforeOrders(ctx, 0)
	return func(ctx context.Context) error {
		unsaved := save(ctx)
		return cmp.Or(n.settings.Spread(ctx, names), unsaved)
	}, n.settings.OrderHosts(ctx, names, hidden)
}

func (n *Node) hostNames(hosts []string) (names []string, err error) {
	for _, host := range hosts {
		name, err := n.hosts.FullName(host)
		if err != nil {
			return nil, fmt.Errorf("%w host %.100q: %w", ErrInvalid, host, err)
		}
		names = append(names, name)
	}
	return names, nil
}
