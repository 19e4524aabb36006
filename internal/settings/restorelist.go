package settings

import (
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
	})}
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
