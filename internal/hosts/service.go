// Package hosts is everything that the mirror asks of other people's servers. It has three parts:
//
//	client   makes one request
//	limiter  decides when a request may go, and how long to wait for it
//	hosts    is the crawler, which decides what to ask for
//
// The crawler finds hosts, reads what the relays say of them, lists their repos (package sweep), and
// starts the work on those that are wanted (package dispatch). Each host has one owner, the leader of the
// shard that its name hashes to, which lists it and saves its state. Any node may fetch from it.
package hosts

import (
	"cmp"
	"context"
	"log/slog"
	"net/url"
	"slices"
	"strings"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/files"
	"github.com/larkfeed/atmirror/internal/hosts/client"
	"github.com/larkfeed/atmirror/internal/hosts/client/guard"
	"github.com/larkfeed/atmirror/internal/hosts/dispatch"
	"github.com/larkfeed/atmirror/internal/hosts/limiter"
	"github.com/larkfeed/atmirror/internal/hosts/limiter/permit"
	"github.com/larkfeed/atmirror/internal/hosts/sweep"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/version"
)

// maxRemembered is of how many hosts a node remembers how they take questions.
const maxRemembered = 1 << 16

// Service is one node's part in talking to hosts.
type Service struct {
	cfg     Config
	log     *slog.Logger
	cluster limiter.Placement
	relays  []string // as Names

	*client.Client
	guard      *guard.Client
	limiter    *limiter.Limiter
	deputies   deputies
	seats      sync.Map // of *seat, by shard
	dispatcher *dispatch.Dispatcher
	sweeps     *sweep.Node
	found      finds
	maxHosts   int
	standIns   *lru.Cache[string, standIn] // by host that lacks getRepoStatus
	plainHosts sync.Map                    // the names of those found not to be relays
	suspicions suspicions
	views      map[string]*relayView // by relay
	bansKnown  chan struct{}

	add    method[[]finding, struct{}]
	force  method[string, bool]
	report method[Query, Summary]
	relay  method[relayQuery, RelayState]

	describe method[[]string, map[string]HostStatus]

	stop       context.CancelFunc
	background sync.WaitGroup

	mu     sync.RWMutex
	owners map[int]*owner
}

// method is the part of package rpc that the service uses.
type method[Req, Resp any] interface {
	Call(ctx context.Context, shard int, req Req) (Resp, error)
	CallEach(ctx context.Context, reqs map[int]Req) (map[int]Resp, error)
	CallAll(ctx context.Context, req Req) ([]Resp, error)
}

// New registers the service's methods, so call it before c.Start.
func New(cfg Config, c *cluster.Cluster, mirror Mirror) *Service {
	s := newService(cfg, c, mirror)
	s.sweeps.SavesScope = func() bool { return c.ActiveVersion() >= version.Eighth }
	s.add = rpc.Register(c.Calls(), "hosts.add", rpc.Leader, atOwner(s, confirmed((*owner).add)))
	s.force = rpc.Register(c.Calls(), "hosts.force", rpc.Leader, atOwner(s, confirmed((*owner).force)))
	s.report = rpc.Register(c.Calls(), "hosts.report", rpc.Leader, s.reportOn)
	s.relay = rpc.Register(c.Calls(), "hosts.relay", rpc.Leader, atOwner(s, confirmed((*owner).relayState)))
	s.describe = rpc.Register(c.Calls(), "hosts.describe", rpc.Leader, atOwner(s, (*owner).describe))
	add := rpc.RegisterNode(c.Calls(), "hosts.deputy.add", s.addAsDeputy)
	force := rpc.RegisterNode(c.Calls(), "hosts.deputy.force", s.forceAsDeputy)
	s.deputies.add = func(node uint64) func(context.Context, map[int][]finding) (struct{}, error) {
		return limiter.ToNode(add, node)
	}
	s.deputies.force = func(node uint64) func(context.Context, int) (bool, error) { return limiter.ToNode(force, node) }
	s.limiter.Register(c, s.deskOf)
	s.start()
	return s
}

func newService(cfg Config, c limiter.Placement, mirror Mirror) *Service {
	s := &Service{
		cfg: cfg, log: cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler)), cluster: c, maxHosts: MaxHosts,
		owners: map[int]*owner{}, views: map[string]*relayView{}, bansKnown: make(chan struct{}),
	}
	s.standIns, _ = lru.New[string, standIn](maxRemembered) // It fails only for a size of 0.
	s.suspicions.raised, s.dispatcher = syncx.NewSignal(), dispatch.New(s.log)
	s.sweeps = sweep.NewNode(sweep.Config{List: s.listOwnRepos, Ask: s.unchanged, Mirror: mirror, Log: s.log, Chosen: cfg.Chosen})
	trusted := map[string]bool{}
	for i, server := range slices.Concat(cfg.Relays, cfg.Trusted) {
		if name := originOf(server); name == "" {
			s.log.Warn("ignoring a relay or directory whose URL names no HTTP host")
		} else if trusted[name] = true; i < len(cfg.Relays) {
			s.relays = append(s.relays, name)
		}
	}

	limits := limiter.Config{Placement: c, Essential: trusted, Raised: s.hasSeventh}
	if limits.Limits, _ = s.parseLimits(cfg.Limits); cfg.LocalRows != nil { // They have been checked.
		limits.Restore, limits.AsDeputy = s.restoreBudgets, s.listAsDeputy
	}
	sockets := cmp.Or(cfg.Sockets, files.Hosts)
	s.limiter, s.guard = limiter.New(limits), guard.NewClient(cfg.AllowNet, sockets)
	s.guard.Net = cfg.Net
	s.Client = client.New(client.Config{
		Trusted: trusted, Logins: cfg.Logins, OnTrustedReply: cfg.OnTrustedReply, Seed: cfg.Seed, Contact: cfg.Contact,
		Joined: s.awaitJoin, IsLarge: s.isLarge, Log: s.log,
	}, s.guard, sockets, s.limiter.Broker)
	for _, name := range s.relays {
		s.views[name] = newRelayView(s.questionsPerRelay())
	}
	return s
}

// originOf returns the Name of the host of a URL, which may be a WebSocket's, or "".
func originOf(target string) (name string) {
	if u, err := url.Parse(target); err == nil {
		u.User, u.Scheme = nil, strings.Replace(u.Scheme, "ws", "http", 1)
		name, _ = client.Origin(u)
	}
	return name
}

// awaitJoin waits until hosts have owners.
func (s *Service) awaitJoin(ctx context.Context) bool {
	for s.cluster.Shards() == 0 && ctx.Err() == nil {
		syncx.Sleep(ctx, announceInterval)
	}
	return ctx.Err() == nil
}

func (s *Service) start() {
	ctx, stop := context.WithCancel(context.Background())
	s.stop = stop
	s.background.Go(func() { s.limiter.Run(ctx) })
	s.background.Go(func() { s.deliverSuspicions(ctx) })
	s.background.Go(func() { s.watchRelays(ctx) })
	if s.cfg.lists() {
		s.background.Go(func() { s.sweeps.Run(ctx) })
		s.background.Go(func() { every(ctx, announceInterval, func() { s.announce(ctx) }) })
	}
}

// Close stops the service's background work.
func (s *Service) Close() {
	s.stop()
	s.background.Wait()
	s.guard.Close()
}

func (s *Service) deskOf(shard int) (*permit.Desk, error) {
	return atOwner(s, func(o *owner, _ context.Context, _ struct{}) (*permit.Desk, error) { return o.desk, nil })(context.Background(), shard, struct{}{})
}

// atOwner makes a cluster handler of one of owner's methods.
func atOwner[Req, Resp any](s *Service, fn func(*owner, context.Context, Req) (Resp, error)) func(context.Context, int, Req) (Resp, error) {
	return func(ctx context.Context, shard int, req Req) (resp Resp, err error) {
		s.mu.RLock()
		o := s.owners[shard]
		s.mu.RUnlock()
		if o == nil || o.ctx.Err() != nil {
			return resp, rpc.ErrRetry
		}
		if resp, err = fn(o, ctx, req); err != nil && o.ctx.Err() != nil {
			err = rpc.ErrRetry
		}
		return resp, err
	}
}

// confirmed keeps a deposed owner from answering, which it could if fn finds nothing to save.
func confirmed[Req, Resp any](fn func(*owner, context.Context, Req) (Resp, error)) func(*owner, context.Context, Req) (Resp, error) {
	return func(o *owner, ctx context.Context, req Req) (resp Resp, err error) {
		if err := o.shard.Confirm(ctx); err != nil {
			return resp, err
		}
		return fn(o, ctx, req)
	}
}

// Notify says that a wanted row was just applied. It does not block.
func (s *Service) Notify(shard int, host string, class Class) {
	s.dispatcher.Notify(shard, host, class)
}
