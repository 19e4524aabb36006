package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memdisk"
)

// justFull is free space at which a node takes no more writes, and has most of its reserve.
const justFull = strainedFreeBytes / 4 * 9 / 10

func TestANodeCanBeAddedWhileMostDisksAreFull(t *testing.T) {
	for _, full := range []int{2, 3} {
		t.Run(fmt.Sprint(full, " of 3"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				net := newNetwork(t)
				machines := net.add(3)
				found(t, 1, machines...)
				leader, l := net.leader(0)
				followers := others(machines, leader)
				fill := func(m *machine) {
					setFree(m, justFull)
					net.eventually("the disk is full", func() bool { return m.up().Health().DiskFull })
				}
				fill(followers[0])
				net.eventually("the leader knows", func() bool { return leader.up().peer(followers[0].up().ID()).flags.Load()&flagFull != 0 })
				net.set(0, "a", []byte("1"))
				// The leader takes a write before it hears that the second disk is full.
				net.sever(followers[1], leader)
				fill(followers[1])
				l.Propose(setting(0, "a", []byte("2")), nil)
				leader.up().wait(1)
				net.heal()
				if full == 3 {
					fill(leader)
				}
				leader.up().wait(2)
				l.Propose(setting(0, "a", []byte("3")), nil)
				leader.up().wait(4 * idleTicks)
				require.NotEqual(t, "3", get(leader.up().db, key(0, "a")), "a full disk was given a new write")
				require.Empty(t, get(followers[0].up().db, key(0, "a")), "more disks than needed spent their reserve")

				for i, added := range net.add(full - 1) {
					net.onLeader(0, addLearner(added))
					net.onLeader(0, func(ctx context.Context, n *node) error {
						return n.Promote(ctx, 0, added.up().ID(), followers[i].up().ID())
					})
				}
				net.set(0, "a", []byte("4"))
			})
		})
	}
}

func TestANodeWithNoBlockFreeAnswersARestartedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var full atomic.Bool
		net := newNetwork(t)
		rest := net.add(2)
		disk := memdisk.New()
		m := net.addOn(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			// Only a file that grows needs a block.
			if full.Load() && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpCreate) {
				return syscall.ENOSPC
			}
			return nil
		})), "/node")
		m.start()
		defer full.Store(false)
		found(t, 1, net.all()...)
		net.set(0, "a", []byte("1"))
		m.shows(0, "a", "1")
		full.Store(true)
		disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40})
		for round := range 2 {
			rest[round].stop()
			rest[round].start()
			for range 20 { // More than the log keeps for the full node.
				net.set(0, "bulk", make([]byte, 100<<10), rest...)
			}
			m.up().wait(4 * idleTicks)
		}
	})
}

func TestADroppedReplicaFreesAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := newNetwork(t)
		// The real store may find none due for as long as it takes no writes.
		net.options = func() *pebble.Options { return &pebble.Options{DisableAutomaticCompactions: true} }
		machines := net.add(3)
		found(t, 1, machines...)
		leader, _ := net.leader(0)
		full := others(machines, leader)[0]
		value := make([]byte, 100<<10)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		net.set(0, "bulk", value)
		full.shows(0, "bulk", string(value))
		n := full.up()
		require.NoError(t, n.db.Flush())
		setFree(full, justFull)
		net.eventually("the disk is full", func() bool { return n.Health().DiskFull && n.Space().Used > int64(len(value)) })
		net.onLeader(0, func(ctx context.Context, leader *node) error { return leader.Remove(ctx, 0, n.ID()) })
		require.NoError(t, n.DropRemoved(t.Context(), 0, math.MaxUint64, 0))
		n.wait(2)
		require.Less(t, n.db.Metrics().Table.Local.LiveSize, uint64(len(value)))

		// It does so once, although later tables lie across those keys.
		require.NoError(t, errors.Join(n.db.Set(ownKey(0, keyUnused), nil, pebble.NoSync), n.db.Set(key(1, "a"), value, pebble.NoSync)))
		full.stop()
		n = full.start()
		n.wait(4)
		require.Zero(t, n.db.Metrics().Compact.Count)
	})
}

func TestANewLeaderSpendsTheReserveOfTheDiskThatIsLeastBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := newNetwork(t)
		var held atomic.Pointer[machine]
		net.sending = func(to *machine, lane Lane, _ []byte) {
			if to == held.Load() && lane == LaneEntries {
				time.Sleep(2 * testTick)
			}
		}
		machines := slices.Clone(net.add(3))
		slices.SortFunc(machines, func(a, b *machine) int { return cmp.Compare(a.up().ID(), b.up().ID()) })
		found(t, 1, machines...)
		behind, first, next := machines[0], machines[1], machines[2]
		net.onLeader(0, transferTo(first))
		setFree(behind, justFull)
		for _, m := range machines[1:] {
			net.eventually("its peers know", func() bool { return m.up().peer(behind.up().ID()).flags.Load()&flagFull != 0 })
		}
		net.set(0, "a", []byte("1"), first)
		next.shows(0, "a", "1")

		// The new leader hears from the disk that is behind before it hears from the other.
		held.Store(first)
		setFree(first, justFull)
		net.leader(0, next)
		next.up().wait(4 * idleTicks)
		require.Empty(t, get(behind.up().db, key(0, "a")))
	})
}
