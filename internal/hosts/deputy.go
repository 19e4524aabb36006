package hosts

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/hosts/budget"
	"github.com/larkfeed/atmirror/internal/hosts/claim"
	"github.com/larkfeed/atmirror/internal/hosts/permit"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// A host's repos are in all shards, and its budget is in one. While that one has no leader, a node that
// holds one of its replicas grants the permits and lists the hosts as its deputy. It starts from what is saved, and can save nothing.

const (
	deputyInterval = 250 * time.Millisecond
	// Once nobody has kept a shard's budgets for forgottenAfter, every pause in them is over. Then a node without a replica will do.
	forgottenAfter = budget.MaxPause + 5*time.Second
)

var errNoClaim = errors.New("too few nodes agree that this one keeps the shard's budgets")

// deputies is how a node reaches the others about those shards.
type deputies struct {
	ask  claim.Ask
	send func(node uint64) permit.Send
	add  func(ctx context.Context, node uint64, found map[int][]finding)
	// force reports whether the node lists the shard's hosts.
	force func(ctx context.Context, node uint64, shard int) bool
}

// alone is for a node that has no others.
func (s *Service) alone() deputies {
	return deputies{
		ask: func(_ context.Context, claims claim.Shards) []claim.Answer {
			claims.Node = 1
			return []claim.Answer{{Granted: s.claims.Hear(claims)}}
		},
		send:  func(uint64) permit.Send { return permit.Timed(atDeputy(s, (*permit.Desk).ExchangeTimed)) },
		add:   func(ctx context.Context, _ uint64, found map[int][]finding) { s.addAsDeputy(ctx, found) },
		force: func(ctx context.Context, _ uint64, shard int) bool { return s.forceAsDeputy(ctx, shard) },
	}
}

func (s *Service) registerDeputies(c *cluster.Cluster) deputies {
	hear := rpc.RegisterNode(c.Calls(), "hosts.claim", func(_ context.Context, claims claim.Shards) (claim.Shards, error) {
		return s.claims.Hear(claims), nil
	})
	exchange := rpc.RegisterNode(c.Calls(), "hosts.deputy", atDeputy(s, (*permit.Desk).Exchange))
	timed := rpc.RegisterNode(c.Calls(), "hosts.deputy.timed", atDeputy(s, (*permit.Desk).ExchangeTimed))
	add := rpc.RegisterNode(c.Calls(), "hosts.deputy.add", func(ctx context.Context, found map[int][]finding) (struct{}, error) {
		s.addAsDeputy(ctx, found)
		return struct{}{}, nil
	})
	force := rpc.RegisterNode(c.Calls(), "hosts.deputy.force", func(ctx context.Context, shard int) (bool, error) {
		return s.forceAsDeputy(ctx, shard), nil
	})
	return deputies{
		force: func(ctx context.Context, node uint64, shard int) bool {
			lists, _ := toNode(force, node)(ctx, shard) // One that cannot be reached lists none.
			return lists
		},
		add: func(ctx context.Context, node uint64, found map[int][]finding) {
			_, _ = toNode(add, node)(ctx, found) // They are sent again until an owner has them.
		},
		ask: func(ctx context.Context, claims claim.Shards) (answers []claim.Answer) {
			claims.Node = uint64(c.Node())
			zones := c.Living()
			ids := slices.Sorted(maps.Keys(zones))
			for i, result := range hear.CallEach(ctx, ids, func(rpc.NodeID) claim.Shards { return claims }) {
				answers = append(answers, claim.Answer{Zone: zones[ids[i]], Granted: result.Resp})
			}
			return answers
		},
		send: func(node uint64) permit.Send {
			return s.timedOnceRaised(toNode(exchange, node), permit.Timed(toNode(timed, node)))
		},
	}
}

// viaDeputies returns a Send that passes only the requests for shards without a deputy to toLeaders.
func (s *Service) viaDeputies(toLeaders permit.Send) permit.Send {
	return func(ctx context.Context, reqs map[int]permit.Request) (map[int]permit.Reply, error) {
		byDeputy := map[uint64]map[int]permit.Request{}
		for shard, req := range reqs {
			_, deputy := s.claims.Leaderless(shard)
			if byDeputy[deputy] == nil {
				byDeputy[deputy] = map[int]permit.Request{}
			}
			byDeputy[deputy][shard] = req
		}
		if len(byDeputy[0]) == len(reqs) {
			return toLeaders(ctx, reqs)
		}
		all := map[int]permit.Reply{}
		for _, replies := range syncx.Together(slices.Collect(maps.Keys(byDeputy)), func(deputy uint64) map[int]permit.Reply {
			send := toLeaders
			if deputy != 0 {
				send = s.deputies.send(deputy)
			}
			replies, _ := send(ctx, byDeputy[deputy]) // The broker asks again for what is missing.
			return replies
		}) {
			maps.Copy(all, replies)
		}
		return all, nil
	}
}

func toNode[Req, Resp any](m *rpc.NodeMethod[Req, Resp], node uint64) func(context.Context, Req) (Resp, error) {
	return func(ctx context.Context, req Req) (Resp, error) {
		result := m.CallEach(ctx, []rpc.NodeID{rpc.NodeID(node)}, func(rpc.NodeID) Req { return req })[0]
		return result.Resp, result.Err
	}
}

// atDeputy makes a handler that takes each shard's request to the desk that this node keeps as its deputy.
func atDeputy[Req, Resp any](s *Service, exchange func(*permit.Desk, Req) Resp) func(context.Context, map[int]Req) (map[int]Resp, error) {
	return func(_ context.Context, reqs map[int]Req) (map[int]Resp, error) {
		replies := map[int]Resp{}
		for shard, req := range reqs {
			if desk, ok := s.deputyDesks.Load(shard); ok {
				replies[shard] = exchange(desk.(*permit.Desk), req)
			}
		}
		return replies, nil
	}
}

// keepLease lets the desk of a shard's leader grant permits, until ctx ends.
func (s *Service) keepLease(ctx context.Context, shard int, desk *permit.Desk, leads func(context.Context) error) {
	keepLease(ctx, desk, s.claims.Claim(shard, false, desk.Reopen), leads)
}

func keepLease(ctx context.Context, desk *permit.Desk, c *claim.Claim, confirm func(context.Context) error) {
	defer c.Drop()
	desk.KeepLease(ctx, func(ctx context.Context) error {
		if c.Life() < permit.LeaseTime {
			return errNoClaim
		}
		return confirm(ctx)
	})
}

// watchLeaders offers this node as the deputy of each shard that has no leader.
func (s *Service) watchLeaders(ctx context.Context) {
	serving := map[int]context.CancelFunc{}
	keptAt, inTouch := map[int]time.Time{}, false
	every(ctx, deputyInterval, func() {
		// A node that hears no leader at all may be cut off from the deputy too.
		wasInTouch := inTouch
		inTouch = false
		for shard := range s.cluster.Shards() {
			leaderless, deputy := s.claims.Leaderless(shard)
			if inTouch = inTouch || !leaderless; !leaderless || deputy != 0 || !wasInTouch {
				keptAt[shard] = time.Now()
			}
			switch desk, open := s.deputyDesks.Load(shard); {
			case open && leaderless:
				desk.(*permit.Desk).Unsaved() // This forgets idle hosts.
			case open:
				s.deputyDesks.Delete(shard)
				serving[shard]()
				s.background.Go(func() { s.broker.HandOver(ctx, desk.(*permit.Desk)) })
			case leaderless:
				serving[shard] = s.deputize(ctx, shard, time.Since(keptAt[shard]) > forgottenAfter)
			}
		}
	})
}

// deputize opens a desk from this node's replica of a shard. It returns nil if there is none, unless the budgets are forgotten.
func (s *Service) deputize(ctx context.Context, shard int, forgotten bool) (stop context.CancelFunc) {
	desk, owned := s.newDesk(), false
	desk.First() // Its claim holds only once the leader's permits have lapsed.
	err := s.cfg.LocalRows(shard, func(key string, value []byte) {
		var saved permit.Saved
		if host, ok := strings.CutPrefix(key, budgetRow); ok && cbor.Unmarshal(value, &saved) == nil {
			desk.Restore(host, saved)
		}
		owned = owned || key == epochRow
	})
	if err != nil || !owned && !forgotten {
		return nil
	}
	s.deputyDesks.Store(shard, desk)
	ctx, stop = context.WithCancel(ctx)
	c := s.claims.Claim(shard, true, desk.Reopen)
	s.background.Go(func() { keepLease(ctx, desk, c, context.Context.Err) })
	s.background.Go(func() { every(ctx, deputyInterval, func() { s.listAsDeputy(ctx, shard, desk, c) }) })
	return stop
}
