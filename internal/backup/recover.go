package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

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

// CheckCopies reads each copy through that a plan is to go on from, where that would cost another copy.
// For a damaged one it takes a sound one with the same writes. It refuses to let a sound older one go.
func (s *Source) CheckCopies(ctx context.Context, plan *cluster.RecoveryPlan) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(checkedAtOnce)
	for i := range plan.Forks {
		g.Go(func() error { return s.checkCopy(ctx, plan, &plan.Forks[i]) })
	}
	return g.Wait()
}

func (s *Source) checkCopy(ctx context.Context, plan *cluster.RecoveryPlan, f *cluster.Fork) error {
	equal, older := plan.Spares(*f)
	if !f.HasCopy || len(equal)+len(older) == 0 {
		return nil
	}
	for _, node := range slices.Concat([]cluster.NodeID{f.Node}, equal, older) {
		found := s.survey.CallEach(ctx, []cluster.NodeID{node}, func(cluster.NodeID) int { return f.Shard })[0]
		switch {
		case found.Err != nil:
			return fmt.Errorf("the copy of shard %d on %s could not be checked: %w", f.Shard, plan.Name(node), found.Err)
		case len(found.Resp.Tags)+len(found.Resp.Holes)+len(found.Resp.Copies) > 0:
		case slices.Contains(older, node):
			return fmt.Errorf("%w: the latest copy of shard %d, on %s, is damaged, and would replace a sound older one on %s: "+
				"switch one of them off and name it as lost, or salvage both", cluster.ErrRefused, f.Shard, plan.Name(f.Node), plan.Name(node))
		default:
			f.Node = node
			return nil
		}
	}
	return nil
}
