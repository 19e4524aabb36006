package limiter

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/hosts/limiter/permit"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Deputy returns the node that grants the permits of a shard with no leader, or 0.
func (l *Limiter) Deputy(shard int) uint64 {
	_, deputy := l.claims.Leaderless(shard)
	return deputy
}

// send takes each request to its shard's deputy, or else to its leader.
func (l *Limiter) send(ctx context.Context, reqs map[int]permit.Request) (map[int]permit.Reply, error) {
	byDeputy := map[uint64]map[int]permit.Request{}
	for shard, req := range reqs {
		deputy := l.Deputy(shard)
		if byDeputy[deputy] == nil {
			byDeputy[deputy] = map[int]permit.Request{}
		}
		byDeputy[deputy][shard] = req
	}
	if len(byDeputy[0]) == len(reqs) {
		return l.ToLeaders(ctx, reqs)
	}
	all := map[int]permit.Reply{}
	for _, replies := range syncx.Together(slices.Collect(maps.Keys(byDeputy)), func(deputy uint64) map[int]permit.Reply {
		send := l.ToLeaders
		if deputy != 0 {
			send = l.toDeputy(deputy)
		}
		replies, _ := send(ctx, byDeputy[deputy]) // The broker asks again for what is missing.
		return replies
	}) {
		maps.Copy(all, replies)
	}
	return all, nil
}

// ToNode calls a method at one node.
func ToNode[Req, Resp any](m *rpc.NodeMethod[Req, Resp], node uint64) func(context.Context, Req) (Resp, error) {
	return func(ctx context.Context, req Req) (Resp, error) {
		result := m.CallEach(ctx, []rpc.NodeID{rpc.NodeID(node)}, func(rpc.NodeID) Req { return req })[0]
		return result.Resp, result.Err
	}
}

// atDeputy makes a handler that takes each shard's request to the desk that this node keeps as its deputy.
func atDeputy[Req, Resp any](l *Limiter, exchange func(*permit.Desk, Req) Resp) func(context.Context, map[int]Req) (map[int]Resp, error) {
	return func(_ context.Context, reqs map[int]Req) (map[int]Resp, error) {
		replies := map[int]Resp{}
		for shard, req := range reqs {
			if desk, ok := l.desks.Load(shard); ok {
				replies[shard] = exchange(desk.(*permit.Desk), req)
			}
		}
		return replies, nil
	}
}

// watchLeaders offers this node as the deputy of each shard that has no leader.
func (l *Limiter) watchLeaders(ctx context.Context) {
	serving := map[int]context.CancelFunc{}
	keptAt, inTouch := map[int]time.Time{}, false
	for ; ctx.Err() == nil; syncx.Sleep(ctx, DeputyInterval) {
		// A node that hears no leader at all may be cut off from the deputy too.
		wasInTouch := inTouch
		inTouch = false
		for shard := range l.cfg.Shards() {
			leaderless, deputy := l.claims.Leaderless(shard)
			if inTouch = inTouch || !leaderless; !leaderless || deputy != 0 || !wasInTouch {
				keptAt[shard] = time.Now()
			}
			switch desk, open := l.desks.Load(shard); {
			case open && leaderless:
				desk.(*permit.Desk).Unsaved() // This forgets idle hosts.
			case open:
				l.desks.Delete(shard)
				serving[shard]()
				l.background.Go(func() { l.HandOver(ctx, desk.(*permit.Desk)) })
			case leaderless:
				serving[shard] = l.deputize(ctx, shard, time.Since(keptAt[shard]) > forgottenAfter)
			}
		}
	}
}

// deputize opens a desk from this node's replica of a shard. It returns nil if there is none, unless the budgets are forgotten.
func (l *Limiter) deputize(ctx context.Context, shard int, forgotten bool) (stop context.CancelFunc) {
	desk := l.NewDesk()
	desk.First() // Its claim holds only once the leader's permits have lapsed.
	if owned, err := l.cfg.Restore(shard, desk); err != nil || !owned && !forgotten {
		return nil
	}
	l.desks.Store(shard, desk)
	ctx, stop = context.WithCancel(ctx)
	c := l.claims.Claim(shard, true, desk.Reopen)
	l.background.Go(func() { keepLease(ctx, desk, c, context.Context.Err) })
	l.background.Go(func() { l.cfg.AsDeputy(ctx, shard, desk, c) })
	return stop
}
