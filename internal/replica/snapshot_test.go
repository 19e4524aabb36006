package replica

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

const (
	bulkRows  = 48
	bulkBytes = 64 << 10
)

func bulkRow(i int) (name string, value []byte) {
	return fmt.Sprintf("row %03d", i), bytes.Repeat([]byte{byte(i)}, bulkBytes)
}

// fill writes 3 MB to group 0, and waits until the leader's log no longer starts at the beginning.
func (net *network) fill() {
	const group = 0
	for i := range bulkRows {
		name, value := bulkRow(i)
		net.set(group, name, value)
	}
	net.eventually("the log is trimmed", func() bool {
		m, _ := net.leader(group)
		_, base, _ := m.up().log.Group(group).State()
		return base.Index > bulkRows/2
	})
}

func (m *machine) showsBulk() {
	const group = 0
	for i := range bulkRows {
		name, value := bulkRow(i)
		m.shows(group, name, string(value))
	}
}

// holdStream makes the next snapshot's stream stop after four frames, and fail when released.
func (net *network) holdStream() (held chan struct{}, release func()) {
	held, released := make(chan struct{}), make(chan struct{})
	var frames atomic.Int32
	net.intercept = func(w io.Writer) io.Writer {
		return writerFunc(func(b []byte) (int, error) {
			if frames.Add(1) == 5 {
				close(held)
				<-released
				return 0, errUnreachable
			}
			return w.Write(b)
		})
	}
	release = sync.OnceFunc(func() { close(released) })
	net.t.Cleanup(release)
	return held, release
}

func TestInterruptedSnapshot(t *testing.T) {
	for name, interrupt := range map[string]func(m *machine){
		"broken stream": func(*machine) {},
		"restart":       func(m *machine) { m.stop(); m.start() },
		"power loss":    func(m *machine) { crash(powerLoss, m); m.start() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			net := newNetwork(t)
			machines := net.add(2)
			source, joiner := machines[0].up(), machines[1]
			found(t, 1, machines[0])
			net.fill()
			held, release := net.holdStream()
			require.NoError(t, source.AddLearner(t.Context(), 0, joiner.up().ID()))
			<-held
			net.eventually("three chunks are in", func() bool { return joiner.up().Health().SnapshotBytesIn >= 3*chunkBytes })
			_, err := joiner.up().View(0)
			require.ErrorIs(t, err, ErrNotReady)
			require.ErrorIs(t, joiner.up().dumpAll(t.Context(), 0, io.Discard), ErrNotReady)
			interrupt(joiner)
			net.set(0, "later", []byte("1"))
			release()
			joiner.showsBulk()
			joiner.shows(0, "later", "1")
			if name != "power loss" {
				require.Less(t, source.Health().SnapshotBytesOut, int64(bulkRows*bulkBytes+2*chunkBytes), "the snapshot began again")
			}
		})
	}
}

func TestSnapshotKeepsItsLog(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	machines := net.add(2)
	source := machines[0].up()
	found(t, 1, machines[0])
	net.fill()
	held, release := net.holdStream()
	require.NoError(t, source.AddLearner(t.Context(), 0, machines[1].up().ID()))
	<-held
	for range 80 { // Five times the limit of 1 MB.
		net.set(0, "later", make([]byte, bulkBytes))
	}
	net.set(0, "later", []byte("1"))
	require.NoError(t, source.db.Flush())
	_, l := net.leader(0)
	net.eventually("the log is no strain while the disk has room", func() bool { return !l.Strained() })
	setFree(machines[0], 2*strainedFreeBytes+3<<20)
	net.eventually("backfill yields", l.Strained)
	source.wait(20)

	// The receiver takes the rest of the stream, but is slow to go on from it.
	resumed, slow := new(atomic.Bool), make(chan struct{})
	goOn := sync.OnceFunc(func() { close(slow) })
	defer goOn()
	net.mu.Lock()
	net.intercept = func(w io.Writer) io.Writer {
		net.intercept = nil
		machines[1].up().group(0).call(func() { <-slow })
		return writerFunc(func(b []byte) (int, error) {
			resumed.Store(true)
			return w.Write(b)
		})
	}
	net.mu.Unlock()
	release()
	net.eventually("the stream has been resumed, and has ended", func() bool {
		began := resumed.Load() || machines[1].up().Health().Snapshots > 0 // If starved, it gave the held one up.
		source.snapshots.mu.Lock()
		defer source.snapshots.mu.Unlock()
		return began && !slices.ContainsFunc(slices.Collect(maps.Values(source.snapshots.sessions)), func(s *session) bool { return s.streams > 0 })
	})
	source.wait(handoverTicks + 30)
	goOn()
	machines[1].shows(0, "later", "1")
	require.EqualValues(t, 1, machines[1].up().Health().Snapshots)
	net.eventually("the log is let go", func() bool { return len(source.snapshots.pins()) == 0 })
}

func TestASnapshotOutlivesItsSourcesLead(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	machines := net.add(3)
	joiner := machines[2]
	found(t, 1, machines[:2]...)
	net.fill()
	held, release := net.holdStream()
	source, _ := net.leader(0)
	heir := others(machines[:2], source)[0]
	require.NoError(t, source.up().AddLearner(t.Context(), 0, joiner.up().ID()))
	<-held
	net.eventually("the other voter keeps the log too", func() bool { return len(heir.up().snapshots.pins()) > 0 })
	net.onLeader(0, transferTo(heir))
	for range 48 { // Three times the log's limit.
		net.set(0, "later", make([]byte, bulkBytes))
	}
	net.set(0, "later", []byte("1"))
	require.NoError(t, heir.up().db.Flush())
	heir.up().wait(20)
	release()
	joiner.shows(0, "later", "1")
	require.EqualValues(t, 1, joiner.up().Health().Snapshots)
	net.eventually("the log is let go", func() bool { return heir.up().Health().LogBytes <= 1<<20 })
}

func TestLogIsKeptForAnAbsentReplicaUpToTheLimit(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	machines := net.add(3)
	found(t, 1, machines...)
	absent := machines[2]
	absent.shows(0, "a", "")
	absent.stop()
	for range 8 {
		net.set(0, "a", make([]byte, bulkBytes))
	}
	net.set(0, "a", []byte("1"))
	require.NoError(t, machines[0].up().db.Flush())
	machines[0].up().wait(20)
	absent.start()
	absent.shows(0, "a", "1")
	require.Zero(t, absent.up().Health().Snapshots)
	net.eventually("the log shrinks once all have it", func() bool { return machines[0].up().Health().LogBytes < 256<<10 })

	absent.stop()
	net.fill()
	net.eventually("the log is within its limit", func() bool { return machines[0].up().Health().LogBytes <= 1<<20 })
	absent.start()
	absent.showsBulk()
}

func TestDiscardRebuildsFromAPeer(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	machines := net.add(3)
	found(t, 1, machines...)
	net.set(0, "a", []byte("good"))
	m, _ := net.leader(0)
	require.NoError(t, m.up().db.Set(key(0, "a"), []byte("bad"), pebble.NoSync))
	require.NoError(t, m.up().db.Set(key(0, "stray"), []byte("bad"), pebble.NoSync))
	net.eventually("the replica is discarded", func() bool { return m.up().Discard(t.Context(), 0) == nil })
	m.shows(0, "a", "good")
	m.shows(0, "stray", "")

	lone := net.add(1)[0].up()
	require.NoError(t, lone.Create(1, []uint64{lone.ID()}))
	net.set(1, "a", []byte("only"))
	require.ErrorContains(t, lone.Discard(t.Context(), 1), "no other")
	lone.machine.shows(1, "a", "only")
}

func TestDumpAndImport(t *testing.T) {
	t.Parallel()
	source := newNetwork(t)
	found(t, 1, source.add(1)...)
	source.fill()
	var stream bytes.Buffer
	require.NoError(t, source.machines[0].up().dumpAll(t.Context(), 0, &stream))
	good := stream.Bytes()
	flipped := bytes.Clone(good)
	flipped[len(good)/2] ^= 1

	net := newNetwork(t)
	machines := net.add(2)
	n := machines[0].up()
	for want, bad := range map[string][]byte{"cut short": good[:len(good)-1], "damaged": flipped} {
		require.ErrorContains(t, n.Import(t.Context(), 0, bytes.NewReader(bad)), want)
		require.Empty(t, n.Statuses())
		require.Empty(t, get(n.db, key(0, "row 000")))
	}
	require.ErrorContains(t, n.Import(t.Context(), 1, bytes.NewReader(good)), "of group 0, not of group 1")

	r := bytes.NewReader(append(bytes.Clone(good), "next"...))
	require.NoError(t, n.Import(t.Context(), 0, r))
	require.Equal(t, len("next"), r.Len())
	crash(powerLoss, machines[0])
	machines[0].start()
	machines[0].showsBulk()
	net.onLeader(0, func(ctx context.Context, n *node) error { return n.AddLearner(ctx, 0, machines[1].up().ID()) })
	machines[1].showsBulk()
}
