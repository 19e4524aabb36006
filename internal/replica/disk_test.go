package replica

import (
	"encoding/json"
	"errors"
	"regexp"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memdisk"
)

func setFree(m *machine, bytes uint64) {
	m.fs.(*memdisk.Disk).TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: bytes, TotalBytes: 1 << 40})
}

func TestFillingDisk(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	machines := net.add(3)
	found(t, 1, machines...)
	leader, _ := net.leader(0)

	filling := others(machines, leader)[0]
	setFree(filling, 3<<30)
	net.eventually("a follower's disk strains the Lead", func() bool { _, l := net.leader(0); return l.Strained() })
	net.set(0, "a", []byte("live"))
	filling.shows(0, "a", "live")
	setFree(filling, 100<<30)
	net.eventually("the strain ends", func() bool { _, l := net.leader(0); return !l.Strained() })

	setFree(leader, 1<<20)
	net.eventually("the node says so", func() bool { return leader.up().Health().DiskFull })
	net.set(0, "a", []byte("without it"), others(machines, leader)...)
	leader.up().wait(10)
	require.NotEqual(t, "without it", get(leader.up().db, key(0, "a")))
	setFree(leader, 100<<30)
	leader.shows(0, "a", "without it")
}

func TestLoneNodeHoldsWritesWhileFull(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	m := net.add(1)[0]
	found(t, 1, m)
	net.set(0, "a", []byte("1"))
	setFree(m, 1<<20)
	m.stop()
	m.start()
	_, l := net.leader(0)
	l.Propose(setting(0, "a", []byte("2")), nil)
	m.up().wait(10)
	require.NoError(t, l.Confirm(t.Context()))
	m.shows(0, "a", "1")
	setFree(m, 100<<30)
	m.shows(0, "a", "2")
}

// The disk fills with no warning, so that writes themselves fail.
func TestWritesWaitForSpace(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	var refused atomic.Int32
	net := newNetwork(t)
	m := net.addOn(errorfs.Wrap(memdisk.New(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpCreate) {
			refused.Add(1)
			return syscall.ENOSPC
		}
		return nil
	})), "/node")
	m.start()
	t.Cleanup(func() { full.Store(false) })
	rest := net.add(2)
	found(t, 1, net.all()...)
	net.onLeader(0, transferTo(m))
	net.set(0, "a", []byte("1"))
	m.shows(0, "a", "1")

	full.Store(true)
	_, err := m.up().db.AsyncFlush()
	require.NoError(t, err)
	if l := m.up().Lead(0); l != nil {
		l.Propose(setting(0, "b", nil), nil)
	}
	net.set(0, "a", []byte("2"), rest...)
	net.eventually("writes are refused", func() bool { return refused.Load() > 2 })
	full.Store(false)
	m.shows(0, "a", "2")
	m.stop()
	m.start()
	m.shows(0, "a", "2")
}

func TestWrongDirectoriesAreRefused(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	m := net.add(1)[0]
	found(t, 1, m)
	n := m.up()
	require.NoError(t, n.BindCluster("red"))
	_, err := Open(n.cfg)
	require.ErrorContains(t, err, "in use by another process")
	m.stop()
	require.Equal(t, n.ID(), m.start().ID())
	require.Equal(t, "red", m.up().ClusterID())
	require.ErrorContains(t, m.up().BindCluster("blue"), "holds data of cluster red, not of cluster blue")
	m.stop()

	rewrite := func(id identity) func(vfs.FS) error {
		return func(fs vfs.FS) error { return WriteJSON(fs, "/node/log", identityFile, id) }
	}
	for want, damage := range map[string]func(vfs.FS) error{
		"Raft log in /node/log is missing": func(fs vfs.FS) error { return fs.RemoveAll("/node/log") },
		"the data store is empty":          func(fs vfs.FS) error { return fs.RemoveAll("/node/data") },
		"has format 2":                     rewrite(identity{Format: 2, Node: n.ID()}),
		"from the same data directory":     rewrite(identity{Format: formatVersion, Node: 7}),
		"identity.json is damaged":         rewrite(identity{}),
	} {
		other := net.addOn(m.disk(killed), "/node")
		require.NoError(t, damage(other.fs))
		for range 2 {
			_, err := other.open()
			require.ErrorContains(t, err, want)
		}
	}
}

// Replay after a crash must be short even when the memtable never fills.
func TestAppliedEntriesAreFlushedUnasked(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	m := net.add(1)[0]
	found(t, 1, m)
	net.set(0, "a", []byte("1"))
	net.eventually("the write is in a table", func() bool {
		it, err := m.up().db.NewIter(&pebble.IterOptions{OnlyReadGuaranteedDurable: true, LowerBound: key(0, "a"), UpperBound: key(0, "b")})
		require.NoError(t, err)
		defer it.Close()
		return it.First()
	})
}

func TestSmallFirstMemtablesAreNoStrain(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	net.options = func() *pebble.Options { return &pebble.Options{MemTableSize: 64 << 20, MemTableStopWritesThreshold: 4} }
	n, err := net.addOn(memdisk.New(), "/node").open()
	require.NoError(t, err)
	defer n.close()
	for n.db.Metrics().MemTable.Count < strainedMemtables {
		require.NoError(t, n.db.Set(key(0, "a"), make([]byte, bulkBytes), pebble.NoSync))
	}
	n.checkHealth()
	require.Empty(t, n.Health().Strain)
}

func TestTheAdviceForADamagedIdentityLosesNothing(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	m := net.add(1)[0]
	found(t, 1, m)
	net.set(0, "a", []byte("1"))
	m.stop()
	require.NoError(t, WriteJSON(m.fs, "/node/log", identityFile, "damage"))
	_, err := m.open()
	require.ErrorContains(t, err, "may hold the only copy")
	text := regexp.MustCompile(`\{.*\}`).FindString(err.Error())
	require.NoError(t, WriteJSON(m.fs, "/node/log", identityFile, json.RawMessage(text)))
	m.start()
	m.shows(0, "a", "1")
}

func TestEveryFlipInTheIdentityIsHarmlessOrGetsAdvice(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	m := net.add(1)[0]
	found(t, 1, m)
	require.NoError(t, m.up().BindCluster("red"))
	sound, err := json.Marshal(identity{Format: formatVersion, Node: m.up().ID(), Cluster: "red"})
	require.NoError(t, err)
	m.stop()
	openWith := func(text []byte) error {
		f, err := m.fs.Create("/node/log/"+identityFile, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = f.Write(text)
		require.NoError(t, errors.Join(err, f.Close()))
		n, err := m.open()
		if err != nil {
			return err
		}
		defer n.close()
		return n.BindCluster("red")
	}
	for i := range sound {
		flipped := slices.Clone(sound)
		flipped[i] ^= 2
		if err := openWith(flipped); err != nil {
			require.ErrorContains(t, err, identityFile, "%s", flipped)
			require.NoError(t, openWith(regexp.MustCompile(`\{.*\}`).Find([]byte(err.Error()))), "%v", err)
		}
	}
}
