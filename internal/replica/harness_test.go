package replica

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/testenv"
)

const (
	testTick = 5 * time.Millisecond
	patience = 60 * time.Second // for anything that must happen; reached only when a test fails
)

// network is a set of machines and the links between them.
type network struct {
	t         testing.TB
	luck      *rand.Rand
	configure func(*Config)
	options   func() *pebble.Options
	onLead    func(n *node, group uint16, l *Lead)
	// seals, if set before any machine starts, has them keep seals. Otherwise each start is like one after a loss of power.
	seals bool
	// collects, likewise, has them delete their bulk files as soon as they may.
	collects bool

	mu       sync.Mutex
	machines []*machine
	cut      map[[2]*machine]bool
	loss     float64
	// refuses makes a batch for a node that is down fail as a closed port does. Otherwise it is lost.
	refuses atomic.Bool
	// intercept, if set, may replace the writer of a snapshot's stream.
	intercept func(w io.Writer) io.Writer
	// sending, if set before any machine starts, sees each batch on its way out, and may hold it up.
	sending func(to *machine, lane Lane, batch []byte)

	groups  []uint16 // that were founded
	closing sync.WaitGroup
}

// machine is a disk, and the node that runs on it now.
type machine struct {
	net    *network
	fs     vfs.FS
	dir    string
	memory *memdisk.Disk
	seat   uint64 // the id that its next start takes, on an empty disk
	node   atomic.Pointer[node]
}

// node is one run of a Host.
type node struct {
	*Host
	machine *machine
	db      *pebble.DB
	dead    atomic.Bool
	damage  atomic.Int64 // reports of its bulk files
	pause   sync.RWMutex // held while the node is paused
	users   sync.RWMutex // held to use db
	links   sync.Map     // link to its chan []byte
}

type link struct {
	to   *node
	lane Lane
}

type quietPebble struct{ pebble.Logger }

func (quietPebble) Infof(string, ...any) {}

func newNetwork(t testing.TB) *network {
	net := &network{t: t, luck: testenv.Rand(t), cut: map[[2]*machine]bool{}, configure: func(*Config) {}}
	net.options = func() *pebble.Options {
		return &pebble.Options{FormatMajorVersion: pebble.FormatValueSeparation, MemTableSize: 256 << 10, CacheSize: 1 << 20}
	}
	t.Cleanup(func() {
		for _, m := range net.all() {
			m.stop()
		}
		net.closing.Wait()
	})
	return net
}

func (net *network) all() []*machine {
	net.mu.Lock()
	defer net.mu.Unlock()
	return append([]*machine(nil), net.machines...)
}

func (net *network) addOn(fs vfs.FS, dir string) *machine {
	m := &machine{net: net, fs: fs, dir: dir, memory: memdisk.New()}
	net.mu.Lock()
	net.machines = append(net.machines, m)
	net.mu.Unlock()
	return m
}

// add starts n machines with empty disks.
func (net *network) add(n int) (added []*machine) {
	for range n {
		m := net.addOn(memdisk.New(), "/node")
		m.start()
		added = append(added, m)
	}
	return added
}

// found creates groups 0 to groups-1 on the machines. The first leads them. It returns once each replica
// has heard the others, since until then the loss of any one stops a group.
func found(t testing.TB, groups int, machines ...*machine) {
	var voters []uint64
	for _, m := range machines {
		voters = append(voters, m.up().ID())
	}
	for g := range uint16(groups) {
		machines[0].net.groups = append(machines[0].net.groups, g)
		for _, m := range machines {
			if err := m.up().Create(g, voters); !errors.Is(err, ErrExists) {
				require.NoError(t, err)
			}
		}
	}
	for _, m := range machines {
		for g := range uint16(groups) {
			m.net.eventually("the founders have heard each other", func() bool { return m.up().group(g).term.Load() != 0 })
		}
	}
}

func (m *machine) up() *node { return m.node.Load() }

func (m *machine) open() (*node, error) {
	logger := slog.New(slog.DiscardHandler)
	if os.Getenv("REPLICA_LOG") != "" {
		logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	opts := m.net.options()
	opts.FS, opts.DisableWAL, opts.Logger = WaitForSpace(m.fs, logger), true, quietPebble{pebble.DefaultLogger}
	var opened atomic.Pointer[bulk.Files]
	opts.AddEventListener(pebble.EventListener{FlushBegin: func(pebble.FlushInfo) { must(opened.Load().SyncAll()) }})
	db, err := pebble.Open(m.dir+"/data", opts)
	if err != nil {
		return nil, err
	}
	n := &node{machine: m, db: db}
	files, err := bulk.Open(db, bulk.Options{
		FS: opts.FS, Dir: m.dir + "/data", MostOpen: 64, FileBytes: 64 << 10, OnDamage: func(pebble.DataCorruptionInfo) { n.damage.Add(1) },
	})
	require.NoError(m.net.t, err)
	files.Allow(func() bool { return true })
	opened.Store(files)
	cfg := Config{Dir: m.dir + "/log", FS: m.fs, DB: db, Transport: n, Logger: logger, Tick: testTick, LogBytes: 1 << 20}
	cfg.Sealing = func() bool { return true }
	if m.net.seals {
		cfg.SealDir, cfg.SealFS = "/", m.memory
	}
	if m.net.onLead != nil {
		cfg.OnLead = func(group uint16, l *Lead) { m.net.onLead(n, group, l) }
	}
	m.net.configure(&cfg)
	if n.Host, err = Open(cfg); err != nil {
		return nil, errors.Join(err, files.Close(), db.Close())
	}
	return n, nil
}

func (m *machine) start(witnesses ...uint64) *node {
	n, err := m.open()
	require.NoError(m.net.t, err)
	if m.seat != 0 {
		require.NoError(m.net.t, n.Replace(m.seat))
		m.seat = 0
	}
	if n.Blank() {
		require.NoError(m.net.t, n.Expect(m.net.groups))
		for _, other := range m.net.all() {
			if peer := other.up(); peer != nil {
				witnesses = append(witnesses, peer.ID())
			}
		}
	}
	m.node.Store(n)
	n.Start(witnesses...)
	if m.net.collects {
		n.workers.Go(n.collect)
	}
	return n
}

func (n *node) collect() {
	for now := time.Now(); syncx.Sleep(n.ctx, 4*testTick); now = now.Add(time.Hour) {
		if err := n.files.Collect(n.ctx, now); err != nil && n.ctx.Err() == nil && !n.dead.Load() {
			n.machine.net.t.Error(err)
		}
	}
}

func (n *node) close() {
	t := n.machine.net.t
	if err := n.Close(); err != nil {
		t.Error(err)
	}
	n.users.Lock()
	defer n.users.Unlock()
	if err := errors.Join(n.files.Close(), n.db.Close()); err != nil {
		t.Error(err)
	}
}

// stop shuts the node down in good order.
func (m *machine) stop() {
	if n := m.node.Swap(nil); n != nil {
		n.dead.Store(true)
		n.close()
	}
}

// How much of what was not synced survives a crash, in percent.
const (
	powerLoss = 0
	tornWrite = 50
	killed    = 100
)

// disk returns what a crash would now leave of the machine's disk.
func (m *machine) disk(unsynced int) *memdisk.Disk {
	return m.fs.(*memdisk.Disk).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsynced, RNG: m.net.luck})
}

// crash stops machines at the same moment. What their nodes do afterwards reaches nobody, and
// goes to a disk that is thrown away.
func crash(unsynced int, machines ...*machine) {
	for _, m := range machines {
		if n := m.up(); n != nil {
			n.dead.Store(true)
		}
	}
	for _, m := range machines {
		if n := m.node.Swap(nil); n != nil {
			if m.memory = m.remembered(); unsynced != killed {
				m.memory = memdisk.New()
			}
			m.fs = m.disk(unsynced)
			m.net.closing.Go(n.close)
		}
	}
}

func (m *machine) remembered() *memdisk.Disk {
	return m.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: killed, RNG: m.net.luck})
}

// wipe kills a node, and leaves an empty disk that is to take its id.
func (m *machine) wipe() {
	m.seat = m.up().ID()
	crash(killed, m)
	m.fs = memdisk.New()
}

// freeze stops the node's groups and holds its traffic, until thaw is called.
func (n *node) freeze() (thaw func()) {
	n.pause.Lock()
	for _, g := range n.allGroups() {
		g.call(n.unpaused)
	}
	return n.pause.Unlock
}

func (n *node) unpaused() {
	n.pause.RLock()
	defer n.pause.RUnlock()
}

// sever loses what from sends to each of to.
func (net *network) sever(from *machine, to ...*machine) {
	net.mu.Lock()
	defer net.mu.Unlock()
	for _, m := range to {
		net.cut[[2]*machine{from, m}] = true
	}
}

func (net *network) isolate(m *machine) {
	for _, other := range net.all() {
		net.sever(m, other)
		net.sever(other, m)
	}
}

func (net *network) heal() {
	net.mu.Lock()
	defer net.mu.Unlock()
	clear(net.cut)
	net.loss = 0
}

var errUnreachable = errors.New("unreachable")

// reach returns the node with an id, if a packet from n would get there.
func (n *node) reach(id uint64) *node {
	net := n.machine.net
	net.mu.Lock()
	defer net.mu.Unlock()
	for _, m := range net.machines {
		if to := m.up(); to != nil && to.ID() == id && !to.dead.Load() && !n.dead.Load() && !net.cut[[2]*machine{n.machine, m}] {
			if net.loss == 0 || net.luck.Float64() >= net.loss {
				return to
			}
		}
	}
	return nil
}

func (net *network) runs(id uint64) bool {
	return slices.ContainsFunc(net.all(), func(m *machine) bool {
		n := m.up()
		return n != nil && n.ID() == id && !n.dead.Load()
	})
}

func (n *node) Send(ctx context.Context, id uint64, lane Lane, batch []byte) error {
	n.unpaused()
	to := n.reach(id)
	if to == nil && n.machine.net.refuses.Load() && !n.machine.net.runs(id) {
		return syscall.ECONNREFUSED
	} else if to == nil {
		return nil
	}
	if sending := n.machine.net.sending; sending != nil {
		sending(to.machine, lane, batch)
	}
	queue, ok := n.links.Load(link{to, lane})
	if !ok {
		batches := make(chan []byte, 256)
		queue = batches
		n.links.Store(link{to, lane}, queue)
		go func() {
			for {
				select {
				case b := <-batches:
					to.unpaused()
					if err := to.Receive(n.ID(), b); err != nil {
						panic(err)
					}
				case <-to.ctx.Done():
					return
				}
			}
		}()
	}
	select {
	case queue.(chan []byte) <- batch:
		return nil
	case <-to.ctx.Done():
		return errUnreachable
	case <-ctx.Done():
		return ctx.Err()
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

func (n *node) Stream(ctx context.Context, id uint64, request []byte) (io.ReadCloser, error) {
	to := n.reach(id)
	if to == nil {
		return nil, errUnreachable
	}
	r, pipe := io.Pipe()
	var w io.Writer = writerFunc(func(b []byte) (int, error) {
		if to.reach(n.ID()) == nil {
			return 0, errUnreachable
		}
		return pipe.Write(b)
	})
	net := n.machine.net
	net.mu.Lock()
	if net.intercept != nil {
		w = net.intercept(w)
	}
	net.mu.Unlock()
	go func() {
		defer context.AfterFunc(ctx, func() { pipe.CloseWithError(ctx.Err()) })()
		defer context.AfterFunc(to.ctx, func() { pipe.CloseWithError(errUnreachable) })()
		pipe.CloseWithError(to.ServeStream(ctx, n.ID(), request, w))
	}()
	return r, nil
}

// eventually waits for something that must happen, and shows every replica if it does not.
func (net *network) eventually(what string, holds func() bool) {
	net.t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(time.Millisecond) {
		if net.t.Failed() {
			net.t.FailNow()
		}
		if time.Now().After(deadline) {
			for i, m := range net.all() {
				if n := m.up(); n != nil {
					net.t.Logf("machine %d, node %d: %+v\n%+v", i, n.ID(), n.Health(), n.Statuses())
				}
			}
			net.t.Fatal("gave up waiting until " + what)
		}
	}
}

// leader waits until one of the machines, by default any, holds a group's Lead.
func (net *network) leader(group uint16, among ...*machine) (m *machine, l *Lead) {
	net.t.Helper()
	if len(among) == 0 {
		among = net.all()
	}
	net.eventually("there is a leader", func() bool {
		for _, m = range among {
			if n := m.up(); n != nil {
				if l = n.Lead(group); l != nil {
					return true
				}
			}
		}
		return false
	})
	return m, l
}

// onLeader retries fn on whichever node leads, until it succeeds.
func (net *network) onLeader(group uint16, fn func(context.Context, *node) error) {
	net.t.Helper()
	net.eventually("the leader has done as asked", func() bool {
		m, _ := net.leader(group)
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		return fn(ctx, m.up()) == nil
	})
}

func transferTo(m *machine) func(context.Context, *node) error {
	return func(ctx context.Context, n *node) error { return n.Transfer(ctx, 0, m.up().ID()) }
}

func key(group uint16, name string) []byte {
	return append([]byte{byte(group >> 8), byte(group), 1}, name...)
}

func setting(group uint16, name string, value []byte) []byte {
	var b pebble.Batch
	must(b.Set(key(group, name), value, nil))
	return b.Repr()
}

// set returns once a write is acknowledged.
func (net *network) set(group uint16, name string, value []byte, among ...*machine) {
	net.t.Helper()
	net.eventually("a write is acknowledged", func() bool {
		_, l := net.leader(group, among...)
		done := make(chan struct{})
		l.Propose(setting(group, name, value), func() { close(done) })
		select {
		case <-done:
			return true
		case <-l.Context().Done():
		case <-time.After(patience):
		}
		return false
	})
}

// view calls fn with the node's View of a group, and reports whether there was one.
func (n *node) view(group uint16, fn func(*pebble.Snapshot)) bool {
	n.users.RLock()
	defer n.users.RUnlock()
	view, err := n.View(group)
	if err != nil {
		return false
	}
	defer view.Close()
	fn(view)
	return true
}

func get(r pebble.Reader, key []byte) string {
	value, closer, err := r.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return ""
	}
	must(err)
	defer closer.Close()
	return string(value)
}

// shows waits until the machine serves a value.
func (m *machine) shows(group uint16, name, want string) {
	m.net.t.Helper()
	m.net.eventually("the replica shows "+name, func() bool {
		var got string
		return m.up().view(group, func(v *pebble.Snapshot) { got = get(v, key(group, name)) }) && got == want
	})
}

func (m *machine) status(group uint16) Status {
	s, _ := m.up().Status(group)
	return s
}

// wait lets n of the node's own ticks pass, to show that something does not happen.
func (n *node) wait(ticks int64) {
	for end := n.now() + ticks; n.now() < end; {
		time.Sleep(testTick)
	}
}

// others returns machines without m.
func others(machines []*machine, m *machine) (rest []*machine) {
	for _, other := range machines {
		if other != m {
			rest = append(rest, other)
		}
	}
	return rest
}
