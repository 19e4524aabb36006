// Package limiter decides when a request may go to a host, for the whole cluster.
//
// A host's repos are in all shards, and its budget is at the leader of the one that its name hashes to. While that has no
// leader, a node that holds one of its replicas grants the permits as its deputy. It starts from what is saved, and can save nothing.
//
//	budget  what one host has shown: its rate limits, its speed and its failures
//	permit  sharing that among the nodes, in order of urgency
//	claim   keeping a leader and a deputy from granting at once
package limiter

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/hosts/limiter/budget"
	"github.com/larkfeed/atmirror/internal/hosts/limiter/claim"
	"github.com/larkfeed/atmirror/internal/hosts/limiter/permit"
)

const (
	// DeputyInterval is how often a node looks whether it is a deputy.
	DeputyInterval = 250 * time.Millisecond
	// Once nobody has kept a shard's budgets for forgottenAfter, every pause in them is over. Then a node without a replica will do.
	forgottenAfter = budget.MaxPause + 5*time.Second
)

// ErrNoClaim means that a node may not act for a shard.
var ErrNoClaim = errors.New("too few nodes agree that this one keeps the shard's budgets")

// Placement is the part of package cluster that says who owns a host.
type Placement interface {
	Shards() int
	ShardOf(key string) int
}

// Config is what a limiter needs of its node.
type Config struct {
	Placement
	// Essential has the hosts that everything waits for, and Limits the requests a second that the operator has set.
	Essential map[string]bool
	Limits    map[string]float64
	// Raised reports whether the cluster has version.Seventh.
	Raised func() bool
	// Restore gives a desk what this node's replica of a shard has saved, and reports whether that was ever owned. Without it the node is no deputy.
	Restore func(shard int, desk *permit.Desk) (owned bool, err error)
	// AsDeputy runs for as long as the node offers to be a shard's deputy. It is one while the claim holds.
	AsDeputy func(ctx context.Context, shard int, desk *permit.Desk, c *claim.Claim)
}

// Limiter is one node's part in that. Its broker gives the permits.
type Limiter struct {
	*permit.Broker
	// ToLeaders takes requests to the desks of the shards' leaders. Set it before Run.
	ToLeaders permit.Send

	cfg        Config
	claims     *claim.Node
	ask        claim.Ask
	toDeputy   func(node uint64) permit.Send
	desks      sync.Map // of the *permit.Desk that it keeps as a deputy, by shard
	background sync.WaitGroup
}

// New returns the limiter of a node that has no others, until Register.
func New(cfg Config) *Limiter {
	l := &Limiter{cfg: cfg, claims: claim.NewNode()}
	l.Broker = permit.NewBroker(cfg.ShardOf, l.send)
	l.toDeputy = func(uint64) permit.Send { return permit.Timed(atDeputy(l, (*permit.Desk).ExchangeTimed)) }
	l.ask = func(_ context.Context, claims claim.Shards) []claim.Answer {
		claims.Node = 1
		return []claim.Answer{{Granted: l.claims.Hear(claims)}}
	}
	return l
}

// Register joins the limiter to the other nodes'. deskOf returns the desk of a shard that this node leads.
func (l *Limiter) Register(c *cluster.Cluster, deskOf func(shard int) (*permit.Desk, error)) {
	l.ToLeaders = l.timedOnceRaised(
		rpc.RegisterBrief(c.Calls(), "hosts.permits", rpc.Leader, atLeader(deskOf, (*permit.Desk).Exchange)).CallEach,
		permit.Timed(rpc.RegisterBrief(c.Calls(), "hosts.permits.timed", rpc.Leader, atLeader(deskOf, (*permit.Desk).ExchangeTimed)).CallEach))
	untimed := rpc.RegisterNode(c.Calls(), "hosts.deputy", atDeputy(l, (*permit.Desk).Exchange))
	timed := rpc.RegisterNode(c.Calls(), "hosts.deputy.timed", atDeputy(l, (*permit.Desk).ExchangeTimed))
	l.toDeputy = func(node uint64) permit.Send {
		return l.timedOnceRaised(ToNode(untimed, node), permit.Timed(ToNode(timed, node)))
	}
	hear := rpc.RegisterNode(c.Calls(), "hosts.claim", func(_ context.Context, claims claim.Shards) (claim.Shards, error) {
		return l.claims.Hear(claims), nil
	})
	l.ask = func(ctx context.Context, claims claim.Shards) (answers []claim.Answer) {
		claims.Node = uint64(c.Node())
		zones := c.Living()
		ids := slices.Sorted(maps.Keys(zones))
		for i, result := range hear.CallEach(ctx, ids, func(rpc.NodeID) claim.Shards { return claims }) {
			answers = append(answers, claim.Answer{Zone: zones[ids[i]], Granted: result.Resp})
		}
		return answers
	}
}

func atLeader[Req, Resp any](deskOf func(int) (*permit.Desk, error), exchange func(*permit.Desk, Req) Resp) func(context.Context, int, Req) (Resp, error) {
	return func(_ context.Context, shard int, req Req) (resp Resp, _ error) {
		desk, err := deskOf(shard)
		if err == nil {
			resp = exchange(desk, req)
		}
		return resp, err
	}
}

func (l *Limiter) timedOnceRaised(untimed, timed permit.Send) permit.Send {
	return func(ctx context.Context, reqs map[int]permit.Request) (map[int]permit.Reply, error) {
		if l.cfg.Raised() {
			return timed(ctx, reqs)
		}
		return untimed(ctx, reqs)
	}
}

// Run works until ctx ends.
func (l *Limiter) Run(ctx context.Context) {
	l.background.Go(func() { l.claims.Run(ctx, l.ask) })
	if l.cfg.Restore != nil {
		l.background.Go(func() { l.watchLeaders(ctx) })
	}
	l.Broker.Run(ctx)
	l.background.Wait()
}

// NewDesk returns a desk for one shard's hosts.
func (l *Limiter) NewDesk() *permit.Desk {
	d := permit.NewDesk(l.Node(), func(host string) bool { return l.cfg.Essential[host] })
	d.Shards, d.Limits = l.cfg.Shards(), l.cfg.Limits
	return d
}

// KeepLease lets the desk of a shard's leader grant permits, until ctx ends.
func (l *Limiter) KeepLease(ctx context.Context, shard int, desk *permit.Desk, leads func(context.Context) error) {
	keepLease(ctx, desk, l.claims.Claim(shard, false, desk.Reopen), leads)
}

func keepLease(ctx context.Context, desk *permit.Desk, c *claim.Claim, confirm func(context.Context) error) {
	defer c.Drop()
	desk.KeepLease(ctx, func(ctx context.Context) error {
		if c.Life() < permit.LeaseTime {
			return ErrNoClaim
		}
		return confirm(ctx)
	})
}
