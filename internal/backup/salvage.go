package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/store"
)

// namedLosses bounds the repos that a Loss names.
const namedLosses = 20

// errInspected ends an export that was begun only for its view.
var errInspected = errors.New("the copy has been inspected")

// Loss is the repos of which a salvage could not read every record.
type Loss struct {
	Repos int      `json:"repos"`
	First []string `json:"first"`
}

func (s *Source) registerSalvage() {
	calls := s.cluster.Calls()
	s.inspect = rpc.RegisterNode(calls, "backup.inspect", func(ctx context.Context, shard int) (unreadable map[uint64]string, _ error) {
		err := s.writeShard(ctx, shard, nil, io.Discard, func(b *store.Backup) (err error) {
			if unreadable, err = b.FindUnreadable(ctx); err != nil {
				return err
			}
			return errInspected
		})
		if errors.Is(err, errInspected) {
			err = nil
		}
		return unreadable, err
	})
	s.salvage = rpc.RegisterStream(calls, "backup.salvage", rpc.NamedNode, func(ctx context.Context, shard int, excused []uint64, w io.Writer) error {
		return s.writeShard(ctx, shard, nil, w, func(b *store.Backup) error { b.Excuse(excused); return nil })
	})
}

// Salvage is a whole backup of a cluster that has lost most of some shard's disks for good. It needs no leader, and
// takes each shard from the surviving replica that has applied the most. The last acknowledged writes may be missing.
// So may the records that [Info.Loss] tells of, and no others.
func (s *Source) Salvage(ctx context.Context, w io.Writer) error {
	furthest, err := s.cluster.FurthestReplicas(ctx)
	if err != nil {
		return err
	}
	info, sources := s.describe(), make([]survivor, len(furthest))
	for shard, nodes := range furthest {
		if sources[shard], err = s.soundest(ctx, shard, nodes); err != nil {
			return fmt.Errorf("backing up shard %d: %w", shard, err)
		}
		dids := slices.Sorted(maps.Values(sources[shard].unreadable))
		info.Loss.Repos += len(dids)
		info.Loss.First = append(info.Loss.First, dids[:min(len(dids), namedLosses-len(info.Loss.First))]...)
	}
	return s.write(ctx, w, info, func(ctx context.Context, shard int) (io.ReadCloser, error) {
		from := sources[shard]
		return s.salvage.OpenOn(ctx, from.node, shard, slices.Collect(maps.Keys(from.unreadable)))
	})
}

// survivor is a replica, with the DIDs of its damaged copies.
type survivor struct {
	node       cluster.NodeID
	unreadable map[uint64]string
}

// soundest returns the one of some replicas that has the fewest damaged repos.
func (s *Source) soundest(ctx context.Context, shard int, nodes []cluster.NodeID) (best survivor, err error) {
	for _, node := range nodes {
		found := s.inspect.CallEach(ctx, []cluster.NodeID{node}, func(cluster.NodeID) int { return shard })[0]
		if found.Err != nil {
			err = fmt.Errorf("node %v: %w", node, found.Err)
		} else if len(found.Resp) == 0 {
			return survivor{node: node}, nil
		} else if best.node == 0 || len(found.Resp) < len(best.unreadable) {
			best = survivor{node, found.Resp}
		}
	}
	if best.node != 0 {
		return best, nil
	}
	return best, err
}
