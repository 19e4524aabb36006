package backup

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/store"
)

func (s *Source) registerSalvage() {
	calls := s.cluster.Calls()
	s.survey = rpc.RegisterNode(calls, "backup.survey", func(ctx context.Context, shard int) (found *store.Survey, err error) {
		// Only an export has a view of a replica that is not caught up.
		err = s.cluster.Replicas().Export(ctx, uint16(shard), io.Discard, func(ctx context.Context, view *pebble.Snapshot) (_ replica.Rows, err error) {
			found, err = store.View{Shard: store.Shard(shard), Reader: view}.Survey(ctx)
			return func(func([]byte) error) error { return nil }, err
		})
		return found, err
	})
	s.salvage = rpc.RegisterStream(calls, "backup.salvage", rpc.NamedNode, func(ctx context.Context, shard int, plan store.Salvage, w io.Writer) error {
		return s.cluster.Replicas().Export(ctx, uint16(shard), w, func(ctx context.Context, view *pebble.Snapshot) (replica.Rows, error) {
			return func(write func([]byte) error) error {
				return plan.Write(ctx, store.View{Shard: store.Shard(shard), Reader: view}, chunksOf(ctx, view), write)
			}, nil
		})
	})
}

// Salvage is a whole backup of a cluster that has lost most of some shard's disks for good. It needs no leader, and
// takes each shard from the surviving replica that has applied the most. The last acknowledged writes may be missing.
// So may what [Info.Loss] tells of, and nothing else.
func (s *Source) Salvage(ctx context.Context, w io.Writer) error {
	furthest, err := s.cluster.FurthestReplicas(ctx)
	if err != nil {
		return err
	}
	info, sources := s.describe(), make([]survivor, len(furthest))
	var common store.Common
	for shard, nodes := range furthest {
		if sources[shard], err = s.soundest(ctx, shard, nodes); err != nil {
			return fmt.Errorf("backing up shard %d: %w", shard, err)
		}
		found := sources[shard].Survey
		info.Loss.add(shard, found)
		common, found.Consumers = common.Or(found.Common), nil // One list of them is enough.
	}
	info.Loss.Exclusions = info.Loss.Exclusions || common.HiddenHosts == nil
	return s.write(ctx, w, info, func(ctx context.Context, shard int) (io.ReadCloser, error) {
		plan := store.Salvage{Survey: *sources[shard].Survey, Now: info.Began}
		plan.Common = plan.Or(common)
		return s.salvage.OpenOn(ctx, sources[shard].node, shard, plan)
	})
}

// survivor is a replica, with what cannot be read of it.
type survivor struct {
	node cluster.NodeID
	*store.Survey
}

// harm lists what a salvage from it would lose, the worst first.
func (s survivor) harm() []int {
	one := map[bool]int{true: 1}
	return []int{one[s.LosesExclusions()], one[s.LosesApps()], s.Forgotten, len(s.Holes), len(s.Copies), one[s.LosesLog()]}
}

// soundest returns the one of some replicas that loses least.
func (s *Source) soundest(ctx context.Context, shard int, nodes []cluster.NodeID) (best survivor, err error) {
	for _, node := range nodes {
		found := s.survey.CallEach(ctx, []cluster.NodeID{node}, func(cluster.NodeID) int { return shard })[0]
		if next := (survivor{node, found.Resp}); found.Err != nil {
			err = fmt.Errorf("node %v: %w", node, found.Err)
		} else if slices.Max(next.harm()) == 0 {
			return next, nil
		} else if best.node == 0 || slices.Compare(next.harm(), best.harm()) < 0 {
			best = next
		}
	}
	if best.node != 0 {
		return best, nil
	}
	return best, err
}
