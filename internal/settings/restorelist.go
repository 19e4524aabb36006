package settings

import (
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/store"
)

// Loaded reads the orders in the shards that a restore has loaded, which have no leaders yet.
type Loaded struct {
	call *rpc.NodeMethod[[]orders.Order, []orders.Order]
	last *rpc.NodeMethod[none, orders.Place]
}

// RegisterLoaded is for a node that restores, and so has no Service.
func RegisterLoaded(c *cluster.Cluster, db *pebble.DB) Loaded {
	return Loaded{rpc.RegisterNode(c.Calls(), "orders.loaded", func(_ context.Context, like []orders.Order) (all []orders.Order, _ error) {
		for i, o := range like {
			known, err := store.View{Shard: store.Shard(HomeOf(c, o)), Reader: db}.KnownOrders(like[i : i+1])
			if err != nil {
				return nil, err
			}
			all = append(all, known...)
		}
		return all, nil
	}), rpc.RegisterNode(c.Calls(), "orders.last", func(context.Context, none) (last orders.Place, _ error) {
		for shard := range c.Shards() {
			all, err := store.View{Shard: store.Shard(shard), Reader: db}.Orders(orders.Erasure)
			if err != nil {
				return 0, err
			}
			for _, o := range all {
				if o.Status.Excludes() {
					last = max(last, o.Place)
				}
			}
		}
		return last, nil
	})}
}

// LastPlace returns that of the latest exclusion.
func (l Loaded) LastPlace(ctx context.Context) (last orders.Place, err error) {
	for _, result := range l.last.CallNodes(ctx, none{}) {
		last, err = max(last, result.Resp), cmp.Or(err, result.Err)
	}
	return last, err
}

// Known is [Service.Known].
func (l Loaded) Known(ctx context.Context, like []orders.Order) (orders.Set, error) {
	known := orders.Set{}
	for chunk := range slices.Chunk(like, ordersAtOnce) {
		for _, result := range l.call.CallNodes(ctx, chunk) {
			if result.Err != nil {
				return nil, result.Err
			}
			known.Add(result.Resp)
		}
	}
	return known, nil
}
