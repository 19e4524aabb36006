package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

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
// takes each shard from the surviving replica that lacks least, with the orders of all. One with no survivor is written empty.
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
	applied   uint64
	behind    bool           // see [replica.Stopped]
	others    []orders.Order // see [Info.Orders]
	recovered cluster.Recovered
	open      func(context.Context, shardbackup.Salvage) (io.ReadCloser, error)
}

// soundest looks at a shard's copies, the furthest first, until it finds an undamaged one. That has all the orders of the rest.
func (s *Source) soundest(ctx context.Context, shard int, copies []cluster.Copy) (_ survivor, err error) {
	var found []survivor
	for _, c := range copies {
		if len(found) == 0 && c.Applied < copies[0].Applied {
			break // An earlier copy does not stand in for one that has only failed to answer.
		}
		answer := s.survey.CallEach(ctx, []cluster.NodeID{c.Node}, func(cluster.NodeID) int { return shard })[0]
		if answer.Err != nil {
			err = fmt.Errorf("node %v: %w; if that lasts, stop the nodes and salvage their directories with --data", c.Node, answer.Err)
			continue
		}
		next := survivor{Survey: answer.Resp, applied: c.Applied, recovered: s.cluster.Recovered(shard), open: func(ctx context.Context, plan shardbackup.Salvage) (io.ReadCloser, error) {
			return s.salvage.OpenOn(ctx, c.Node, shard, plan)
		}}
		if found = append(found, next); next.grade() == (grade{applied: c.Applied}) {
			break
		}
	}
	if len(found) == 0 && err != nil {
		return survivor{}, err
	}
	return soundestOf(ctx, shard, found)
}

// soundestOf returns the copy that loses least, with the orders of all.
func soundestOf(ctx context.Context, shard int, found []survivor) (best survivor, err error) {
	if len(found) == 0 {
		return noSurvivor(shard), nil
	}
	latest := slices.MaxFunc(found, func(a, b survivor) int { return cmp.Compare(a.applied, b.applied) })
	slices.SortStableFunc(found, func(a, b survivor) int { return soundestFirst(a.grade(), b.grade()) })
	if best = found[0]; len(found) > 1 {
		best.others, err = ordersBesideTheFirst(ctx, shard, found)
	}
	// A later copy without a header counts too: it may have had more orders.
	best.behind = best.behind || best.applied < latest.applied || len(best.others) > 0
	return best, err
}

// ordersBesideTheFirst returns those that the first copy lacks, as salvages of the others would have them.
func ordersBesideTheFirst(ctx context.Context, shard int, copies []survivor) ([]orders.Order, error) {
	sets := [2]orders.Set{{}, {}}
	for i, s := range copies {
		stream, err := s.open(ctx, shardbackup.Salvage{Survey: *s.Survey, Now: time.Now()})
		if err != nil {
			return nil, err
		}
		var list []orders.Order
		dump, err := replica.ReadDump(stream, uint16(shard))
		if err == nil {
			list, err = ordersAmong(dump.Each, shard, s.applied < copies[0].applied)
		}
		if stream.Close(); err != nil {
			return nil, err
		}
		sets[min(i, 1)].Add(list)
	}
	return sets[0].News(sets[1].Sorted()), nil
}
