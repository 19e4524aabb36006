package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// A node's setting only gives a new mirror its collections. From then on the shards' headers say which it
// keeps. An order to change them holds once the first shard has it, whose leader passes it on to the others.

// maxFilterBytes bounds a list of collections, which is written with each log entry.
const maxFilterBytes = 4 << 10

type collectionCalls struct {
	orderCollections  *rpc.Method[collectionsOrder, none]
	followCollections *rpc.Method[collectionsOrder, none]
	header            *rpc.Method[none, store.Header]
	shardFilters      *rpc.Method[none, []collections.Filter]
	filters           *rpc.NodeMethod[none, []collections.Filter]
}

type collectionsOrder struct {
	Filter collections.Filter
	Order  uint64
}

func (n *Node) registerCollectionCalls() collectionCalls {
	n.cluster.Calls().KeepErrors(shard.ErrTooManyFilters)
	return collectionCalls{
		orderCollections: onOrder(n, "collections.order", func(ctx context.Context, l *shard.Leader, o collectionsOrder, _ func()) (none, error) {
			return none{}, l.OrderCollections(ctx, o.Filter, o.Order)
		}),
		followCollections: onLeader(n, "collections.follow", func(ctx context.Context, l *shard.Leader, o collectionsOrder) error {
			return l.FollowCollections(ctx, o.Filter, o.Order)
		}),
		header:       query.OnReplica(n.views, "shard.header", func(v store.View, _ none) (store.Header, error) { return v.Header() }),
		shardFilters: query.OnReplica(n.views, "shard.filters", func(v store.View, _ none) ([]collections.Filter, error) { return filtersOf(v) }),
		filters: rpc.RegisterNode(n.cluster.Calls(), "collections.filters", func(context.Context, none) ([]collections.Filter, error) {
			return n.localFilters(), nil
		}),
	}
}

// SetCollections changes the collections that the mirror keeps. "*" stands for all.
func (n *Node) SetCollections(ctx context.Context, patterns []string) error {
	filter, err := collections.Parse(patterns)
	switch text := strings.TrimSpace(strings.Join(patterns, "")); {
	case err != nil:
		return fmt.Errorf("%w collections: %w", query.ErrInvalid, err)
	case text == "":
		return fmt.Errorf(`%w collections: name at least one, or "*" for all`, query.ErrInvalid)
	case len(text) > maxFilterBytes:
		return fmt.Errorf("%w collections: the list may take %d bytes at most; use prefixes", query.ErrInvalid, maxFilterBytes)
	}
	before, err := n.Progress(ctx)
	if err != nil {
		return err
	}
	if _, err := n.calls.orderCollections.Call(ctx, 0, collectionsOrder{filter, before.Kept.Changes}); errors.Is(err, shard.ErrTooManyFilters) {
		return fmt.Errorf("%w collections: %w", query.ErrInvalid, err)
	} else if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, scopePatience)
	defer cancel()
	n.spreadCollections(ctx) // A shard that misses this hears from the first one's leader.
	return nil
}

// spreadCollections gives every shard the latest order, and reports whether all have it.
func (n *Node) spreadCollections(ctx context.Context) bool {
	p, err := n.Progress(ctx)
	if err == nil && !p.Kept.Agreed() {
		_, err = n.calls.followCollections.CallAll(ctx, collectionsOrder{p.Kept.Collections, p.Kept.Changes})
	}
	return err == nil
}

// keepCollectionsAgreed runs on the first shard's leader. Shards may also disagree in
// a restored cluster, and in one whose founders had different settings.
func (n *Node) keepCollectionsAgreed(ctx context.Context) {
	var spread *uint64
	for syncx.Sleep(ctx, time.Second) {
		h, err := n.local(0).Header()
		if err == nil && h.Format != 0 && (spread == nil || *spread != h.Fitting.Order) && n.spreadCollections(ctx) {
			spread = &h.Fitting.Order
		}
	}
}

// Collections returns those that the mirror keeps, or did a moment ago. If the first shard does not answer, this node's word stands in.
func (n *Node) Collections(ctx context.Context) collections.Filter {
	local, stored := n.storedCollections()
	if stored && len(local) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if h, err := n.calls.header.Call(ctx, 0, none{}); err == nil && h.Format != 0 {
		return h.Collections
	}
	return n.localCollections()
}

// localCollections returns those of the latest order that this node's shards have, or else its setting.
func (n *Node) localCollections() collections.Filter {
	if kept, stored := n.storedCollections(); stored {
		return kept
	}
	return n.env.Collections
}

func (n *Node) storedCollections() (kept collections.Filter, stored bool) {
	var order uint64
	for s := range n.Shards() {
		if h, err := n.local(s).Header(); err == nil && h.Format != 0 && (!stored || h.Fitting.Order > order) {
			kept, order, stored = h.Collections, h.Fitting.Order, true
		}
	}
	return kept, stored
}

// localFilters returns every list of collections that this node's shards have had.
func (n *Node) localFilters() (all []collections.Filter) {
	for s := range n.Shards() {
		filters, _ := filtersOf(n.local(s)) // A row that cannot be read says nothing.
		all = append(all, slices.DeleteFunc(filters, func(f collections.Filter) bool { return hasFilter(all, f) })...)
	}
	return all
}

func filtersOf(v store.View) ([]collections.Filter, error) {
	h, err := v.Header()
	if err != nil || h.Format == 0 {
		return nil, err
	}
	return v.Filters(&h)
}

func hasFilter(all []collections.Filter, filter collections.Filter) bool {
	return slices.ContainsFunc(all, func(f collections.Filter) bool { return slices.Equal(f, filter) })
}

// checkCollections refuses a setting that the mirror has never had, since whoever gave it expects a change.
// An earlier one will do, so that a node can restart unattended. A start that is refused already does not wait to be sure.
func (n *Node) checkCollections(ctx context.Context, refused bool) error {
	name := func(f collections.Filter) string { return cmp.Or(strings.Join(f, ","), "*") }
	for setting := n.env.Collections; ; {
		had, all := n.askFilters(ctx, setting)
		if len(had) == 0 || hasFilter(had, setting) {
			return nil
		} else if all || refused {
			return fmt.Errorf(`this mirror was created for the collections %q, not %q: start it with that setting, and change them with "collections set" (in Go: SetCollections)`,
				name(had[0]), name(setting))
		}
		n.cfg.Logger.Warn("waiting for the other nodes to say whether the mirror has had this list of collections; its first list needs no wait",
			"setting", name(setting), "first", name(had[0]))
		if !syncx.Sleep(ctx, time.Second) {
			return ctx.Err()
		} else if err := n.cluster.Err(); err != nil {
			return err
		}
	}
}

// askFilters collects the lists that the mirror has had, until it finds the one sought, and reports whether they are all.
// Any node may have missed an order, but not the first shard.
func (n *Node) askFilters(ctx context.Context, sought collections.Filter) (had []collections.Filter, all bool) {
	if had = n.localFilters(); hasFilter(had, sought) || n.cluster.Size() == 1 {
		return had, true
	}
	asking, cancel := context.WithTimeout(ctx, scopePatience)
	defer cancel()
	for _, peer := range n.calls.filters.CallNodes(asking, none{}) {
		had = append(had, peer.Resp...)
	}
	if len(had) == 0 || hasFilter(had, sought) {
		return had, false
	}
	asking, cancel = context.WithTimeout(ctx, scopePatience)
	defer cancel()
	first, err := n.calls.shardFilters.Call(asking, 0, none{})
	return append(had, first...), err == nil
}
