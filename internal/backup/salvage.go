package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/shardbackup"
)

func (s *Source) registerSalvage() {
	calls := s.cluster.Calls()
	s.survey = rpc.RegisterNode(calls, "backup.survey", func(ctx context.Context, shard int) (found *shardbackup.Survey, err error) {
		// Only a dump has a view of a replica that is not caught up.
		err = s.cluster.Replicas().Dump(ctx, uint16(shard), io.Discard, func(ctx context.Context, view *pebble.Snapshot) (_ replica.Rows, err error) {
			found, err = shardbackup.NewSurvey(store.View{Shard: store.Shard(shard), Reader: view}, ctx)
			return func(func([]byte) error) error { return nil }, err
		})
		return found, err
	})
	s.salvage = rpc.RegisterStream(calls, "backup.salvage", rpc.NamedNode, func(ctx context.Context, shard int, plan shardbackup.Salvage, w io.Writer) error {
		return s.cluster.Replicas().Dump(ctx, uint16(shard), w, func(ctx context.Context, view *pebble.Snapshot) (replica.Rows, error) {
			return func(write func([]byte) error) error {
				return plan.Write(ctx, store.View{Shard: store.Shard(shard), Reader: view}, chunksOf(ctx, view), write)
			}, nil
		})
	})
}

// Salvage is a whole backup of a cluster that has lost most of some shard's disks for good. It needs no leader, and
// takes each shard from the surviving replica that has applied the most. One with no survivor is written empty.
// The last acknowledged writes may be missing. So may what [Info.Loss] tells of, and nothing else.
func (s *Source) Salvage(ctx context.Context, w io.Writer) error {
	furthest, err := s.cluster.FurthestReplicas(ctx)
	if err != nil && !errors.Is(err, cluster.ErrNoCopy) {
		return err
	}
	return salvage(ctx, w, s.describe(), s.log, func(shard int) (survivor, error) { return s.soundest(ctx, shard, furthest[shard]) })
}

func salvage(ctx context.Context, w io.Writer, info Info, log *slog.Logger, find func(shard int) (survivor, error)) (err error) {
	sources := make([]survivor, info.Shards)
	var common shardbackup.Common
	info.Orders = map[int][]orders.Order{}
	for shard := range sources {
		if sources[shard], err = find(shard); err != nil {
			return fmt.Errorf("backing up shard %d: %w", shard, err)
		}
		found := sources[shard]
		if info.Loss.add(shard, found); (found.recovered.Accepted || len(found.Holes) > 0) && !slices.Contains(info.Short, shard) {
			info.Short = append(info.Short, shard)
		}
		if len(found.others) > 0 {
			info.Orders[shard] = found.others
		}
		common, found.Consumers = common.Or(found.Common), nil // One list of them is enough.
	}
	info.Loss.Exclusions = info.Loss.Exclusions || common.HiddenHosts == nil
	return write(ctx, w, info, log, func(ctx context.Context, shard int) (io.ReadCloser, error) {
		plan := shardbackup.Salvage{Survey: *sources[shard].Survey, Now: info.Began}
		plan.Common = plan.Or(common)
		return sources[shard].open(ctx, plan)
	})
}

// survivor is a replica, with what cannot be read of it.
type survivor struct {
	*shardbackup.Survey
	applied   uint64         // may be 0 among equals
	behind    bool           // see [replica.Stopped]
	others    []orders.Order // see [Info.Orders]
	recovered cluster.Recovered
	open      func(context.Context, shardbackup.Salvage) (io.ReadCloser, error)
}

// soundest returns the one of some replicas that loses least.
func (s *Source) soundest(ctx context.Context, shard int, nodes []cluster.NodeID) (best survivor, err error) {
	for _, node := range nodes {
		found := s.survey.CallEach(ctx, []cluster.NodeID{node}, func(cluster.NodeID) int { return shard })[0]
		next := survivor{Survey: found.Resp, recovered: s.cluster.Recovered(shard), open: func(ctx context.Context, plan shardbackup.Salvage) (io.ReadCloser, error) {
			return s.salvage.OpenOn(ctx, node, shard, plan)
		}}
		if found.Err != nil {
			err = fmt.Errorf("node %v: %w; if that lasts, stop the nodes and salvage their directories with --data", node, found.Err)
		} else if next.grade() == (grade{}) {
			return next, nil
		} else if best.Survey == nil || soundestFirst(next.grade(), best.grade()) < 0 {
			best = next
		}
	}
	if best.Survey != nil {
		return best, nil
	}
	return noSurvivor(shard), err
}
