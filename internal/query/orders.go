package query

import (
	"context"
	"fmt"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/store"
)

type ordersRequest struct {
	After orders.Key
	Limit int
}

func readOrders(v store.View, r ordersRequest) ([]orders.Order, error) {
	if h, err := v.Header(); err != nil {
		return nil, err
	} else if h.Scope == store.ChosenRepos && !h.TracksPlaced {
		return nil, fmt.Errorf("%w: it has yet to list the accounts that were chosen earlier", rpc.ErrRetry)
	}
	return v.OrderRows(r.After, r.Limit)
}

// OrderRows lists the orders and liftings that have places, shard by shard, after a cursor. The cluster's version must keep them.
func (q *Service) OrderRows(ctx context.Context, shards int, cursor string, limit int) (page ExclusionsPage, _ error) {
	var shard uint16
	var after orders.Key
	if _, err := fmt.Sscanf(cursor, "%d-%d-%s", &shard, &after.Topic, &after.Name); err != nil && cursor != "" {
		return page, fmt.Errorf("%w cursor", ErrInvalid)
	}
	for ; int(shard) < shards; shard, after = shard+1, (orders.Key{}) {
		rows, err := q.calls.orders.Call(ctx, int(shard), ordersRequest{after, limit})
		if err != nil {
			return ExclusionsPage{}, err
		}
		for _, o := range rows {
			if after = o.Key(); !after.Topic.Shared() || shard == 0 && after.Topic == orders.HostHiding {
				page.Orders = append(page.Orders, o)
			}
		}
		if limit -= len(rows); limit <= 0 {
			page.Cursor = fmt.Sprintf("%d-%d-%s", shard, after.Topic, after.Name)
			break
		}
	}
	return page, nil
}
