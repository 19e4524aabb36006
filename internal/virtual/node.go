package virtual

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/memnet"
)

const (
	// stopPatience is how long a node may take over a graceful stop.
	stopPatience = 30 * time.Second
	// A crash comes just before one of the next crashWithinWrites writes to the disk, or else after crashPatience.
	crashWithinWrites = 12
	crashPatience     = 100 * time.Millisecond
)

// node is one machine. Only Running may be called beside its other methods.
type node struct {
	cluster *cluster
	index   int
	rand    *rand.Rand
	newer   bool // it has been upgraded from the base

	disk, saved *memdisk.Disk
	memory      *memdisk.Disk // what the machine keeps until it loses power
	reconnect   func()        // set while the machine is off the network
	life        atomic.Pointer[life]

	configure func(*atmirror.Config) // if set, has the last word at each start

	mends      []func() // of HalfBreak
	diskMended atomic.Pointer[chan struct{}]
}

// life is one run of the program on a machine.
type life struct {
	sockets *memnet.Process
	level   slog.LevelVar
	stop    context.CancelFunc
	stopped chan error

	writesLeft atomic.Int64           // until a crash, if above zero
	crash      atomic.Pointer[func()] // may be called twice
}

func (n *node) String() string { return fmt.Sprint("node ", n.index) }
func (n *node) Running() bool  { return n.life.Load() != nil }

// emptyEnv has a node that is down start on an empty disk.
const emptyEnv = "DISK=empty"

// Start knows upgradeEnv and emptyEnv.
func (n *node) Start(env ...string) error {
	if slices.Contains(env, emptyEnv) {
		n.disk = memdisk.New()
	}
	if slices.Contains(env, upgradeEnv) {
		n.cluster.upgraded.Store(true)
	}
	if n.Running() {
		return fmt.Errorf("%s is already running", n)
	}
	log, err := os.OpenFile(filepath.Join(n.cluster.logDir, fmt.Sprintf("node%d.log", n.index)), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	fmt.Fprintln(log, "===", time.Now().UTC().Format(time.RFC3339Nano))
	ctx, stop := context.WithCancel(context.Background())
	l := &life{sockets: n.cluster.net.Process(n.index), stop: stop, stopped: make(chan error, 1)}
	cfg, m := n.cluster.config(n.index), n.cluster.plan.Machines
	cfg.Logger = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: &l.level}))
	if n.configure != nil {
		n.configure(&cfg)
	}
	skew := m.Skew.D() * time.Duration(n.rand.IntN(3)-1)
	on := machine.Machine{
		FS: errorfs.Wrap(n.disk, l.watchDisk(n.awaitSync)), Net: l.sockets, Memory: n.memory,
		Clock: func() time.Time { return time.Now().Add(skew) }, HandleOwner: n.cluster.handleOwner, EraseEvery: m.EraseEvery.D(),
	}
	if n.cluster.plan.Scenario.Upgrades() && !n.newer {
		on = n.asBase(on)
	}
	ctx = machine.With(ctx, on)
	n.connect()
	n.life.Store(l)
	go func() {
		defer log.Close()
		err := serve(ctx, cfg)
		if ctx.Err() == nil {
			n.cluster.crashed(fmt.Errorf("%s ended by itself: %w", n, err))
		}
		l.stopped <- err
	}()
	return nil
}

// serve runs the program until ctx ends or it stops by itself.
func serve(ctx context.Context, cfg atmirror.Config) error {
	engine, err := atmirror.Start(ctx, cfg)
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
	case <-engine.Done():
		err = engine.Err()
	}
	return errors.Join(err, engine.Close())
}

// watchDisk counts down to a crash, and makes the Raft log's syncs take time, so that a crash can come
// before one has ended. Pebble's cannot: it holds a mutex across some, which would stop the clock.
func (l *life) watchDisk(awaitSync func()) errorfs.InjectorFunc {
	return func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && l.writesLeft.Add(-1) == 0 {
			(*l.crash.Load())()
		}
		if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.Contains(op.Path, "/raft/") {
			awaitSync()
		}
		return nil
	}
}

func (n *node) running() (*life, error) {
	if l := n.life.Load(); l != nil {
		return l, nil
	}
	return nil, fmt.Errorf("%s is not running", n)
}

func (n *node) Stop() error {
	l, err := n.running()
	if err != nil {
		return err
	}
	defer n.life.Store(nil)
	defer l.sockets.End()
	l.stop()
	select {
	case err := <-l.stopped:
		if err != nil && !errors.Is(err, context.Canceled) {
			return fmt.Errorf("%s did not stop cleanly: %w", n, err)
		}
		return nil
	case <-time.After(stopPatience):
		return fmt.Errorf("%s was still running %s after it was told to stop", n, stopPatience)
	}
}

// Kill closes the node's sockets, and keeps all that it wrote.
func (n *node) Kill() error { return n.crash(100, func() {}) }

// CutPower leaves the node's peers without a word, and loses some or all of what was not synced.
func (n *node) CutPower() error {
	defer func() { n.memory = memdisk.New() }()
	return n.crash([]int{0, 0, 50, 90}[n.rand.IntN(4)], n.disconnect)
}

// crash takes the sockets and the disk from a life. Goroutines cannot be killed, so it is then
// closed as usual, but what it does reaches nobody, and a disk that is thrown away.
func (n *node) crash(keptPercent int, first func()) error {
	l, err := n.running()
	if err != nil {
		return err
	}
	crashed := make(chan struct{})
	crash := sync.OnceFunc(func() {
		first()
		l.level.Set(slog.LevelError + 1)
		l.sockets.End()
		n.memory = n.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
		n.disk = n.copyDisk(keptPercent)
		l.stop()
		close(crashed)
	})
	l.crash.Store(&crash)
	l.writesLeft.Store(1 + n.rand.Int64N(crashWithinWrites))
	select {
	case <-crashed:
	case <-time.After(crashPatience):
		crash()
	}
	n.life.Store(nil)
	return nil
}

// copyDisk returns what a crash would leave now, given how much survives of what was not synced.
func (n *node) copyDisk(keptPercent int) *memdisk.Disk {
	return n.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: n.rand})
}

func (n *node) disconnect() {
	out, in := n.cluster.net.Cut(n.index, memnet.Anyone), n.cluster.net.Cut(memnet.Anyone, n.index)
	n.reconnect = func() { out(); in() }
}

func (n *node) connect() {
	if n.reconnect != nil {
		n.reconnect()
	}
}

// Pause cannot freeze goroutines. It holds back all that the machine sends and receives.
func (n *node) Pause() error {
	n.disconnect()
	return nil
}

func (n *node) Resume() error {
	n.connect()
	return nil
}

func (n *node) SaveDisk() error {
	n.saved = n.copyDisk(100)
	return nil
}

func (n *node) RestoreDisk() error {
	n.disk = n.saved
	return nil
}

func (n *node) WipeDisk() error {
	n.disk = memdisk.New()
	return nil
}
