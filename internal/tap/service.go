package tap

import (
	"cmp"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/feed"
	"github.com/larkfeed/atmirror/internal/handles"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/version"
)

const (
	// Consumer is the name of the feed's consumer that the channel reads. The
	// first connection creates it.
	Consumer = "tap"
	// ChannelPath is where the WebSocket is.
	ChannelPath = "/channel"

	defaultAckTimeout = time.Minute
)

// Config is the channel's settings. All nodes should have the same.
type Config struct {
	// Collections drops the records of other collections. Identity events always pass.
	Collections collections.Filter
	// AckTimeout is how long an event may go without an ack before it is sent again, and how long an app may take over it. Zero means a minute.
	AckTimeout time.Duration
	Webhook    Webhook
	Logger     *slog.Logger
}

// Service is one node's part of the channel.
type Service struct {
	cfg     Config
	handles *handles.Checker
	node    *engine.Node
	feed    *feed.Service
	events  *rpc.Stream[uint64]
	ack     *rpc.Method[ackRequest, ackReply]
	look    *rpc.Method[struct{}, shardState]
	owed    *rpc.Method[uint64, []owedCheck]

	ledger ledger

	starting syncx.LongMutex
	closed   bool
	hub      atomic.Pointer[hub] // the last one started here
	// recent has each hub of this node whose events may still be on their way to a client.
	recent sync.Map

	stopWebhook func() // nil without one
}

// New returns a service. Pass its Register to the engine's configuration.
func New(cfg Config) *Service {
	cfg.AckTimeout, cfg.Logger = cmp.Or(cfg.AckTimeout, defaultAckTimeout), cmp.Or(cfg.Logger, slog.Default())
	return &Service{cfg: cfg}
}

// Register ties the service to a node that has not started yet.
func (s *Service) Register(node *engine.Node, lookups handles.Config) {
	s.node, s.handles = node, newChecker(lookups)
	s.feed = feed.NewService(node)
	s.events = rpc.RegisterStream(node.Cluster().Calls(), "tap.events", rpc.Leader, s.serveEvents)
	s.ack = rpc.Register(node.Cluster().Calls(), "tap.ack", rpc.Leader, s.serveAcks)
	s.look = query.OnReplica(node.Views(), "tap.look", readShardState)
	s.owed = query.OnReplica(node.Views(), "tap.owed", readOwed)
	s.ledger.stores = func() bool { return node.Cluster().ActiveVersion() >= version.Eighth }
	s.ledger.shardOf, s.ledger.put = node.ShardOf, node.Doubt
	s.ledger.open()
	node.Erasures().Await(s.holdsErased)
}

// Routes adds Tap's routes. Their caller checks the origin and the password.
func (s *Service) Routes(mux Mux) {
	mux.HandleFunc("GET "+ChannelPath, s.serveChannel)
	s.adminRoutes(mux)
}

// ListRoutes is Routes for a Mux that serves nothing.
func ListRoutes(mux Mux) { (&Service{node: new(engine.Node)}).Routes(mux) }

// Close saves the last acks. Call it before the node's Close.
func (s *Service) Close() {
	if s.stopWebhook != nil {
		s.stopWebhook()
	}
	s.starting.Lock()
	defer s.starting.Unlock()
	s.closed = true
	if h := s.hub.Load(); h != nil {
		h.stop(errors.New("the node is stopping"))
		h.done.Wait()
	}
	s.ledger.close()
	s.handles.Close()
}
