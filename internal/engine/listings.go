package engine

import (
	"context"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/hosts/sweep"
	"github.com/larkfeed/atmirror/internal/shard"
)

// listingCalls go from a host's owner to the shards of the host's repos.
type listingCalls struct {
	listed    *rpc.Method[ofHost[[]sweep.Listed], sweep.Shown]
	ended     *rpc.Method[ofHost[sweep.End], none]
	held      *rpc.Method[ofHost[sweep.HeldQuery], []sweep.Held]
	hostRepos *rpc.Method[string, int64]
	recheck   *rpc.Method[string, none]
}

type ofHost[T any] struct {
	Host string
	Body T
}

func (n *Node) registerListingCalls() listingCalls {
	return listingCalls{
		listed: askLeader(n, "listing.page", func(ctx context.Context, l *shard.Leader, r ofHost[[]sweep.Listed]) (sweep.Shown, error) {
			return l.Listed(ctx, r.Host, r.Body)
		}),
		ended: onLeader(n, "listing.end", func(ctx context.Context, l *shard.Leader, r ofHost[sweep.End]) error {
			return l.ListingEnded(ctx, r.Host, r.Body)
		}),
		held: askLeader(n, "listing.held", func(_ context.Context, l *shard.Leader, r ofHost[sweep.HeldQuery]) ([]sweep.Held, error) {
			return l.Held(r.Host, r.Body)
		}),
		hostRepos: askLeader(n, "listing.count", func(_ context.Context, l *shard.Leader, host string) (int64, error) {
			return l.CountRepos(host)
		}),
		recheck: onLeader(n, "listing.recheck", func(ctx context.Context, l *shard.Leader, did string) error {
			return l.Recheck(ctx, did)
		}),
	}
}

// askLeader is onLeader for a method with an answer.
func askLeader[Req, Resp any](n *Node, name string, fn func(context.Context, *shard.Leader, Req) (Resp, error)) *rpc.Method[Req, Resp] {
	return rpc.Register(n.cluster.Calls(), name, rpc.Leader, func(ctx context.Context, s int, req Req) (resp Resp, err error) {
		err = n.withLeader(ctx, s, func(ctx context.Context, l *shard.Leader) (err error) {
			resp, err = fn(ctx, l, req)
			return err
		})
		return resp, err
	})
}

// listings is the mirror as the hosts service sees it.
type listings struct{ n *Node }

func (m listings) Listed(ctx context.Context, host string, rows []sweep.Listed) (map[int]sweep.Shown, error) {
	reqs := cluster.ByShard(m.n.cluster, rows, func(row sweep.Listed) string { return row.DID })
	shown, skipped, err := gather(ctx, m.n, m.n.calls.listed, withHost(host, reqs))
	for _, s := range skipped {
		shown[s], err = sweep.Shown{}, sweep.ErrSkipped
	}
	return shown, err
}

func (m listings) Ended(ctx context.Context, host string, ends map[int]sweep.End) error {
	_, err := deal(ctx, m.n, m.n.calls.ended, withHost(host, ends))
	return err
}

func (m listings) Held(ctx context.Context, host string, s int, q sweep.HeldQuery) ([]sweep.Held, error) {
	held, _, err := gather(ctx, m.n, m.n.calls.held, withHost(host, map[int]sweep.HeldQuery{s: q}))
	return held[s], err
}

func (m listings) Count(ctx context.Context, host string, shards []int) (repos int64, err error) {
	reqs := make(map[int]string, len(shards))
	for _, s := range shards {
		reqs[s] = host
	}
	counts, _, err := gather(ctx, m.n, m.n.calls.hostRepos, reqs)
	for _, count := range counts {
		repos += count
	}
	return repos, err
}

func (m listings) Recheck(ctx context.Context, did string) error {
	_, err := deal(ctx, m.n, m.n.calls.recheck, map[int]string{m.n.cluster.ShardOf(did): did})
	return err
}

func (m listings) Committed() []string { return m.n.env.Committed() }

func withHost[T any](host string, bodies map[int]T) map[int]ofHost[T] {
	reqs := make(map[int]ofHost[T], len(bodies))
	for s, body := range bodies {
		reqs[s] = ofHost[T]{host, body}
	}
	return reqs
}
