package replica

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memdisk"
)

// A deleted key is still read by compactions, so a damaged block must be cut out of its table.
func TestDiscardRemovesADamagedBlock(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	net.configure = func(cfg *Config) { cfg.LogBytes = 1 << 30 }
	net.meetsDamage()
	machines := net.add(3)
	found(t, 3, machines...)
	m, values := machines[1], map[string]string{}
	for i := range 20 {
		name, value := strings.Repeat("a", i+1), make([]byte, 4<<10)
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(value)
		values[name] = string(value)
		for group := range uint16(3) {
			net.set(group, name, value)
			m.shows(group, name, values[name])
		}
	}
	unreadable(t, m)
	require.True(t, pebble.IsCorruptionError(m.up().dumpAll(t.Context(), 1, io.Discard)))

	reader, err := m.up().View(1)
	require.NoError(t, err)
	net.eventually("the replica is discarded", func() bool { return m.up().Discard(t.Context(), 1) == nil })
	m.up().wait(10)
	require.Equal(t, values["a"], get(reader, key(1, "a")), "an open view lost its keys")
	require.NoError(t, reader.Close())
	for group := range uint16(3) {
		for name, value := range values {
			m.shows(group, name, value)
		}
	}
	require.NoError(t, m.up().db.Compact(t.Context(), nil, []byte{0xFF, 0xFF, 0xFF}, false))
}

// unreadable flips a bit in the middle of a machine's largest table.
func unreadable(t *testing.T, m *machine) {
	db := m.up().db
	require.NoError(t, db.Compact(t.Context(), nil, []byte{0xFF, 0xFF, 0xFF}, false))
	levels, err := db.SSTables()
	require.NoError(t, err)
	table := slices.MaxFunc(slices.Concat(levels...), func(a, b pebble.SSTableInfo) int { return cmp.Compare(a.Size, b.Size) })
	data, err := m.fs.(*memdisk.Disk).UnsafeGetFileDataBuffer("/node/data/" + table.BackingSSTNum.String() + ".sst")
	require.NoError(t, err)
	data[len(data)/2] ^= 1
}

// meetsDamage lets a test damage the nodes' tables.
func (net *network) meetsDamage() {
	net.options = func() *pebble.Options {
		return &pebble.Options{
			FormatMajorVersion: pebble.FormatValueSeparation, MemTableSize: 16 << 20, CacheSize: 1, TargetFileSizes: [7]int64{64 << 20},
			EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}, BackgroundError: func(error) {}},
		}
	}
}

func TestASnapshotThatMeetsDamageIsTakenFromTheNextLeader(t *testing.T) {
	for _, discarded := range []bool{false, true} {
		t.Run(fmt.Sprint("discarded=", discarded), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				net := newNetwork(t)
				net.meetsDamage()
				var reported atomic.Bool
				net.configure = func(cfg *Config) {
					cfg.OnUnreadable = func(_ uint16, err error) { reported.Store(pebble.IsCorruptionError(err)) }
					cfg.SameZone = func(node uint64) bool { return node == net.all()[0].up().ID() } // The damaged copy is the first choice.
				}
				options := net.options
				net.options = func() *pebble.Options { // Pebble retries a failed compaction at once, so virtual time would stand still.
					o := options()
					o.DisableAutomaticCompactions, o.L0StopWritesThreshold = true, 1000
					return o
				}
				machines := net.add(3)
				damaged, sound, learner := machines[0], machines[1], machines[2]
				found(t, 1, damaged, sound)
				value := make([]byte, 100<<10)
				for i := range 100 { // The damage lies beyond the first run, which is read whole.
					_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(value)
					net.set(0, fmt.Sprint("bulk", i), value)
				}
				net.set(0, "a", []byte("1"))
				net.eventually("the log is trimmed", func() bool { return damaged.up().Health().LogBytes < 1<<20 })
				net.onLeader(0, transferTo(damaged))
				unreadable(t, damaged)
				net.onLeader(0, addLearner(learner))
				net.eventually("a part has arrived", func() bool { return learner.up().Health().SnapshotBytesIn > 0 })
				net.eventually("the source reports the damage", reported.Load)
				net.onLeader(0, transferTo(sound))
				began := sound.up().now()
				if discarded {
					require.NoError(t, damaged.up().Discard(t.Context(), 0))
					damaged.shows(0, "a", "1")
				}
				net.eventually("the learner is whole", func() bool {
					// Other groups would keep these two in touch.
					learner.up().peer(damaged.up().ID()).use()
					damaged.up().peer(learner.up().ID()).use()
					return learner.up().Ready(0)
				})
				learner.shows(0, "a", "1")
				require.Less(t, sound.up().now()-began, int64(viewTicks), "the failed snapshot's view held up the rebuild")
			})
		})
	}
}
