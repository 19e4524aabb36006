package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/fitness"
	"github.com/larkfeed/atmirror/internal/replica/raftlog"
	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	maxSegmentBytes = 32 << 20
	// logBytesPerEntry limits the entries too. By default they take 100 MB of memory, and last 64 busy groups half an hour.
	logBytesPerEntry = 4 << 10
	// starvedYields is how many times a tick waits its turn on a node that is short of CPU.
	starvedYields = 2
	// lastFlush is how long a node that is stopping waits for a flush.
	lastFlush = 10 * time.Second
)

// Host runs all of a node's replicas. Its methods are safe for concurrent use.
type Host struct {
	cfg    Config
	id     uint64
	boot   uint64
	opened time.Time
	lock   io.Closer
	log    *raftlog.Log
	files  *bulk.Files // the data store's

	ctx         context.Context // ends at Close
	cancel      context.CancelFunc
	started     atomic.Bool
	ticks       atomic.Int64
	alarm       atomic.Bool // a node's state changed: tick the idle groups too
	flags       atomic.Uint64
	awayChanged syncx.Broadcast
	trusted     atomic.Bool  // TrustDisk was called
	forgot      atomic.Bool  // the log was damaged, and some replica has not caught up since
	blank       atomic.Bool  // see Blank
	moved       atomic.Bool  // see NoteMoved
	pulling     atomic.Int64 // the bytes of bodies that are wanted and not yet durable

	groups  sync.Map // uint16 to *group
	peers   sync.Map // uint64 to *peer
	changes sync.Map // uint16 to *syncx.Broadcast
	wipes   sync.Map // group -> *wipes
	states  sync.Map // group -> *atomic.Pointer[applied], as last stored or loaded

	probed    syncx.Broadcast // fires when a probe is answered, and at every tick
	roster    roster
	seal      seal
	gauges    gauges
	fitness   fitnessGauge
	snapshots snapshots
	forking   sync.Map // has the groups that a dump is replacing, each with a channel that is closed after that

	// adminMu is held while a group comes or goes.
	adminMu syncx.LongMutex
	cluster string

	unreclaimed sync.Map // the dropped groups whose data may still take space

	workers syncx.Gate
	closed  sync.Once
}

// Open reads the node's identity and log. An empty directory gets a new random node id. Nothing is
// sent and no group runs until Start.
func Open(cfg Config) (_ *Host, err error) {
	if cfg.DB == nil || cfg.Dir == "" {
		return nil, errors.New("replica: Config needs DB and Dir")
	}
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())
	cfg.FS = WaitForSpace(cmp.Or(cfg.FS, vfs.Default), cfg.Logger)
	cfg.Tick = cmp.Or(cfg.Tick, DefaultTick)
	cfg.LogBytes = cmp.Or(cfg.LogBytes, DefaultLogBytes)
	cfg.SnapshotBytes = cmp.Or(cfg.SnapshotBytes, DefaultSnapshotBytes)
	h := &Host{cfg: cfg, files: bulk.Of(cfg.DB), boot: rand.Uint64()>>1 | 1, opened: time.Now()}
	h.fitness.judge.Slack = cfg.FitnessSlack
	h.fitness.last.Store(&judged{told: fitness.NoWork()})
	h.snapshots.init(cfg)
	if err := makeDir(cfg.FS, cfg.Dir); err != nil {
		return nil, err
	}
	if h.lock, err = cfg.FS.Lock(cfg.FS.PathJoin(cfg.Dir, "LOCK")); err != nil {
		return nil, fmt.Errorf("%s is in use by another process: %w", cfg.Dir, err)
	}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	if err := h.load(); err != nil {
		h.cancel()
		if h.log != nil {
			h.log.Close()
		}
		h.closeSeal()
		h.lock.Close()
		return nil, err
	}
	return h, nil
}

func (h *Host) load() error {
	if err := h.readBlank(); err != nil {
		return err
	}
	id, unclaimed, err := loadIdentity(h.cfg)
	if err != nil {
		return err
	}
	h.id, h.cluster = id.Node, id.Cluster
	if err := h.loadRoster(unclaimed); err != nil {
		return err
	}
	if err := h.openLog(); err != nil {
		return err
	}
	if unclaimed {
		return h.claimStore()
	}
	if err := h.verifyLog(); err != nil {
		return err
	}
	for _, id := range h.log.Groups() {
		if err := h.restore(id); err != nil {
			return fmt.Errorf("group %d: %w", id, err)
		}
	}
	return nil
}

// Start runs the stored groups. Witnesses are other nodes known to be up now, such as those that
// answered at the join addresses: each replica hears them too before it votes, which exposes a disk
// so old that it believes it is alone.
func (h *Host) Start(witnesses ...uint64) {
	if h.startGroups(witnesses) {
		h.workers.Go(h.saveRoster)
		h.workers.Go(func() { h.every(1, h.tick) })
		h.workers.Go(func() { h.every(1, h.ping) })
		h.introduce()
		h.workers.Go(func() { h.every(1, h.introduce) })
		h.workers.Go(func() { h.every(1, h.checkHealth) })
		h.workers.Go(func() { h.every(5, h.tendSeal) })
		h.workers.Go(h.watchFitness)
		h.workers.Go(func() { h.every(5, h.tidy) })
		h.workers.Go(func() { h.every(1, h.reclaim) })
	}
}

// startGroups reports whether this is the first start.
func (h *Host) startGroups(witnesses []uint64) bool {
	h.adminMu.Lock()
	defer h.adminMu.Unlock()
	if h.started.Swap(true) {
		return false
	}
	h.editSeal(func(*seal) { h.openSeal() })
	h.checkHealth()
	for _, g := range h.allGroups() {
		g.doubt.witnesses = slices.Clone(witnesses)
		g.start()
	}
	return true
}

// Close stops every group, waits for OnLead calls to return, and flushes the data store.
func (h *Host) Close() (err error) {
	h.closed.Do(func() {
		h.cancel()
		h.workers.Close()
		h.adminMu.Lock()
		defer h.adminMu.Unlock()
		h.snapshots.expire(math.MaxInt64)
		h.log.Close()
		h.closeSeal()
		// The flush only shortens the next start, so it is not worth hanging for on a full disk.
		ctx, cancel := context.WithTimeout(context.Background(), lastFlush)
		defer cancel()
		if err = h.flush(ctx); errors.Is(err, context.DeadlineExceeded) {
			h.cfg.Logger.Warn("the data store is slow to flush, so the next start replays more of the log; nothing is lost")
			err = nil
		}
		err = errors.Join(err, h.lock.Close())
	})
	return err
}

// flush returns once all that the data store holds is on disk.
func (h *Host) flush(ctx context.Context) error {
	done, err := h.cfg.DB.AsyncFlush()
	if err != nil {
		return err
	}
	return awaitFlush(ctx, done)
}

func awaitFlush(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("flushing the data store: %w", ctx.Err())
	}
}

func (h *Host) running() bool { return h.started.Load() && h.ctx.Err() == nil }

func (h *Host) now() int64 { return h.ticks.Load() }

// pause is how long small writes and messages gather under load: 1 ms by default.
func (h *Host) pause() time.Duration { return h.cfg.Tick / 100 }

func (h *Host) every(ticks int, fn func()) {
	for syncx.Sleep(h.ctx, time.Duration(ticks)*h.cfg.Tick) {
		fn()
	}
}

func (h *Host) eachPeer(fn func(*peer)) {
	for _, v := range h.peers.Range {
		if p := v.(*peer); h.now()-p.usedAt.Load() < pingTicks {
			fn(p)
		}
	}
}

func (h *Host) ping() { h.eachPeer(func(p *peer) { p.lanes[LaneControl].wake.Raise() }) }

// tick advances the clock of all timeouts, and wakes the groups that have something to time.
func (h *Host) tick() {
	// A timer jumps the scheduler's queue, and a message on its way in does not. When the queue is
	// long, the clock waits in it too, or the node would take its own delays for its peers' silence.
	for range starvedYields {
		began := time.Now()
		runtime.Gosched()
		if time.Since(began) < h.cfg.Tick/2 {
			break
		}
	}
	now := h.ticks.Add(1)
	h.probed.Fire()
	all := h.alarm.Swap(false) || now%idleTicks == 0
	h.eachPeer(func(p *peer) {
		silence := p.silence()
		all = all || silentTicks <= silence && silence < 2*silentTicks
		p.noteSilence(silence)
	})
	for _, v := range h.groups.Range {
		if g := v.(*group); all || !g.idle.Load() {
			g.wake.Raise()
		}
	}
}

func (h *Host) group(id uint16) *group {
	g, _ := h.groups.Load(id)
	found, _ := g.(*group)
	return found
}

func (h *Host) allGroups() (groups []*group) {
	for _, g := range h.groups.Range {
		groups = append(groups, g.(*group))
	}
	slices.SortFunc(groups, func(a, b *group) int { return cmp.Compare(a.id, b.id) })
	return groups
}

// find returns a running group, or says why there is none.
func (h *Host) find(id uint16) (*group, error) {
	g := h.group(id)
	switch {
	case h.ctx.Err() != nil:
		return nil, ErrClosed
	case g == nil:
		return nil, ErrNoReplica
	case !h.started.Load():
		return nil, ErrNotReady
	}
	return g, nil
}

// View returns the committed state of a local replica. The caller closes it.
func (h *Host) View(group uint16) (*pebble.Snapshot, error) {
	g, err := h.find(group)
	if err != nil {
		return nil, err
	}
	g.viewMu.RLock()
	defer g.viewMu.RUnlock()
	if !g.ready {
		return nil, ErrNotReady
	}
	return h.cfg.DB.NewSnapshot(), nil
}

// Changed returns a channel that is closed at the group's next local apply, or when its replica
// comes, goes or becomes ready. Take it before View.
func (h *Host) Changed(group uint16) <-chan struct{} { return h.broadcast(group).Wait() }

func (h *Host) broadcast(group uint16) *syncx.Broadcast {
	return syncx.LoadOrNew[syncx.Broadcast](&h.changes, group)
}
