package settings

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/version"
)

// ordersAtOnce is how many the shards together are sent.
const ordersAtOnce = 10_000

// HomeOf returns the shard that places the orders with o's key.
func HomeOf(c *cluster.Cluster, o orders.Order) int {
	if o.Key().Topic.Shared() {
		return 0
	}
	return c.ShardOf(o.Name)
}

// ByHome splits orders by that, and keeps their sequence.
func ByHome(c *cluster.Cluster, list []orders.Order) map[int][]orders.Order {
	parts := map[int][]orders.Order{}
	for _, o := range list {
		home := HomeOf(c, o)
		parts[home] = append(parts[home], o)
	}
	return parts
}

// InChunks passes each shard's part of an order to fn. Each goes at its own pace, so that one without a leader holds up only its own repos.
func InChunks[T any](ctx context.Context, c *cluster.Cluster, parts map[int][]T, fn func(context.Context, int, []T) error) error {
	g, ctx := errgroup.WithContext(ctx)
	for home, part := range parts {
		g.Go(func() error {
			for chunk := range slices.Chunk(part, max(1, ordersAtOnce/c.Shards())) {
				if err := fn(ctx, home, chunk); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return g.Wait()
}

// Known returns the mirror's orders with the keys of some others.
func (s *Service) Known(ctx context.Context, like []orders.Order) (orders.Set, error) {
	found, err := s.askHomes(ctx, s.cfg.Known, like)
	return orders.SetOf(found), err
}

func (s *Service) askHomes(ctx context.Context, call *rpc.Method[[]orders.Order, []orders.Order], list []orders.Order) ([]orders.Order, error) {
	found := make([][]orders.Order, s.cfg.Cluster.Shards())
	err := InChunks(ctx, s.cfg.Cluster, ByHome(s.cfg.Cluster, list), func(ctx context.Context, home int, chunk []orders.Order) error {
		part, err := call.Call(ctx, home, chunk)
		found[home] = append(found[home], part...)
		return err
	})
	return slices.Concat(found...), err
}

// ErrMayBeLifted refuses a list.
var ErrMayBeLifted = errors.New("the list has lines with no time, and the mirror cannot tell whether you have lifted those orders")

// CheckReturns refuses undated lines whose orders may have been lifted without a trace.
func (s *Service) CheckReturns(ctx context.Context, lines []orders.Order) error {
	undated := slices.DeleteFunc(slices.Clone(lines), func(o orders.Order) bool { return !o.Undated() })
	if len(undated) == 0 {
		return nil
	}
	older := s.cfg.Cluster.RunsOlderThan(ctx, version.Seventh) // Such a node cannot answer, and then any line may be.
	if older {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, patience)
		defer cancel()
	}
	returned, err := s.askHomes(ctx, s.cfg.Returned, undated)
	if err != nil && older {
		returned, err = undated, nil
	}
	if err != nil || len(returned) == 0 {
		return err
	}
	return fmt.Errorf("%w: %w", query.ErrInvalid, orders.AskAbout(ErrMayBeLifted, returned))
}

// Merge carries out those of some orders that are later than the mirror's own. Those about hosts have yet to be spread.
func (s *Service) Merge(ctx context.Context, list []orders.Order) error {
	return InChunks(ctx, s.cfg.Cluster, ByHome(s.cfg.Cluster, list), func(ctx context.Context, home int, chunk []orders.Order) error {
		_, err := s.cfg.Merge.Call(ctx, home, chunk)
		return err
	})
}

// Shared returns the first shard's orders about hosts and lists.
func (s *Service) Shared(ctx context.Context) ([]orders.Order, error) {
	first, err := s.cfg.Shared.Call(ctx, 0, none{})
	return first.Orders, err
}

// Gather gives the first shard what the others know and it has lost. It passes over those that do not answer soon.
func (s *Service) Gather(ctx context.Context) error {
	_, err := s.cfg.Gather.Call(ctx, 0, none{})
	return err
}

// GatherTo is Gather on that shard's leader. Once it has heard all the others, they can learn nothing but from it.
func (s *Service) GatherTo(ctx context.Context, first *shard.Leader) error {
	if s.hasGathered(first) {
		return nil
	}
	others := map[int]none{}
	for shard := 1; shard < s.cfg.Cluster.Shards(); shard++ {
		others[shard] = none{}
	}
	round, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	answers, _ := s.cfg.Shared.CallAvailable(round, others, time.Second) // The rest are asked again.
	for _, shard := range slices.Sorted(maps.Keys(answers)) {
		if err := first.Learn(ctx, answers[shard]); err != nil {
			return err
		}
	}
	if len(answers) == len(others) {
		s.gathered.Store(first.Context().Done())
	}
	return nil
}

func (s *Service) hasGathered(first *shard.Leader) bool {
	return s.gathered.Load() == first.Context().Done()
}

// gatherAll goes on until every shard has been heard.
func (s *Service) gatherAll(first *shard.Leader) {
	ctx := first.Context()
	for ctx.Err() == nil && (s.GatherTo(ctx, first) != nil || !s.hasGathered(first)) {
		syncx.Sleep(ctx, time.Second)
	}
}

// CatchUp runs on each new leader of the other shards, which may have gone back in time unknown to the first.
func (s *Service) CatchUp(l *shard.Leader) {
	for ctx := l.Context(); s.Follow(ctx, l, nil) != nil && syncx.Sleep(ctx, time.Second); {
	}
}
