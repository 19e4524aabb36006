// Package hosts is everything that the mirror asks of other people's servers.
//
// Each host has one owner, the leader of the shard that its name hashes to. The
// owner keeps the host's budget and lists its repos. Any node may make requests,
// but each needs a permit from the owner. The subpackages do the parts:
//
//	guard     which addresses may be dialled, and how slow or large a reply may be
//	budget    when a host can take another request
//	permit    sharing that among nodes, in order of urgency
//	claim     who does that for a shard with no leader
//	dispatch  which wanted repo a node works on next
//	sweep     when and how a host is listed
//
// This package joins them to the cluster and speaks the protocol.
package hosts

import (
	"cmp"
	"context"
	"log/slog"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/files"
	"github.com/larkfeed/atmirror/internal/hosts/claim"
	"github.com/larkfeed/atmirror/internal/hosts/dispatch"
	"github.com/larkfeed/atmirror/internal/hosts/guard"
	"github.com/larkfeed/atmirror/internal/hosts/permit"
	"github.com/larkfeed/atmirror/internal/hosts/sweep"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// maxRemembered is of how many hosts a node remembers how they take questions.
const maxRemembered = 1 << 16

// Service is one node's part in talking to hosts.
type Service struct {
	cfg     Config
	log     *slog.Logger
	cluster placement
	relays  []string // as Names
	trusted map[string]bool

	client      *guard.Client
	slots       *pools
	broker      *permit.Broker
	claims      *claim.Node
	deputies    deputies
	deputyDesks sync.Map // of *permit.Desk, by shard
	seats       sync.Map // of *seat, by shard
	dispatcher  *dispatch.Dispatcher
	sweeps      *sweep.Node
	found       finds
	seedFailed  atomic.Pointer[time.Time] // when its run of failures began
	maxHosts    int
	refused     *lru.Cache[subject, time.Time] // until when each must not be asked for
	outwaited   *lru.Cache[subject, timeouts]
	servers     *lru.Cache[string, string]  // by host, where its last request went
	standIns    *lru.Cache[string, standIn] // by host that lacks getRepoStatus
	plainHosts  sync.Map                    // the names of those found not to be relays
	suspicions  suspicions
	views       map[string]*relayView // by relay
	bansKnown   chan struct{}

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

// placement and method are the parts of package cluster that the service uses.
type placement interface {
	Shards() int
	ShardOf(key string) int
}

type method[Req, Resp any] interface {
	Call(ctx context.Context, shard int, req Req) (Resp, error)
	CallEach(ctx context.Context, reqs map[int]Req) (map[int]Resp, error)
	CallAll(ctx context.Context, req Req) ([]Resp, error)
}

// New registers the service's methods, so call it before c.Start.
func New(cfg Config, c *cluster.Cluster, mirror Mirror) *Service {
	s := newService(cfg, c, mirror)
	s.add = rpc.Register(c.Calls(), "hosts.add", rpc.Leader, atOwner(s, confirmed((*owner).add)))
	s.force = rpc.Register(c.Calls(), "hosts.force", rpc.Leader, atOwner(s, confirmed((*owner).force)))
	s.report = rpc.Register(c.Calls(), "hosts.report", rpc.Leader, s.reportOn)
	s.relay = rpc.Register(c.Calls(), "hosts.relay", rpc.Leader, atOwner(s, confirmed((*owner).relayState)))
	s.describe = rpc.Register(c.Calls(), "hosts.describe", rpc.Leader, atOwner(s, (*owner).describe))
	s.deputies = s.registerDeputies(c)
	s.start(s.timedOnceRaised(
		rpc.Register(c.Calls(), "hosts.permits", rpc.Leader, atOwner(s, (*owner).exchange)).CallEach,
		permit.Timed(rpc.Register(c.Calls(), "hosts.permits.timed", rpc.Leader, atOwner(s, (*owner).exchangeTimed)).CallEach)))
	return s
}

func newService(cfg Config, c placement, mirror Mirror) *Service {
	sockets := cmp.Or(cfg.Sockets, files.Hosts)
	s := &Service{
		cfg: cfg, log: cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler)), cluster: c, trusted: map[string]bool{},
		client: guard.NewClient(cfg.AllowNet, sockets), slots: newPools(sockets), owners: map[int]*owner{},
	}
	s.client.Net, s.maxHosts = cfg.Net, MaxHosts
	s.refused, _ = lru.New[subject, time.Time](maxRefused) // It fails only for a size of 0.
	s.outwaited, _ = lru.New[subject, timeouts](maxRefused)
	s.servers, _ = lru.New[string, string](maxServers)
	s.standIns, _ = lru.New[string, standIn](maxRemembered)
	s.views, s.bansKnown = map[string]*relayView{}, make(chan struct{})
	s.suspicions.raised = syncx.NewSignal()
	s.claims, s.deputies = claim.NewNode(), s.alone()
	s.dispatcher = dispatch.New(s.log)
	s.sweeps = sweep.NewNode(sweep.Config{List: s.listOwnRepos, Ask: s.unchanged, Mirror: mirror, Log: s.log, Chosen: cfg.Chosen})
	for _, relay := range cfg.Relays {
		if name, ok := s.trust(relay); ok {
			s.relays, s.views[name] = append(s.relays, name), newRelayView(s.slots.questions(len(cfg.Relays)))
		}
	}
	for _, other := range cfg.Trusted {
		s.trust(other)
	}
	return s
}

// trust exempts the host of a URL, which may be a WebSocket's, from the guard.
func (s *Service) trust(rawURL string) (name string, ok bool) {
	u, err := url.Parse(rawURL)
	if err == nil {
		u.User, u.Scheme = nil, strings.Replace(u.Scheme, "ws", "http", 1)
		name, err = origin(u)
	}
	if err != nil {
		s.log.Warn("ignoring a relay or directory whose URL names no HTTP host")
		return "", false
	}
	s.trusted[name] = true
	return name, true
}

func (s *Service) timedOnceRaised(untimed, timed permit.Send) permit.Send {
	return func(ctx context.Context, reqs map[int]permit.Request) (map[int]permit.Reply, error) {
		if s.hasSeventh() {
			return timed(ctx, reqs)
		}
		return untimed(ctx, reqs)
	}
}

func (s *Service) start(send permit.Send) {
	ctx, stop := context.WithCancel(context.Background())
	s.stop, s.broker = stop, permit.NewBroker(s.cluster.ShardOf, s.viaDeputies(send))
	s.background.Go(func() { s.broker.Run(ctx) })
	s.background.Go(func() { s.claims.Run(ctx, s.deputies.ask) })
	if s.cfg.LocalRows != nil {
		s.background.Go(func() { s.watchLeaders(ctx) })
	}
	s.background.Go(func() { s.deliverSuspicions(ctx) })
	s.background.Go(func() { s.watchRelays(ctx) })
	if s.cfg.lists() {
		s.background.Go(func() { s.sweeps.Run(ctx) })
		s.background.Go(func() { every(ctx, announceInterval, func() { s.announce(ctx) }) })
	}
}

// newDesk returns a desk for one shard's hosts.
func (s *Service) newDesk() *permit.Desk {
	d := permit.NewDesk(s.broker.Node(), func(host string) bool { return s.trusted[host] })
	d.Shards = s.cluster.Shards()
	d.Limits, _ = s.parseLimits(s.cfg.Limits) // They have been checked.
	return d
}

// Close stops the service's background work.
func (s *Service) Close() {
	s.stop()
	s.background.Wait()
	s.client.Close()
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
