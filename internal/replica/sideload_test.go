package replica

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/replica/raftlog"
	"github.com/larkfeed/atmirror/internal/store/bulk"
)

// packKey is a pack's key for even n, and a stage's for odd.
func packKey(group uint16, n int) []byte {
	if n%2 == 1 {
		return fmt.Appendf([]byte{0x40, byte(group), 'y'}, "%06d", n)
	}
	return fmt.Appendf([]byte{0, byte(group), 'p'}, "%06d", n)
}

func packOf(name string) []byte {
	seed := sha256.Sum256([]byte(name))
	pack := make([]byte, 2<<10+int(seed[0])*32)
	_, _ = rand.NewChaCha8(seed).Read(pack)
	return pack
}

func getPack(view pebble.Reader, group uint16, n int) (string, error) {
	files := bulk.NewReader(view)
	defer files.Close()
	pack, err := files.Value(packKey(group, n), []byte(get(view, packKey(group, n))))
	return string(pack), err
}

func sideLoad(l *Lead, repr []byte) (lean []byte, release func()) {
	spread := make(chan struct{})
	lean, release = l.SideLoad(repr, func() { close(spread) })
	<-spread
	return lean, release
}

const packsInEntry = 8

// packs is the nth batch of packs and stages. It also sets "last".
func packs(n int) []byte {
	var b pebble.Batch
	for i := n * packsInEntry; i < (n+1)*packsInEntry; i++ {
		must(b.Set(packKey(0, i), packOf(fmt.Sprint(i)), nil))
	}
	must(b.Set(key(0, "last"), fmt.Append(nil, n), nil))
	return b.Repr()
}

// commit reports whether a proposal was applied.
func commit(l *Lead, repr []byte) bool {
	applied := make(chan struct{})
	l.Propose(repr, func() { close(applied) })
	select {
	case <-applied:
		return true
	case <-l.Context().Done():
		return false
	}
}

func (net *network) load(n int) {
	net.eventually("packs are acknowledged", func() bool {
		_, l := net.leader(0)
		lean, release := sideLoad(l, packs(n))
		defer release()
		return commit(l, lean)
	})
}

func checkPacks(t testing.TB, view pebble.Reader, batches int) {
	t.Helper()
	for i := range batches * packsInEntry {
		pack, err := getPack(view, 0, i)
		require.NoError(t, err)
		require.True(t, pack == string(packOf(fmt.Sprint(i))), "pack %d", i)
	}
}

func (m *machine) hasPacks(batches int) {
	m.net.t.Helper()
	m.shows(0, "last", fmt.Sprint(batches-1))
	m.net.eventually("the packs can be read", func() bool {
		return m.up().view(0, func(v *pebble.Snapshot) { checkPacks(m.net.t, v, batches) })
	})
}

// files returns the contents of a machine's files that have one of some suffixes, to be read or changed.
func (m *machine) files(dir string, suffixes ...string) (contents [][]byte) {
	names, err := m.fs.List(m.dir + dir)
	require.NoError(m.net.t, err)
	for _, name := range names {
		for _, suffix := range suffixes {
			if data, err := m.fs.(*memdisk.Disk).UnsafeGetFileDataBuffer(m.dir + dir + "/" + name); err == nil && strings.HasSuffix(name, suffix) {
				contents = append(contents, data)
			}
		}
	}
	return contents
}

func (m *machine) damagePack(i int) {
	found, pack := false, packOf(fmt.Sprint(i))
	for _, data := range m.files("/data", ".packs", ".stages") {
		for at := bytes.Index(data, pack); at >= 0; at = bytes.Index(data, pack) {
			data[at+100] ^= 1
			found = true
		}
	}
	require.True(m.net.t, found)
}

func bodiesNetwork(t *testing.T, nodes int) (*network, []*machine) {
	net := newNetwork(t)
	net.configure = func(cfg *Config) { cfg.LogBytes = 64 << 20 }
	machines := net.add(nodes)
	found(t, 1, machines...)
	return net, machines
}

func TestBodiesAreWrittenOnceOnEachReplica(t *testing.T) {
	t.Parallel()
	net, machines := bodiesNetwork(t, 3)
	net.load(0)
	leader, _ := net.leader(0)
	late := others(machines, leader)[0]
	late.hasPacks(1)
	late.stop()
	for n := 1; n < 30; n++ {
		net.load(n)
	}
	late.start()
	for _, m := range machines {
		m.hasPacks(30)
	}
	require.Zero(t, late.up().Health().Snapshots, "the log's files should have served")
	for _, m := range machines {
		m.stop()
	}
	for _, m := range machines {
		for _, i := range []int{0, 1, 100, 239} {
			pack := packOf(fmt.Sprint(i))[:500]
			require.False(t, bytes.Contains(bytes.Join(m.files("/log", ".log"), nil), pack))
			require.False(t, bytes.Contains(bytes.Join(m.files("/data", ".sst", ".blob"), nil), pack))
			require.True(t, bytes.Contains(bytes.Join(m.files("/data", ".packs", ".stages"), nil), pack))
		}
	}
}

// stallStreams holds up all bodies and snapshots, until resume is called.
func (net *network) stallStreams() (stalled *atomic.Int64, resume func()) {
	open, stalled := make(chan struct{}), new(atomic.Int64)
	net.mu.Lock()
	defer net.mu.Unlock()
	net.intercept = func(w io.Writer) io.Writer {
		return writerFunc(func(b []byte) (int, error) {
			stalled.Add(1)
			<-open
			return w.Write(b)
		})
	}
	resume = sync.OnceFunc(func() { close(open) })
	net.t.Cleanup(resume)
	return stalled, resume
}

// stallBodies returns once followers have long been pulling bodies, for which their load still waits. Those come when resume is called.
func (net *network) stallBodies() (l *Lead, lean []byte, spread *atomic.Bool, resume func()) {
	stalled, resume := net.stallStreams()
	net.eventually("a load waits for its bodies", func() bool { // A busy machine can make the followers seem gone.
		net.set(0, "before", nil)
		var m *machine
		m, l = net.leader(0)
		done := new(atomic.Bool)
		lean, _ = l.SideLoad(packs(0), func() { done.Store(true) })
		m.up().wait(2 * announceTicks)
		spread = done
		return stalled.Load() > 0 && !spread.Load()
	})
	return l, lean, spread, resume
}

func TestALoadWaitsForItsBodiesThoughTheyAreSlowOrTheirAnswersLost(t *testing.T) {
	t.Parallel()
	net, machines := bodiesNetwork(t, 3)
	l, _, spread, resume := net.stallBodies()
	for _, m := range machines {
		if n := m.up(); n.Host != l.group.host {
			g, done := n.group(0), make(chan struct{})
			g.call(func() {
				for _, p := range g.arrivals.pieces {
					p.answer = nil
				}
				close(done)
			})
			<-done
		}
	}
	resume()
	net.eventually("the load goes on", spread.Load)
}

func TestEntriesPassBodiesThatAreOnTheirWay(t *testing.T) {
	t.Parallel()
	net, machines := bodiesNetwork(t, 3)
	l, lean, _, resume := net.stallBodies()
	net.set(0, "live", []byte("passes"))
	for _, m := range machines {
		m.shows(0, "live", "passes")
	}

	// Their own entry is not acknowledged without them.
	var applied atomic.Bool
	l.Propose(lean, func() { applied.Store(true) })
	machines[0].up().wait(30)
	require.False(t, applied.Load())
	resume()
	net.load(0)
	for _, m := range machines {
		m.hasPacks(1)
	}
}

// Each machine's disk is copied, as a power cut would leave it, before every operation that changes it.
func TestAPowerCutAtAnyStepKeepsTheBodiesOfWhatWasLogged(t *testing.T) {
	t.Parallel()
	type cut struct {
		disk         *memdisk.Disk
		acknowledged int64
	}
	var mu sync.Mutex
	var cuts [3][]cut
	var acknowledged atomic.Int64
	var cutting atomic.Bool
	net := newNetwork(t)
	net.configure, net.collects = func(cfg *Config) { cfg.LogBytes = 256 << 10 }, true
	for i := range cuts {
		disk := memdisk.New()
		net.addOn(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if mu.Lock(); cutting.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				known := acknowledged.Load()
				cuts[i] = append(cuts[i], cut{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: len(cuts[i]) % 2 * tornWrite, RNG: net.luck}), known})
			}
			mu.Unlock()
			return nil
		})), "/node").start()
	}
	found(t, 1, net.machines[:2]...) // With two voters, each has all that is acknowledged.
	net.load(0)
	acknowledged.Store(1)
	cutting.Store(true)
	for n := 1; n < 8; n++ {
		net.load(n)
		acknowledged.Add(1)
	}
	net.eventually("the log is trimmed", func() bool {
		m, _ := net.leader(0)
		first, _ := m.up().group(0).log.FirstIndex()
		return first > 2
	})
	learner := net.machines[2]
	net.onLeader(0, func(ctx context.Context, n *node) error { return n.AddLearner(ctx, 0, learner.up().ID()) })
	learner.hasPacks(8)
	cutting.Store(false)
	mu.Lock()
	defer mu.Unlock()

	for i, taken := range cuts {
		require.Greater(t, len(taken), 20)
		for _, c := range taken {
			batches := replayWhole(t, c.disk)
			require.True(t, i == 2 || int64(batches) >= c.acknowledged, "%d of %d", batches, c.acknowledged)
		}
	}
}

// replayWhole applies all of a stopped node's log, reads its packs, and returns how many batches of them it has.
func replayWhole(t *testing.T, disk *memdisk.Disk) (batches int) {
	require.NoError(t, disk.MkdirAll("/node/data", 0o755))
	db, err := pebble.Open("/node/data", &pebble.Options{FS: disk, DisableWAL: true, Logger: quietPebble{pebble.DefaultLogger}})
	require.NoError(t, err)
	defer db.Close()
	files, err := bulk.Open(db, bulk.Options{FS: disk, Dir: "/node/data", MostOpen: 64})
	require.NoError(t, err)
	defer files.Close()
	log, err := raftlog.Open(raftlog.Options{FS: disk, Dir: "/node/log", SegmentBytes: 1 << 20, Bodies: storedBodies{files}})
	require.NoError(t, err)
	defer log.Close()
	var s Stopped
	if s.state, err = readApplied(db, 0); s.state.Condition != whole {
		return 0
	}
	require.NoError(t, err)
	_, _, last := log.Group(0).State()
	require.NoError(t, s.replayTo(log.Group(0), db, last.Index, func(b *pebble.Batch, _ uint16, _ applied) { must(b.Commit(pebble.NoSync)) }))
	if _, err := fmt.Sscan(get(db, key(0, "last")), &batches); err != nil {
		return 0
	}
	checkPacks(t, db, batches+1)
	return batches + 1
}

func TestADamagedBodyThatTheStoreLacksIsDamageToTheLog(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 3} {
		net := newNetwork(t)
		net.configure = func(cfg *Config) { cfg.LogBytes = 64 << 20 }
		m := net.addOn(memdisk.New(), "/node")
		var unflushed *memdisk.Disk
		m.start()
		found(t, 1, append(net.add(nodes-1), m)...)
		net.set(0, "flushed", []byte("yes"))
		m.shows(0, "flushed", "yes")
		require.NoError(t, m.up().db.Flush())
		unflushed = m.disk(killed)
		for n := range 3 {
			net.load(n)
		}
		m.hasPacks(3)
		m.stop()
		// The store goes back to before the packs. Its files and the log stay.
		names, err := m.fs.List("/node/data")
		require.NoError(t, err)
		for _, name := range names {
			if !bulk.IsFile(name) {
				require.NoError(t, m.fs.Remove("/node/data/"+name))
			}
		}
		_, err = vfs.Clone(unflushed, m.fs, "/node/data", "/node/data")
		require.NoError(t, err)
		m.damagePack(packsInEntry)

		if nodes == 1 {
			_, err := m.open()
			require.ErrorIs(t, err, raftlog.ErrDamaged)
			require.ErrorIs(t, err, bulk.ErrDamaged)
			continue
		}
		require.Positive(t, m.start().damage.Swap(0))
		m.hasPacks(3)
		require.Zero(t, m.up().damage.Load())
	}
}

func TestAFollowerThatNeedsADamagedBodyGetsASnapshot(t *testing.T) {
	t.Parallel()
	net, machines := bodiesNetwork(t, 3)
	leader, _ := net.leader(0)
	late := others(machines, leader)[0]
	late.stop()
	for n := range 3 {
		net.load(n)
	}
	net.load(1) // So the damaged copy is of no use to the store.
	net.load(2)
	for _, m := range others(machines, late) {
		m.hasPacks(3)
	}
	for _, m := range others(machines, late) {
		m.stop()
		for row := range refRows(m.firstSideLoaded(1)) {
			data, err := m.fs.(*memdisk.Disk).UnsafeGetFileDataBuffer(fmt.Sprintf("/node/data/%06d-0.packs", row.File))
			require.NoError(t, err)
			data[row.Offset] ^= 1
			break
		}
	}
	for _, m := range machines {
		m.start()
	}
	late.hasPacks(3)
	require.Positive(t, late.up().Health().Snapshots)
}

func TestAFollowerKeepsItsCopyIfOnlyTheLeadersBodyIsDamaged(t *testing.T) {
	t.Parallel()
	net, machines := bodiesNetwork(t, 3)
	damaged, sound, late := machines[0], machines[1], machines[2]
	net.load(0)
	late.hasPacks(1)
	late.stop()
	net.load(1)
	net.load(2)
	sound.hasPacks(3)
	damaged.hasPacks(3)
	key := packKey(0, packsInEntry)
	ref, _ := bulk.RefOf(key, []byte(get(damaged.up().db, key)))
	data, err := damaged.fs.(*memdisk.Disk).UnsafeGetFileDataBuffer(fmt.Sprintf("/node/data/%06d-0.packs", ref.File))
	require.NoError(t, err)
	data[ref.Offset] ^= 1
	net.onLeader(0, transferTo(damaged))
	net.leader(0, damaged)
	late.start().wait(2 * handOverTicks)
	late.hasPacks(3)
	require.Zero(t, late.up().Health().Snapshots)
	require.Positive(t, damaged.up().damage.Swap(0))
}

// firstSideLoaded finds the nth batch of packs in a stopped machine's log.
func (m *machine) firstSideLoaded(n int) (lean []byte) {
	log, err := raftlog.Open(raftlog.Options{FS: m.fs, Dir: "/node/log", SegmentBytes: 1 << 20})
	require.NoError(m.net.t, err)
	defer log.Close()
	for index := uint64(1); ; index++ {
		entries, err := log.Group(0).Entries(index, index+1, 0)
		require.NoError(m.net.t, err)
		if bytes.Contains(entries[0].Data, packKey(0, n*packsInEntry)) {
			return entries[0].Data
		}
	}
}

func TestBodiesThatNoEntryKeepsAreFreed(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	net.collects = true
	machines := net.add(3)
	found(t, 1, machines...)
	net.set(0, "begun", nil)
	old, l := net.leader(0)
	_, abandon := sideLoad(l, packs(0))
	abandon()
	net.isolate(old)
	lean, release := sideLoad(l, packs(1))
	l.Propose(lean, nil) // It is overwritten.
	release()
	require.Positive(t, old.up().files.DiskBytes())
	net.set(0, "later", []byte("yes"), others(machines, old)...)
	net.heal()
	old.shows(0, "later", "yes")
	for _, m := range machines {
		net.eventually("the files are gone", func() bool {
			select {
			case <-m.up().ShredLog(time.Now()):
			case <-time.After(patience):
			}
			return m.up().files.DiskBytes() == 0
		})
	}
}

func TestBodiesCountTowardsTheLimitOfTheLog(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	net.collects = true
	machines := net.add(3)
	found(t, 1, machines...)
	leader, _ := net.leader(0)
	late := others(machines, leader)[0]
	late.stop()
	for range 150 { // Seven times the limit, of which the store keeps one batch.
		net.load(0)
	}
	net.eventually("the files are within the limit", func() bool { return leader.up().files.DiskBytes() < 3<<19 })
	late.start()
	late.hasPacks(1)
	require.Positive(t, late.up().Health().Snapshots)
}

func TestDumpsAndForksHaveTheBodies(t *testing.T) {
	t.Parallel()
	net, machines := bodiesNetwork(t, 1)
	for n := range 20 {
		net.load(n)
	}
	require.Equal(t, 20, replayWhole(t, machines[0].disk(powerLoss)))
	var dump bytes.Buffer
	require.NoError(t, machines[0].up().dumpAll(t.Context(), 0, &dump))
	other := net.add(1)[0]
	require.NoError(t, other.up().Import(t.Context(), 0, &dump))
	require.NoError(t, other.up().Fork(t.Context(), 0, 1000))
	crash(powerLoss, other)
	other.start()
	other.hasPacks(20)
	require.Equal(t, machines[0].up().files.DiskBytes(), other.up().files.DiskBytes())
}

func TestAFullDiskTakesNoBodies(t *testing.T) {
	t.Parallel()
	net, machines := bodiesNetwork(t, 1)
	m := machines[0]
	_, l := net.leader(0)
	setFree(m, 1<<20)
	net.eventually("the disk is full", func() bool { return m.up().flags.Load()&flagFull != 0 })
	lean, _ := sideLoad(l, packs(0))
	require.Equal(t, packs(0), lean)
	require.Zero(t, m.up().files.DiskBytes())
}

// The leader's own disk is an old copy when it returns, and has neither the entry nor its bodies.
func TestAnEntryWhoseBodiesNeverCameIsReplaced(t *testing.T) {
	t.Parallel()
	net, machines := bodiesNetwork(t, 3)
	net.load(0)
	for _, m := range machines {
		m.hasPacks(1)
	}
	old, l := net.leader(0)
	before := old.disk(killed)
	_, resume := net.stallStreams()
	lean, _ := l.SideLoad(packs(1), func() {}) // With stalled streams it spreads only if both followers give up at the same moment.
	l.Propose(lean, nil)
	old.up().wait(10)
	crash(killed, old)
	old.fs = before
	old.start()
	net.set(0, "later", []byte("yes"))
	resume()
	for _, m := range machines {
		m.shows(0, "later", "yes")
		m.hasPacks(1)
		require.Zero(t, m.up().damage.Load())
	}
}

func TestALeaderCannotGoOnWithoutTheBodiesOfAnUncommittedEntry(t *testing.T) {
	t.Parallel()
	net, machines := bodiesNetwork(t, 3)
	var m *machine
	var index uint64
	net.eventually("an entry is on the leader's disk alone", func() bool {
		net.heal()
		net.set(0, "begun", nil)
		var l *Lead
		m, l = net.leader(0)
		net.isolate(m)
		lean, _ := l.SideLoad(packs(0), func() {})
		l.Propose(lean, nil)
		m.up().wait(4)
		log := m.up().group(0).log
		index, _ = log.LastIndex()
		entries, err := log.Entries(index, index+1, 0)
		return err == nil && sideLoaded(entries[0])
	})
	g := m.up().group(0)
	require.NoError(t, g.checkBodies(index))
	m.damagePack(0)
	require.ErrorIs(t, g.checkBodies(index), raftlog.ErrDamaged)
	m.stop()
	net.heal()
	m.start()
	net.set(0, "later", []byte("yes"))
	for _, m := range machines {
		m.shows(0, "later", "yes")
	}
}
