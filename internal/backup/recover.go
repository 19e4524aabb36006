package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/shardbackup"
	"github.com/larkfeed/atmirror/internal/syncx"
)

type forkRequest struct {
	cluster.Fork
	Load   loadRequest        // if there is a backup
	Common shardbackup.Common // for a shard that has neither that nor a copy
}

func (s *Source) registerForks() {
	s.forking = rpc.RegisterNode(s.cluster.Calls(), "backup.fork", func(ctx context.Context, req forkRequest) (struct{}, error) {
		return struct{}{}, s.forkHere(ctx, req)
	})
	s.common = rpc.Register(s.cluster.Calls(), "backup.common", rpc.Leader, func(_ context.Context, shard int, _ struct{}) (c shardbackup.Common, err error) {
		err = s.read(shard, func(v store.View) error {
			header, headerErr := v.Header()
			hosts, err := v.HiddenHostNames()
			c = shardbackup.Common{Header: &header, HiddenHosts: &hosts}
			return errors.Join(headerErr, err)
		})
		return c, err
	})
}

// Fork has shards go on, each on its node: from the copy there, or else from a backup, which may be nil, or else empty.
func (s *Source) Fork(ctx context.Context, forks []cluster.Fork, from *Stored) error {
	isEmpty := func(f cluster.Fork) bool { return !f.HasCopy && from == nil }
	model := 0 // a shard that has what they all share, at the latest once it has been forked
	for slices.ContainsFunc(forks, func(f cluster.Fork) bool { return f.Shard == model && isEmpty(f) }) {
		model++
	}
	return errors.Join(syncx.Together(forks, func(f cluster.Fork) (err error) {
		req := forkRequest{Fork: f}
		if isEmpty(f) && model < s.cluster.Shards() {
			req.Common, err = callLeader(ctx, s.common, model, struct{}{})
		} else if from != nil {
			req.Load = loadRequest{from.Address, f.Shard, from.Manifest.Shards[f.Shard]}
		}
		if err == nil {
			err = s.forking.CallEach(ctx, []cluster.NodeID{f.Node}, func(cluster.NodeID) forkRequest { return req })[0].Err
		}
		if err != nil {
			return fmt.Errorf("shard %d: %w", f.Shard, err)
		}
		return nil
	})...)
}

func (s *Source) forkHere(ctx context.Context, req forkRequest) error {
	if req.HasCopy {
		return s.cluster.ForkHere(ctx, req.Shard, nil)
	} else if req.Load.Chain != nil {
		return req.Load.pipeTo(ctx, s.schedule.Open, s.uploadTurns, s.cluster.ForkHere)
	}
	empty := noSurvivor(req.Shard)
	empty.Common = req.Common
	stream, err := empty.open(ctx, shardbackup.Salvage{Survey: *empty.Survey, Now: time.Now()})
	if err != nil {
		return err
	}
	defer stream.Close()
	return s.cluster.ForkHere(ctx, req.Shard, stream)
}
