// Package engine is one node of the mirror. It opens the store, joins the
// cluster, starts a shard.Leader for each shard that the node comes to lead,
// and routes each order to the shards' leaders. Reads are in package query.
package engine

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/netip"
	"net/url"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/crashpoint"
	"github.com/larkfeed/atmirror/internal/erasure"
	"github.com/larkfeed/atmirror/internal/files"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/hoststream"
	"github.com/larkfeed/atmirror/internal/identity"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/scrub"
	"github.com/larkfeed/atmirror/internal/settings"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/version"
)

// Config describes a node. The public package documents the fields.
type Config struct {
	Dir                            string
	FS                             vfs.FS          // under all of the node's files; the real one if nil
	Net                            machine.Network // the real one if nil
	CacheBytes, IdentityCacheBytes int64
	Logger                         *slog.Logger

	Relays      []string
	RelayIsHost []string
	PLC         string
	PLCExport   string
	Contact     string
	HostLimits  []string
	IgnoreBans  bool
	RelaysOnly  bool
	AllowNet    []netip.Prefix
	SeedFrom    string
	// SeedLogin is sent to the seed, and to no other host.
	SeedLogin *url.Userinfo

	Chosen       bool
	WholeNetwork bool
	DIDs         []string
	Signal       string
	Collections  []string
	Exclusions   query.Exclusions

	PeerListen, Advertise string
	Join                  []string
	Secret, OldSecret     string
	Zone, SealDir         string
	Shards, Replicas      int
	DeadAfter             time.Duration
	CopyBytes, LogBytes   int64

	Backups     backup.Schedule
	Restore     io.Reader
	RestoreFrom string
	// DemandsExclusions refuses a restore that has no current list of them.
	DemandsExclusions bool

	Apps       []app.Config
	LogLimits  shard.LogLimits // each has a default if zero
	ScrubEvery time.Duration   // scrub.DefaultEvery if zero
	EraseEvery time.Duration   // pebbledb.EraseEvery if zero

	// FitnessSlack is as in package replica.
	FitnessSlack time.Duration
	// Clock, if set, stands in for the machine's.
	Clock func() time.Time
	// Memory, Versions and OnWrite are as in [machine.Machine].
	Memory   vfs.FS
	Versions version.Range
	OnWrite  func(shard uint16, batch []byte)

	// AroundLists, if set, must call take, which waits until every shard has the lists of exclusions. If that fails, the node stops.
	AroundLists func(n *Node, take func() error) error

	// Register, if set, may add cluster methods before the node starts.
	Register func(*Node)

	// Labelers are the DIDs of the moderation services whose labels are kept.
	Labelers []string
}

// Node is a running node.
type Node struct {
	*query.Service

	cfg      Config
	db       *pebble.DB
	cache    *pebbledb.Cache
	cluster  *cluster.Cluster
	env      *shard.Env
	hosts    *hosts.Service
	resolver *identity.Resolver
	streams  []stream
	calls    calls
	frames   streamCalls
	started  time.Time

	hostStreams *hoststream.Service

	views    *query.Views
	moments  *layers.Moments
	index    *layers.Index
	settings *settings.Service
	damage   *scrub.Reports
	scrub    *scrub.Service
	eraser   pebbledb.Eraser
	brake    pebbledb.Brake
	erasures *erasure.Service
	merger   *layers.Merger
	backups  *backup.Source
	recovery recoveryCall
	refills  *refills
	present  presentCall
	absent   sync.Map // the shards that deal leaves out
	stalls   stalls
	work     workTimer
	trusting sync.Mutex

	ctx    context.Context
	cancel context.CancelFunc
	wg     sync.WaitGroup
	wired  chan struct{} // closed once env is complete
	close  func() error

	recent     recentChanges
	identities sync.Map // shard -> *identitycache.Cache
	leaders    sync.Map // shard -> *shard.Leader
	lines      sync.Map // *shard.Leader -> *rpc.Line
	drops      sync.Map // the names of the consumers whose drops this node is finishing
	connected  connected

	announceLabelers func()
}

func start(ctx context.Context, cfg Config, disk *replica.PatientFS) (_ *Node, err error) {
	cfg.IdentityCacheBytes = cmp.Or(cfg.IdentityCacheBytes, memory.Share(usualIdentityCacheBytes, 9))
	env, err := cfg.env()
	if err = errors.Join(err, crashpoint.Check(), files.Check()); err != nil {
		return nil, err
	}
	n := &Node{cfg: cfg, env: env, wired: make(chan struct{}), started: time.Now(), damage: scrub.NewReports()}
	env.OnDamage, env.Wall.Machine = n.damage.Add, cfg.Clock
	env.Era, env.FinishDrop = n.era, n.finishDrop
	n.cache = pebbledb.NewCache(cfg.CacheBytes)
	n.db, err = pebbledb.Open(pebbledb.Options{
		Dir: filepath.Join(cfg.Dir, "data"), FS: disk, Reserve: replica.Reserve,
		Cache: n.cache, Eraser: &n.eraser, Brake: &n.brake, Sched: env.Sched, Logger: cfg.Logger,
		OnCorruption: n.damage.AddFile, OnBadCompaction: n.damage.AddCompaction,
	})
	if err != nil {
		return nil, err
	}
	if err := n.openIndex(); err != nil {
		return nil, errors.Join(err, n.brake.Close(n.db))
	}
	env.DB = n.db
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.wg.Go(func() { n.cache.Keep(n.ctx, n.db) })
	n.wire()
	n.close = sync.OnceValue(func() error { return unlessDiskFull(disk, n.stop) })
	defer func() {
		if err != nil {
			n.Close()
		}
	}()
	// The store's lock shows that no other node is using these files.
	env.TempFS = disk.Unwrap()
	if err := errors.Join(env.TempFS.RemoveAll(env.TempDir), env.TempFS.MkdirAll(env.TempDir, 0o700)); err != nil {
		return nil, err
	}
	stored, favoured := cluster.StoredShards(disk, cfg.Dir)
	if n.loadIdentities(stored, favoured); stored == 0 {
		if err := n.settings.NoteFirstStart(); err != nil {
			return nil, err
		}
	}
	if err := n.cluster.Start(ctx); err != nil {
		return nil, err
	}
	// What follows judges the node's settings by the data.
	if err := n.waitWhile(ctx, n.cluster.Restoring); err != nil {
		return nil, err
	}
	if env.Shards = n.cluster.Shards(); stored == 0 {
		n.loadIdentities(env.Shards, nil)
	}
	if err := n.cluster.Replicas().AwaitReplay(ctx); err != nil {
		return nil, err
	}
	if err := n.settings.CheckStart(ctx, n.checkShards()); err != nil {
		return nil, err
	}
	n.openStreams()
	close(n.wired)
	n.wg.Go(func() { memory.Watch(n.ctx) })
	n.wg.Go(n.releaseFrames)
	n.wg.Go(n.watchShards)
	n.wg.Go(n.watchWork)
	n.wg.Go(n.retireApps)
	n.wg.Go(n.followDirectory)
	n.wg.Go(n.scrub.Run)
	n.wg.Go(func() { n.erasures.Run(n.ctx) })
	n.wg.Go(func() { n.merger.Run(n.ctx, n.Shards()) })
	n.wg.Go(n.watchClock)
	n.wg.Go(func() { n.KeepRankings(n.ctx) })
	n.wg.Go(func() { n.WatchRelays(n.ctx, n.lacksTakedowns) })
	if err := n.recallTrust(); err != nil {
		return nil, err
	}
	if cfg.AroundLists == nil {
		cfg.AroundLists = func(_ *Node, take func() error) error { return take() }
	}
	if err := cfg.AroundLists(n, func() error { return n.settings.TakeLists(ctx) }); err != nil {
		return nil, err
	}
	n.wg.Go(n.introduce)
	n.wg.Go(n.announceLabelers)
	n.wg.Go(n.backups.Serve(n.ctx))
	return n, nil
}

// member describes the node to its cluster.
func (cfg *Config) member(db *pebble.DB) cluster.Config {
	return cluster.Config{
		Dir: cfg.Dir, FS: cfg.FS, Net: cfg.Net, SealDir: cfg.SealDir, SealFS: cfg.Memory, DB: db, Logger: cfg.Logger,
		PeerListen: cfg.PeerListen, Advertise: cfg.Advertise, Join: cfg.Join, Secret: cfg.Secret, Zone: cfg.Zone,
		Shards: cfg.Shards, Replicas: cfg.Replicas, DeadAfter: cfg.DeadAfter, Apps: cfg.appsAt,
		SnapshotBytes: int(cfg.CopyBytes), LogBytes: cfg.LogBytes, FitnessSlack: cfg.FitnessSlack, OldSecret: cfg.OldSecret, Versions: cfg.Versions,
	}
}

// wire makes the parts that must exist before the cluster starts.
func (n *Node) wire() {
	cfg, env := n.cfg, n.env
	member := cfg.member(n.db)
	member.OnLead, member.OnTrust, member.Sched = n.lead, n.noteTrust, env.Sched
	member.OnLoneCopy, member.LastLed = n.noteLoneCopy, n.lastLed
	n.moments = layers.NewMoments(n.db, n.index, memory.Share(256<<20, 32))
	member.Watcher = watchers{n.moments, &n.recent}
	followed := followedStreams{node: n, seen: map[uint16]streamedTo{}}
	member.OnWrite = func(s uint16, batch []byte) {
		followed.wrote(s, batch)
		n.identitiesOf(int(s)).Wrote(store.Shard(s), batch)
		if cfg.OnWrite != nil {
			cfg.OnWrite(s, batch)
		}
	}
	member.OnUnreadable = func(s uint16, err error) {
		if pebbledb.IsBadFile(err) {
			n.scrub.FoundBadFile(int(s), err)
		}
	}
	member.ReadWhole, member.Waits, member.Backlog = n.readWhole, n.work.waits, n.work.backlog
	n.merger, member.Strain = n.newMerger(), n.mergeStrain
	member.Borrowed = func() uint64 { return n.brake.Borrowed() + n.merger.Borrowed() }
	member.Derived = func() int64 { return n.merger.Status().IndexBytes }
	n.cluster = cluster.New(member)
	env.ActiveVersion = n.cluster.ActiveVersion
	n.backups = backup.Register(n.cluster, backupLeaders{n}, cfg.appsAt(version.Newest), cfg.Backups, &env.Wall, cfg.Logger)
	trusted := []string{cfg.PLC, cmp.Or(cfg.PLCExport, cfg.PLC)}
	if env.Seed != "" {
		trusted = append(trusted, env.Seed)
	}
	var relays, areHosts []string
	for _, src := range env.Sources {
		if relays = append(relays, src.Origin); src.IsHost {
			areHosts = append(areHosts, src.Origin)
		}
	}
	env.Wall.Canvassing.Store(true) // until watchClock has asked
	n.hosts = hosts.New(hosts.Config{
		Relays: relays, Trusted: trusted, AllowNet: cfg.AllowNet, Discover: !cfg.Chosen, Logger: cfg.Logger,
		Relayed: listings{n}.relayed, AreHosts: areHosts, AsDeputy: n.readStreamsAsDeputy, HostsOf: n.hostsOf,
		OnTrustedReply: env.Wall.Observe, Chosen: cfg.Chosen, Raised: func() bool { return n.cluster.ActiveVersion() >= version.Seventh },
		Signal: cfg.Signal, Signalled: func(ctx context.Context, dids []string) error { return n.order(ctx, shard.Introduce, dids) },
		Logins:     map[string]*url.Userinfo{env.Seed: cfg.SeedLogin},
		IgnoreBans: cfg.IgnoreBans, Contact: cfg.Contact, Limits: cfg.HostLimits, LocalRows: n.hostRows, Seed: env.Seed, Net: n.wireFitness(),
	}, n.cluster, listings{n})
	n.resolver = n.newResolver()
	env.Hosts, env.Resolver = n.hosts, n.resolver
	n.wireScrub()
	n.wireReads()
	n.wireSettings()
	n.wireErasures()
	n.announceLabelers = n.wireLabels()
	n.register()
	n.recovery, n.refills, n.present = n.registerRecovery(), n.registerRefills(), n.registerPresent()
	n.frames = n.registerStreamCalls()
	if cfg.Register != nil {
		cfg.Register(n)
	}
}

// checkShards refuses local data that this configuration would misread.
func (n *Node) checkShards() error {
	for s := range n.Shards() {
		_, err := n.local(s).Header()
		if pebbledb.IsBadFile(err) && n.scrub.HasPeers(s) {
			continue // It will be rebuilt.
		}
		if err = errors.Join(err, n.checkVersions(s)); err != nil {
			return err
		}
	}
	return nil
}

// local reads a shard as this node's disk has it, however far behind that is.
func (n *Node) local(s int) store.View { return store.View{Shard: store.Shard(s), Reader: n.db} }

// introduce tells the cluster of the seed and of the repos in the configuration.
func (n *Node) introduce() {
	if n.env.Seed != "" {
		n.hosts.Add(n.env.Seed)
	}
	if err := n.order(n.ctx, shard.Introduce, n.configuredDIDs()); err != nil && n.ctx.Err() == nil {
		n.cfg.Logger.Error("could not add the configured repos", "err", err)
	}
}

func (n *Node) configuredDIDs() []string {
	untracked := slices.Sorted(slices.Values(n.cfg.Exclusions.Untracked))
	return slices.DeleteFunc(slices.Clone(n.cfg.DIDs), func(did string) bool {
		_, found := slices.BinarySearch(untracked, did)
		return found
	})
}

// lead runs a shard for as long as this node leads it.
func (n *Node) lead(s int, lead *replica.Lead) {
	ctx := lead.Context()
	select {
	case <-n.wired:
	case <-ctx.Done():
		return
	}
	l, err := n.newLeader(s, lead)
	switch {
	case errors.Is(err, settings.ErrMixedScope):
		n.cluster.Fail(err)
		return
	case err != nil && ctx.Err() != nil:
		return
	case err == nil:
		n.leaders.Store(s, l)
		var wg sync.WaitGroup
		if !n.cfg.RelaysOnly {
			wg.Go(func() { n.hostStreams.Own(l.Context(), s, l) })
		}
		wg.Go(func() { n.refills.await(s, l) })
		wg.Go(func() {
			l.PlaceEarlyTracks(func(notes ...orders.Order) error { return n.keepEarlyTracks(l, notes) })
		})
		if s == 0 {
			wg.Go(func() { n.promoteApps(l.Context()) })
			wg.Go(func() { n.settings.Keep(l) })
		} else {
			wg.Go(func() { n.settings.CatchUp(l) })
		}
		err = l.Run()
		n.leaders.Delete(s)
		wg.Wait()
	}
	if err == nil {
		return
	}
	n.cfg.Logger.Error("this node cannot lead a shard, and steps down", "shard", s, "err", err)
	if store.IsDamage(err) {
		n.damage.Add(s, "", err)
	}
	if n.cluster.Replicas().Transfer(ctx, uint16(s), 0) != nil {
		select {
		case <-time.After(5 * time.Second):
		case <-ctx.Done():
		}
	}
	lead.Resign()
}

// Close hands the node's leads over and stops it.
func (n *Node) Close() error { return n.close() }

func (n *Node) stop() error { return errors.Join(n.stopWork(), n.brake.Close(n.db)) }

// stopWork leaves only the store running.
func (n *Node) stopWork() error {
	err := n.cluster.Close()
	n.cancel()
	n.hosts.Close()
	n.wg.Wait()
	n.index.Close()
	return err
}

// Ready says why the node cannot answer, or returns nil.
func (n *Node) Ready() error {
	return cmp.Or(n.cluster.CanServe(), n.missingApps(), n.stalls.err(time.Now()))
}

// Shards is the cluster's shard count.
func (n *Node) Shards() int { return n.cluster.Shards() }

// Cluster gives access to membership.
func (n *Node) Cluster() *cluster.Cluster { return n.cluster }

// Hosts gives access to the hosts' budgets and sweeps.
func (n *Node) Hosts() *hosts.Service { return n.hosts }

// Resolver looks DIDs up, within the directory's budget.
func (n *Node) Resolver() *identity.Resolver { return n.resolver }
