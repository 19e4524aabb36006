package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/replica/raftlog"
)

func (m *machine) logFiles() (paths []string) {
	names, err := m.fs.List("/node/log")
	require.NoError(m.net.t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, ".log") {
			paths = append(paths, "/node/log/"+name)
		}
	}
	return paths
}

// flip damages the entry that holds a value.
func (m *machine) flip(value string) {
	for _, path := range m.logFiles() {
		data, err := m.fs.(*memdisk.Disk).UnsafeGetFileDataBuffer(path)
		require.NoError(m.net.t, err)
		if i := strings.Index(string(data), value); i >= 0 {
			data[i] ^= 1
			return
		}
	}
	m.net.t.Fatal("the log lacks " + value)
}

const lastWrite = "the last write"

// logDamages each lose lastWrite.
var logDamages = map[string]func(*machine){
	"a flipped bit": func(m *machine) { m.flip(lastWrite) },
	"the newest file is missing": func(m *machine) {
		require.NoError(m.net.t, m.fs.Remove(slices.Max(m.logFiles())))
	},
	"a flipped bit and no extent": func(m *machine) {
		m.flip(lastWrite)
		require.NoError(m.net.t, m.fs.Remove("/node/log/synced"))
	},
	"neither the newest file nor the extent": func(m *machine) {
		require.NoError(m.net.t, errors.Join(m.fs.Remove(slices.Max(m.logFiles())), m.fs.Remove("/node/log/synced")))
	},
	"all files are missing": func(m *machine) {
		for _, path := range append(m.logFiles(), "/node/log/synced") {
			require.NoError(m.net.t, m.fs.Remove(path))
		}
	},
}

// flushedGroup returns machines whose data stores have the members of group 0 on disk.
func flushedGroup(t *testing.T, size int) (*network, []*machine) {
	t.Parallel()
	net := newNetwork(t)
	machines := net.add(size)
	found(t, 1, machines...)
	net.set(0, "a", []byte("1"))
	for _, m := range machines {
		m.shows(0, "a", "1")
		require.NoError(t, m.up().flush(t.Context()))
	}
	return net, machines
}

func TestALoneNodeRefusesADamagedLog(t *testing.T) {
	for name, damage := range logDamages {
		for _, unsynced := range []int{killed, powerLoss} {
			t.Run(fmt.Sprint(name, unsynced), func(t *testing.T) {
				net, machines := flushedGroup(t, 1)
				m := machines[0]
				net.set(0, "a", []byte(lastWrite))
				crash(unsynced, m)
				damage(m)
				for range 2 {
					_, err := m.open()
					require.ErrorIs(t, err, raftlog.ErrDamaged)
					require.ErrorContains(t, err, "restore a backup")
				}
			})
		}
	}
}

func TestADamagedLogIsHealedFromPeers(t *testing.T) {
	for name, damage := range logDamages {
		t.Run(name, func(t *testing.T) {
			net, machines := flushedGroup(t, 3)
			leader, _ := net.leader(0)
			damaged, behind := others(machines, leader)[0], others(machines, leader)[1]
			net.isolate(behind)
			net.set(0, "a", []byte(lastWrite), leader, damaged)
			crash(killed, leader, damaged)
			damage(damaged)
			net.heal()

			// The two that lack the write must not elect a leader.
			n := damaged.start()
			require.True(t, n.forgot.Load())
			n.wait(60)
			require.Nil(t, n.Lead(0))
			require.Nil(t, behind.up().Lead(0))

			leader.start()
			for _, m := range machines {
				m.shows(0, "a", lastWrite)
			}
			net.eventually("the damage has healed", func() bool { return !n.forgot.Load() })
		})
	}
}

func TestAQuorumOfDamagedLogsWaitsForTheOperator(t *testing.T) {
	net, machines := flushedGroup(t, 3)
	leader, _ := net.leader(0)
	behind := others(machines, leader)[0]
	damaged := others(machines, behind)
	net.isolate(behind)
	net.set(0, "a", []byte(lastWrite), damaged...)
	crash(killed, machines...)
	net.heal()
	for _, m := range damaged {
		m.flip(lastWrite)
		m.start()
		m.stop() // A restart does not make it forget that it has forgotten.
	}
	for _, m := range machines {
		m.start()
	}
	behind.up().wait(60)
	for _, m := range machines {
		require.False(t, m.up().Ready(0))
		m.up().TrustDisk()
	}
	behind.up().wait(60)
	for _, m := range machines {
		require.False(t, m.up().Ready(0), "no trust makes up for a damaged log")
	}
	survivor := damaged[0].up()
	require.NoError(t, survivor.Fork(t.Context(), 0, 1<<32))
	net.set(0, "b", []byte("2"), damaged[0])
}
