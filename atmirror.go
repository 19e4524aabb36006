package atmirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/handles"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/nodeapi"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/server"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/tap"
	"github.com/larkfeed/atmirror/internal/usage"
)

// DefaultListen is where a node serves HTTP unless told otherwise.
const DefaultListen = "127.0.0.1:2480"

// ErrRemoved is what [Start] and [Engine.Err] return once an operator has removed the node from its cluster.
var ErrRemoved = cluster.ErrRemoved

// Config describes one node. Dir, Relays and PLC are required. The nodes of a
// cluster should agree on everything but their own directory, addresses and cache.
type Config struct {
	// Dir holds this node's data. It is created if need be.
	Dir string
	// Relays are the URLs of the stream's sources: relays, or hosts.
	Relays []string
	// RelayIsHost names those of Relays that are only hosts, and so have no say over an account
	// that has left them. It is needed only for one that cannot show that itself.
	RelayIsHost []string
	// PLC is the URL of the identity directory.
	PLC string
	// PLCExport, if set, is the URL of the directory whose export is followed. PLC then
	// answers only lookups. Either may be a replica.
	PLCExport string
	// Contact says how other servers' operators can reach you: an email address or a URL.
	// It is sent in the User-Agent of every request, and some hosts require it.
	Contact string
	// HostLimits are the most requests for some hosts, each like "pds.example.com=3000/5m".
	// Other hosts' limits are learnt. Give every node the same list.
	HostLimits []string
	// IgnoreBans mirrors the hosts that a relay has banned. It is off so that a relay's moderation
	// holds here too. Set it if you moderate hosts yourself; journal/account-status.md has more.
	IgnoreBans bool
	// RelaysOnly reads no host's own stream. That saves up to 4,000 sockets a node. It is off because a relay's outage then
	// leaves the mirror stale. Set it if WebSockets to hosts cannot pass your network. See journal/hosts-own-streams.md.
	RelaysOnly bool
	// Labelers are the DIDs of up to 20 moderation services, whose labels [Engine.Labels] gives.
	Labelers []string
	// Apps are handed every change.
	Apps []AppConfig

	// Listen is the HTTP address. Empty means [DefaultListen], and port 0 any free port.
	Listen string
	// Password, if set, is asked of every HTTP request but the probes and the public paths, for the user "admin". It is
	// required to listen beyond loopback.
	Password string
	// ReadPassword, with any user name, allows the status, the metrics, the protocol's reads, Jetstream's streams and
	// an app's reads. It allows no change, backup, profile or feed.
	ReadPassword string
	// Public holds paths, such as "/xrpc/" or "/myapp/". The protocol's reads, Jetstream's streams and an app's reads under
	// them need no password, and pages on any origin may use them. An app's reads are its routes
	// for GET, and those wrapped in [ReadOnly].
	Public []string
	// Routes may add an app's own routes. They stand behind the same password and
	// origin check, and their pages may load nothing inline or from elsewhere.
	Routes func(*http.ServeMux, *Engine)

	// TapCollections narrows /channel alone, as Collections narrows the mirror.
	TapCollections []string
	// FeedAge and FeedBytes bound the log of changes that the feed's consumers read. Zero means
	// 72 hours, and a tenth of the disk up to 400 GB. FeedBytes is for all shards together.
	FeedAge   time.Duration
	FeedBytes int64
	// TapAckTimeout is how long /channel waits for an ack before it sends an event again. Zero means a minute.
	TapAckTimeout time.Duration
	// TapWebhook, if set, is a URL to which the events are posted in place of the channel.
	TapWebhook string
	// TapPassword, as the user admin's, opens only Tap's routes. It is sent to the TapWebhook, unless that URL has a user.
	TapPassword string

	// Chosen mirrors only the repos in DIDs and those given to [Engine.Track].
	// A list of DIDs implies it.
	Chosen bool
	DIDs   []string
	// SignalCollection, if set, implies Chosen, and also chooses every repo that has a record of this collection.
	SignalCollection string
	// WholeNetwork lets a mirror of chosen repos become one of all repos. Without it such a
	// mirror refuses to start unless Chosen. A new mirror does not need it.
	WholeNetwork bool
	// Collections keeps only these, given as names or as prefixes that end in "*".
	// Empty keeps all in a new mirror. It counts when the mirror is created, and [Engine.SetCollections] changes them later.
	// A node refuses to start with a list that its mirror has never had.
	Collections []string
	// Exclusions are carried out when the mirror is founded, and at its first start after a restore, before anything is
	// served. Any other Start fails if they have lines that were never carried out: POST those to /v1/exclusions.
	Exclusions Exclusions
	// NoExclusions tells [Restore] that nobody has been erased, untracked or hidden since the backup.
	NoExclusions bool
	// SeedFrom is the URL of another mirror to backfill from.
	SeedFrom string
	// SeedPassword is that mirror's ReadPassword or Password, if it has one.
	SeedPassword string
	// AllowNet holds private networks in which hosts may be reached. Empty allows none.
	AllowNet []netip.Prefix
	// DNS is the server that handles are looked up at, like "10.0.0.2:53". Empty means the system's. With one, handles may end in .test.
	DNS string

	// PeerListen is the address for other nodes. Empty runs the node alone.
	PeerListen string
	// Advertise is the address at which other nodes reach this one. Empty means PeerListen.
	Advertise string
	// Join holds peer addresses of the cluster to found or join.
	Join []string
	// Secret is shared by all nodes, and has 16 characters or more.
	Secret string
	// OldSecret is accepted besides, while the nodes are given a new Secret one by one.
	OldSecret string
	// Zone names this node's zone or rack. Each shard's copies are spread over the zones. Empty makes the node a zone by itself.
	Zone string
	// Shards is the shard count of a new cluster. Zero means 64.
	Shards int
	// Replicas is the number of copies of each shard, given enough nodes. Zero means 3.
	Replicas int
	// DeadAfter is how long a node may be silent before it is replaced. Zero means 5 minutes.
	DeadAfter time.Duration
	// SealDir is a directory in memory that outlasts the process, which lets a node restart while another is down. Empty means /dev/shm.
	SealDir string
	// CopyBytes caps the bytes a second of shards and backups that the node sends, and those it receives. Zero picks the default.
	CopyBytes int64
	// LogBytes caps the Raft log that is kept for a replica that is down. Zero means 16 GiB.
	LogBytes int64

	// BackupTo is a folder like s3://bucket/mirror, in which the cluster keeps its backups and its exclusions. It makes a backup
	// each BackupEvery, and deletes those older than BackupKeep. Zero means a day, and 14 days.
	BackupTo                string
	BackupEvery, BackupKeep time.Duration

	// CacheBytes is the size of the block cache. Zero picks the default.
	CacheBytes int64
	// IdentityCacheBytes bounds the identities kept in memory, at 84 bytes each. Zero picks the default.
	IdentityCacheBytes int64
	// Logger defaults to [slog.Default].
	Logger *slog.Logger
}

// Exclusions is what an operator has ruled out: accounts by DID, and hosts by URL.
type Exclusions struct {
	Erased, Untracked, Blocked []string
	BlockedHosts               []string
	// Orders are as GET /v1/exclusions?orders=true gives them. A restore also takes the liftings among them.
	Orders []Order
}

// Order is an exclusion or its lifting, with its place among the others. Keep it as JSON.
type Order = orders.Order

// ReadOnly marks a handler in [Config.Routes] as a read although it takes a POST, so
// that [Config.ReadPassword] and [Config.Public] apply to it. It must be the outermost wrapper.
func ReadOnly(h http.Handler) http.Handler { return server.ReadOnly{Handler: h} }

func (c Config) access() server.Access {
	return server.Access{Password: c.Password, ReadPassword: c.ReadPassword, TapPassword: c.TapPassword, Public: c.Public}
}

func (c Config) schedule() backup.Schedule {
	return backup.Schedule{To: c.BackupTo, Every: c.BackupEvery, Keep: c.BackupKeep}
}

// Validate reports the mistakes that can be seen without starting anything.
func (c Config) Validate() error {
	if c.Dir == "" || len(c.Relays) == 0 || c.PLC == "" {
		return errors.New("a node needs a data directory, a relay and a PLC directory: set Dir, Relays and PLC")
	}
	var errs []error
	for _, relay := range c.Relays {
		errs = append(errs, checkOrigin("relay", relay, "https", "http", "wss", "ws"))
	}
	errs = append(errs, checkURL("PLC directory", c.PLC, "https", "http"))
	if c.PLCExport != "" {
		errs = append(errs, checkURL("PLC directory for the export", c.PLCExport, "https", "http"))
	}
	errs = append(errs, hosts.CheckContact(c.Contact), hosts.CheckLimits(c.HostLimits), hosts.CheckSignal(c.SignalCollection), c.access().Validate(), c.schedule().Check(), checkLabelers(c.Labelers), tap.Webhook{URL: c.TapWebhook, Password: c.TapPassword}.Check(c.Password, c.ReadPassword, c.Secret, c.OldSecret))
	if len(c.Public) > 0 {
		routes := server.Routes()
		tap.ListRoutes(routes)
		errs = append(errs, routes.CheckPublic(c.access()))
	}
	if c.SeedFrom != "" {
		errs = append(errs, checkOrigin("mirror to seed from", c.SeedFrom, "https", "http"))
	}
	if u, err := url.Parse(c.TapWebhook); err == nil && u.User != nil { // Without a login, its path may have an @.
		errs = append(errs, usage.CheckLogin(c.TapWebhook, usage.HTTP))
	}
	if _, err := netip.ParseAddrPort(c.DNS); err != nil && c.DNS != "" {
		errs = append(errs, errors.New("the DNS server needs an IP address and a port, like 10.0.0.2:53"))
	}
	kept, keptErr := collections.Parse(c.Collections)
	sent, sentErr := collections.Parse(c.TapCollections)
	if err := errors.Join(keptErr, sentErr, kept.CheckOverlap(sent)); err != nil {
		errs = append(errs, fmt.Errorf("collections: %w", err))
	}
	if c.CopyBytes < 0 || c.LogBytes < 0 || c.CacheBytes < 0 || c.IdentityCacheBytes < 0 || c.TapAckTimeout < 0 || c.FeedAge < 0 || c.FeedBytes < 0 {
		errs = append(errs, errors.New("sizes, the log's age, the copy rate and the ack timeout cannot be negative"))
	}
	member := cluster.Config{PeerListen: c.PeerListen, Advertise: c.Advertise, Join: c.Join, Zone: c.Zone, Shards: c.Shards, Replicas: c.Replicas, DeadAfter: c.DeadAfter}
	return errors.Join(append(errs, member.Validate())...)
}

func (c Config) engine() engine.Config {
	var seedLogin *url.Userinfo
	if c.SeedPassword != "" {
		seedLogin = url.UserPassword(nodeapi.AdminUser, c.SeedPassword)
	}
	return engine.Config{
		Dir: c.Dir, Relays: c.Relays, RelayIsHost: c.RelayIsHost, PLC: c.PLC, PLCExport: c.PLCExport, AllowNet: c.AllowNet, SeedFrom: c.SeedFrom, SeedLogin: seedLogin,
		HostLimits: c.HostLimits, IgnoreBans: c.IgnoreBans, RelaysOnly: c.RelaysOnly, Contact: c.Contact, Chosen: c.Chosen || len(c.DIDs) > 0 || c.SignalCollection != "", Signal: c.SignalCollection, WholeNetwork: c.WholeNetwork, DIDs: c.DIDs, Collections: c.Collections,
		Exclusions: query.Exclusions(c.Exclusions), DemandsExclusions: !c.NoExclusions, Backups: c.schedule(), Labelers: c.Labelers,
		PeerListen: c.PeerListen, Advertise: c.Advertise, Join: c.Join, Secret: c.Secret, OldSecret: c.OldSecret, Zone: c.Zone,
		Shards: c.Shards, Replicas: c.Replicas, DeadAfter: c.DeadAfter, SealDir: c.SealDir, CopyBytes: c.CopyBytes, LogBytes: c.LogBytes,
		CacheBytes: c.CacheBytes, IdentityCacheBytes: c.IdentityCacheBytes,
		Apps: convert(c.Apps, AppConfig.inner), LogLimits: shard.LogLimits{Age: c.FeedAge, Bytes: uint64(c.FeedBytes)}, Logger: c.Logger,
	}
}

// checkURL leaves the URL out of its error, since it may hold a password.
func checkURL(what, text string, schemes ...string) error {
	switch u, err := url.Parse(text); {
	case err != nil || u.Hostname() == "" || !slices.Contains(schemes, u.Scheme):
		return fmt.Errorf("the %s needs a URL with its scheme, like https://example.com", what)
	case u.User != nil || usage.CheckLogin(text, usage.HTTP) != nil:
		return fmt.Errorf("the URL of the %s cannot carry a user or password", what)
	}
	return nil
}

// checkOrigin is checkURL for one that may have nothing after its port.
func checkOrigin(what, text string, schemes ...string) error {
	if err := checkURL(what, text, schemes...); err != nil {
		return err
	} else if u, _ := url.Parse(text); u.Path != "" && u.Path != "/" || u.RawQuery != "" || u.Fragment != "" {
		return fmt.Errorf("the URL of the %s must be only a scheme, a name and a port", what)
	}
	return nil
}

// Engine is a running node.
type Engine struct {
	node     *engine.Node
	server   *server.Server
	accounts handles.Accounts
	addr     string
	close    func() error
}

// Start runs a node until Close. It returns once the node is a member of its
// cluster, which for a node on its own is at once, and any restore of that cluster has ended; ctx bounds only that wait.
func Start(ctx context.Context, cfg Config) (*Engine, error) {
	if err := cfg.Validate(); err != nil {
		return nil, err
	}
	logger := cmp.Or(cfg.Logger, slog.Default())
	on := machine.Of(ctx)
	listener, err := server.Listen(cmp.Or(on.Net, machine.TCP), cmp.Or(cfg.Listen, DefaultListen), cfg.access(), logger)
	if err != nil {
		return nil, err
	}
	tapFilter, _ := collections.Parse(cfg.TapCollections) // Validate has checked it.
	webhook := tap.Webhook{URL: cfg.TapWebhook, Password: cfg.TapPassword, Net: on.Net}
	channel := tap.New(tap.Config{Collections: tapFilter, AckTimeout: cfg.TapAckTimeout, Webhook: webhook, Logger: cfg.Logger})
	inner := cfg.engine()
	inner.FS, inner.Net, inner.Clock = on.FS, on.Net, on.Clock
	inner.Memory, inner.Versions, inner.OnWrite, inner.EraseEvery = on.Memory, on.Versions, on.OnWrite, on.EraseEvery
	var checker *handles.Checker
	inner.Register = func(n *engine.Node) {
		checker = handles.NewChecker(cfg.lookups(on, n.Hosts().UserAgent()))
		n.ShareHandles(checker)
		n.SetEntrySpacing(on.EntrySpacing)
		n.RankAfresh(on.RankAfresh)
		channel.Register(n, cfg.lookups(on, n.Hosts().UserAgent()))
	}
	inner.AroundLists = func(n *engine.Node, take func() error) error {
		listener.ServeRemedies(n, logger)
		err := take()
		if err != nil {
			listener.Close() // Its requests must end before the node does.
		}
		return err
	}
	node, err := engine.Start(ctx, inner)
	if err != nil {
		listener.Close()
		return nil, err
	}
	accounts := handles.Accounts{Checker: checker, Repo: node.Repo}
	srv := server.New(node, accounts, logger)
	channel.Routes(srv.Mux)
	e := &Engine{node: node, server: srv, accounts: accounts, addr: listener.Addr().String()}
	e.close = sync.OnceValue(func() error {
		listener.Close()
		srv.Close()
		channel.Close()
		accounts.Close()
		return node.Close()
	})
	if cfg.Routes != nil {
		if err := srv.Mux.AddApps(func(mux *http.ServeMux) { cfg.Routes(mux, e) }); err != nil {
			return nil, errors.Join(err, e.Close())
		}
	}
	listener.Serve(srv)
	channel.StartWebhook()
	return e, nil
}

// Restore founds a new cluster from a backup, in an empty cfg.Dir, and returns once
// every shard is in place. It uses only the directory, the cluster settings and the
// Exclusions, which every node carries out before it serves. Start then runs the node.
//
// A backup lacks the orders that came after it, so Restore demands the latest Exclusions, or else NoExclusions.
// A salvage that may have lost some demands a list. For an empty one, set Erased to an empty slice.
func Restore(ctx context.Context, cfg Config, backup io.Reader) error {
	if cfg.Dir == "" {
		return errors.New("a restore needs a data directory")
	}
	c := cfg.engine()
	c.Restore, c.FS, c.Net = backup, machine.Of(ctx).FS, machine.Of(ctx).Net
	return engine.Restore(ctx, c)
}

// RestoreFrom is [Restore] for the newest backup in a folder like s3://bucket/mirror, or for the one whose manifest has that address.
// Each node fetches its own shards. The exclusions that the mirror kept there are carried out, and within an hour of its end no others are demanded.
func RestoreFrom(ctx context.Context, cfg Config, address string) error {
	if cfg.Dir == "" || address == "" {
		return errors.New("a restore needs a data directory and an address")
	}
	c := cfg.engine()
	c.RestoreFrom = address
	return engine.Restore(ctx, c)
}

// Addr returns the HTTP address, as host:port.
func (e *Engine) Addr() string { return e.addr }

// Reader returns the reader of one of [Config.Apps]. It answers for the whole
// cluster, from any node.
func (e *Engine) Reader(app string) *Reader { return &Reader{e.node.Reader(app)} }

// Ready returns nil once the node can answer reads, and the replicas that it started
// with have caught up. Otherwise it says what is missing. Shards that have stopped for the
// whole cluster do not count, unless all have.
func (e *Engine) Ready() error { return e.node.Ready() }

// SafeToRestart returns nil if this node is ready, and the cluster can spare any one node.
func (e *Engine) SafeToRestart(ctx context.Context) error { return e.node.SafeToRestart(ctx) }

// Shards returns the cluster's shard count.
func (e *Engine) Shards() int { return e.node.Shards() }

// Track starts mirroring repos.
func (e *Engine) Track(ctx context.Context, dids []string) error { return e.node.Track(ctx, dids) }

// Untrack deletes repos from the mirror, and ignores them until Track. Apps get a [Purge].
func (e *Engine) Untrack(ctx context.Context, dids []string) error { return e.node.Untrack(ctx, dids) }

// SetCollections changes the collections that the whole mirror keeps. The list is as in [Config.Collections],
// with "*" for all. It returns once the order is durable. In the background, records that the list leaves
// out are deleted, for apps and consumers too, and repos that have records of new collections are fetched again.
func (e *Engine) SetCollections(ctx context.Context, collections []string) error {
	return e.node.SetCollections(ctx, collections)
}

// Done is closed once the node has stopped: after Close, or by itself, as when it
// is removed from its cluster. It must still be closed.
func (e *Engine) Done() <-chan struct{} { return e.node.Cluster().Done() }

// Err says why Done was closed.
func (e *Engine) Err() error { return e.node.Cluster().Err() }

// Close stops serving, hands the node's leads to its peers, and closes the store.
func (e *Engine) Close() error { return e.close() }
