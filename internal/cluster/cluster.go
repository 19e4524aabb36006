package cluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/usage"
	"github.com/larkfeed/atmirror/internal/version"
)

var (
	// ErrClosed is what calls return once the node has stopped.
	ErrClosed = errors.New("this node has stopped")
	// ErrRemoved is what Start and Err return for a node that an operator has removed.
	ErrRemoved = errors.New("this node was removed from its cluster: to bring the machine back, empty its data directory and run `atmirror cluster resume` with its peer address")

	errStarting  = errors.New("this node has not joined a cluster yet")
	errRestoring = errors.New("a backup is being restored; if that was interrupted, empty every node's data directory and restore again")
)

// Cluster is one node's part in the cluster. Its methods are safe for
// concurrent use once Start has returned.
type Cluster struct {
	cfg Config
	log *slog.Logger

	// Set before Start, or early in it.
	calls     *rpc.Endpoint
	own       ownMethods
	host      *replica.Host
	id        NodeID
	knownAs   atomic.Uint64 // id, for what runs before the node has a layout, while that can change
	addr      string        // empty without a peer port
	boot      string        // tells this process from one that runs on a copy of its disk
	pool      *peer.Pool    // nil without a peer port
	stopServe func()
	startedAt time.Time // of the groups

	ctx      context.Context // ends when the node stops; its cause says why
	cancel   context.CancelCauseFunc
	started  chan struct{} // closed once the groups run
	stopping atomic.Bool   // handing its leads over
	busy     syncx.Gate    // background loops and local handlers, which return when ctx ends
	halt     func() error

	view         atomic.Pointer[view]      // nil until a member
	leaders      []leaderHint              // by slot: hints, for groups with no replica here
	briefed      atomic.Pointer[time.Time] // when the controller last called
	inTouch      atomic.Pointer[time.Time] // when it did, or half of the members last answered this node's own survey
	untrusted    atomic.Pointer[[]int]     // slots that may lack this node's vote since it started or was taken for dead
	distrusted   syncx.Signal              // raised when that list is filled again
	strangers    atomic.Pointer[[]string]  // addresses of which one must answer before the node acts alone
	controller   atomic.Pointer[controller]
	gauge        gauge
	unreached    atomic.Bool                                    // see noteUnreached
	mute         atomic.Bool                                    // see watchOwnCalls
	vetJoin      func(ctx context.Context, member string) error // see BeforeJoining
	pledge       pledge
	traffic      traffic
	lineage      lineage
	restartCheck restartCheck
	savedVersion atomic.Int64                // the Format of the node's file on the disk
	imported     sync.Map                    // of the shards that this node's restore has loaded
	withheld     sync.Map                    // shards that this node answers no read of; see Withhold
	claim        atomic.Pointer[foreignCall] // a cluster that expects one of its members at this address

	viewMu   sync.Mutex // orders changes of view
	dropping sync.Mutex // held while leftover replicas are deleted
	file     nodeFile   // belongs to Start, and then to saveLayouts

	ahead sync.Map // NodeID to whether its apps are ahead of this node's
	moved sync.Map // NodeID to the address that it gave itself, where the layout has another
}

// view is a layout and what follows from it for this node.
type view struct {
	*layout
	held     []bool        // by slot
	replaced chan struct{} // closed when a newer view is published
}

// New returns a node that has not started.
func New(cfg Config) *Cluster {
	cfg.fillDefaults()
	c := &Cluster{cfg: cfg, log: cfg.Logger, boot: rand.Text(), started: make(chan struct{}), distrusted: syncx.NewSignal()}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	var halting syncx.LongMutex // A second caller would wait for the Once's plain mutex.
	release := sync.OnceValue(c.release)
	c.halt = func() error {
		halting.Lock()
		defer halting.Unlock()
		return release()
	}
	c.calls = rpc.New(c.ctx, directory{c}, &c.busy)
	c.registerOwn()
	return c
}

// Start returns once this node is a member and its groups run. An empty node
// waits for the nodes in Join for as long as ctx lasts, logging what it lacks.
// After an error the node is closed.
func (c *Cluster) Start(ctx context.Context) (err error) {
	defer func() {
		if err != nil {
			c.cancel(err)
			_ = c.halt()
		}
	}()
	if err := c.cfg.check(); err != nil {
		return err
	}
	if c.cfg.Restore != nil {
		if err := c.cfg.fits(c.cfg.Restore.Shards, 0, "the backup"); err != nil {
			return err
		}
		c.cfg.Shards = c.cfg.Restore.Shards
	}
	fresh, err := c.openDisk()
	if err != nil {
		return err
	}
	if err := c.openNetwork(); err != nil {
		return err
	}
	var witnesses []uint64
	empty := c.view.Load() == nil
	if empty {
		err = c.enter(ctx, fresh)
	} else {
		witnesses, err = c.rejoin(ctx)
	}
	if err != nil {
		return err
	}
	if err := c.noteLoneCopy(); err != nil {
		return err
	}
	if err := c.startGroups(witnesses); err != nil {
		return err
	}
	c.busy.Go(c.stayInTouch)
	c.busy.Go(c.watchOwnCalls)
	c.busy.Go(c.keepMark)
	c.busy.Go(c.keepPledge)
	c.busy.Go(c.saveLayouts)
	c.busy.Go(c.awaitTrust)
	c.busy.Go(c.stopIfGivenUp)
	if c.cfg.Restore != nil {
		c.busy.Go(c.watchRestore)
	}
	if empty && c.host.Blank() {
		c.awaitHearing(ctx)
	}
	l := c.view.Load()
	c.log.Info("member of the cluster", "cluster", l.Cluster, "node", c.id, "nodes", len(l.Nodes), "shards", l.Shards)
	return nil
}

// openDisk reads the node's identity. fresh means that it was made just now.
func (c *Cluster) openDisk() (fresh bool, err error) {
	cfg := &c.cfg
	if c.file, err = readNodeFile(cfg.FS, cfg.Dir); err != nil {
		return false, err
	}
	l := c.file.Layout.raised()
	if c.file.Layout = l; l != nil {
		if cfg.Restore != nil {
			return false, fmt.Errorf("%s already holds a cluster's data: restore into an empty directory", cfg.Dir)
		}
		if err := cfg.fits(l.Shards, l.Replicas, "the cluster in "+cfg.Dir); err != nil {
			return false, err
		}
		if err := c.checkProgram(l); err != nil {
			return false, err
		}
		if !cfg.listens() && len(l.Nodes) > 1 {
			return false, usage.Mistake(fmt.Errorf("%s belongs to a cluster of %d nodes: start this node with --peer-listen and the cluster's secret", cfg.Dir, len(l.Nodes)))
		}
	} else if cfg.listens() && len(cfg.Join) == 0 {
		return false, usage.Mistake(errors.New("an empty node with --peer-listen needs --join: list the cluster's nodes, or only this one to create a cluster of one"))
	}
	bulk.Of(cfg.DB).Allow(func() bool { return c.view.Load() != nil && c.ActiveVersion() >= version.Eighth })
	c.host, err = replica.Open(replica.Config{
		Dir: cfg.FS.PathJoin(cfg.Dir, raftDir), FS: cfg.FS, DB: cfg.DB, Format1: c.file.Format == 1,
		Transport: &transport{c: c}, OnLead: c.onLead, Placed: c.placed, SameZone: c.sameZone, MayHaveGrown: c.mayHaveGrown, OnWrite: cfg.OnWrite, Watcher: cfg.Watcher, OnUnreadable: cfg.OnUnreadable,
		Sched: cfg.Sched, Strain: cfg.Strain, Borrowed: cfg.Borrowed, Derived: cfg.Derived, Work: c.work, Logger: c.log,
		OnOutdated: func() {
			c.fail(fmt.Errorf("another node runs on a copy of %s, or this one on a copy of its directory, and the other has taken this one's place: "+
				"keep only one of the two, and give a new node an empty directory", cfg.Dir))
		},
		SealDir: cfg.SealDir, SealFS: cfg.SealFS, Sealing: c.sealing,
		Tick: cfg.Tick, FitnessSlack: cfg.FitnessSlack, LogBytes: cfg.LogBytes, SnapshotBytes: cfg.SnapshotBytes,
	})
	if err != nil {
		return false, err
	}
	c.setID()
	fresh = c.file.Node == 0
	if l == nil && c.host.Blank() { // A crash came while it took its seat.
		c.file.Node = c.id
	}
	if !fresh && c.file.Node != c.id || l == nil && c.host.ClusterID() != "" {
		return false, fmt.Errorf("%s and the raft directory in %s are not from the same node: put back the whole data directory, %s",
			nodeFileName, cfg.Dir, replica.StartAfresh)
	}
	if l != nil {
		c.publish(l)
	} else if fresh {
		c.file.Node = c.id
		err = c.file.write(cfg.FS, cfg.Dir)
	}
	return fresh, err
}

func (c *Cluster) sealing() bool {
	v := c.view.Load()
	return c.cfg.listens() && v != nil && v.active() >= version.Seventh
}

func (c *Cluster) openNetwork() error {
	if !c.cfg.listens() {
		return nil
	}
	conf, err := peer.TLS(c.cfg.Secret, c.cfg.OldSecret)
	if err != nil {
		return err
	}
	l, addr, err := c.cfg.listen()
	if err != nil {
		return err
	}
	c.addr, c.pool = addr, peer.NewPool(conf, c.dialCounting)
	c.calls.Pool = c.pool
	c.allowDetours()
	c.stopServe = c.calls.Service.Serve(l, conf)
	return nil
}

func (c *Cluster) startGroups(witnesses []uint64) error {
	if err := c.Err(); err != nil {
		return err
	}
	// An earlier program looks here first, and would take what is now written to the Raft log for damage.
	if c.file.Format < version.Oldest {
		if err := c.file.write(c.cfg.FS, c.cfg.Dir); err != nil {
			return err
		}
	}
	l := c.view.Load()
	if err := c.host.BindCluster(l.Cluster); err != nil {
		return err
	} else if err := c.expectReplicas(l); err != nil {
		return err
	}
	c.host.Start(witnesses...)
	if err := c.createGroups(l.layout); err != nil {
		return err
	}
	c.untrusted.Store(new(c.startedWith()))
	if c.host.Blank() { // Its replicas arrive as those of a new node do, which can take hours.
		c.untrusted.Store(new([]int))
	}
	c.startedAt = time.Now()
	close(c.started)
	if l.Restoring && c.cfg.Restore == nil {
		c.log.Warn("nothing is served yet", "because", errRestoring)
	}
	return nil
}

// adopt takes a layout that is committed or founding, unless it is old or foreign.
func (c *Cluster) adopt(l *layout) {
	c.viewMu.Lock()
	defer c.viewMu.Unlock()
	old := c.view.Load()
	if l == nil || old == nil || l.Cluster != old.Cluster || l.Version <= old.Version || c.overlooks(l, old.layout) {
		return
	}
	if err := c.checkProgram(l); err != nil {
		c.fail(err)
		return
	}
	for _, was := range old.Nodes {
		if now := l.member(was.ID); now == nil || now.Addr != was.Addr {
			c.moved.Delete(was.ID)
			if c.pool != nil && was.Addr != "" && !slices.ContainsFunc(l.Nodes, func(m member) bool { return m.Addr == was.Addr }) {
				c.pool.Forget(was.Addr)
			}
		}
	}
	c.publish(l)
	if len(l.Nodes) > 1 {
		c.strangers.Store(nil)
	}
	if c.running() && l.dead(c.id) {
		c.distrust()
	}
}

func (c *Cluster) publish(l *layout) {
	v := &view{layout: l, replaced: make(chan struct{})}
	for _, place := range l.Place {
		v.held = append(v.held, slices.Contains(place, c.id))
	}
	if c.view.Load() == nil {
		c.leaders = make([]leaderHint, len(l.Place))
	}
	if old := c.view.Swap(v); old != nil {
		close(old.replaced)
	}
	if slices.Contains(l.Removed, c.id) {
		c.fail(ErrRemoved)
	}
}

// fail stops a node that must not go on.
func (c *Cluster) fail(why error) {
	c.cancel(why)
	if c.running() {
		go func() { _ = c.halt() }() // Close reports its error
	}
}

// Close hands this node's leads to other replicas, and then stops it.
func (c *Cluster) Close() error {
	if c.running() && c.Err() == nil && !c.stopping.Swap(true) {
		c.host.SetCanLead(false)
		c.handOver()
	}
	return c.Abort()
}

// Abort stops the node without handing anything over.
func (c *Cluster) Abort() error {
	c.cancel(ErrClosed)
	return c.halt()
}

func (c *Cluster) release() error {
	if c.stopServe != nil {
		c.stopServe()
		c.pool.Close()
	} else if c.cfg.Listener != nil {
		_ = c.cfg.Listener.Close()
	}
	var err error
	if c.host != nil {
		err = c.host.Close()
	}
	c.busy.Close()
	return err
}

// Done is closed when the node stops: after Close, or by itself once it learns
// that it has been removed or that it stands in another cluster's place.
func (c *Cluster) Done() <-chan struct{} { return c.ctx.Done() }

// Err says why Done was closed, and is nil before.
func (c *Cluster) Err() error { return context.Cause(c.ctx) }

func (c *Cluster) running() bool {
	select {
	case <-c.started:
		return true
	default:
		return false
	}
}

func (c *Cluster) usable() error {
	select {
	case <-c.ctx.Done():
		return c.Err()
	default:
	}
	if !c.running() {
		return errStarting
	}
	return nil
}

// ID names the cluster. A restored cluster has a new one.
func (c *Cluster) ID() string { return c.view.Load().Cluster }

// Node is this node's id.
func (c *Cluster) Node() NodeID { return NodeID(c.knownAs.Load()) }

// Name is this node's peer address, or "local" if it has none.
func (c *Cluster) Name() string { return member{Addr: c.addr}.name() }

// Calls returns where methods are registered.
func (c *Cluster) Calls() *rpc.Endpoint { return c.calls }

// Replicas returns this node's replicas.
func (c *Cluster) Replicas() *replica.Host { return c.host }

// Shards is the shard count. It is known before any OnLead call, and 0 until then.
func (c *Cluster) Shards() int {
	if v := c.view.Load(); v != nil {
		return v.Shards
	}
	return 0
}

// Size is the number of members, live or not. It is cheap.
func (c *Cluster) Size() int { return len(c.view.Load().Nodes) }

// ShardOf is the shard that key belongs to.
func (c *Cluster) ShardOf(key string) int { return int(xxhash.Sum64String(key) % uint64(c.Shards())) }

// ShardOfBytes is ShardOf for a key in bytes.
func (c *Cluster) ShardOfBytes(key []byte) int { return int(xxhash.Sum64(key) % uint64(c.Shards())) }

// Holds reports whether this node leads shard or is meant to have a replica of it. It is cheap.
func (c *Cluster) Holds(shard int) bool {
	v := c.view.Load()
	return v != nil && (v.held[shard] || NodeID(c.host.Leader(v.group(shard))) == c.id)
}
