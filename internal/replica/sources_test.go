package replica

import (
	"context"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestARebuildTakesMostFromTheFasterCopyWhoeverLeads(t *testing.T) {
	for _, slow := range []int{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			const groups = 12
			net := newNetwork(t)
			machines := net.add(3)
			leader, joiner := machines[0].up(), machines[2].up()
			found(t, groups, machines[:2]...)
			for group := range uint16(groups) {
				net.set(group, "a", make([]byte, 256<<10))
			}
			net.fill()
			for i, m := range machines[:2] {
				speed := rate.Limit(4 << 20)
				if i == slow {
					speed /= 4
				}
				m.up().snapshots.sending.SetLimit(speed)
				m.up().snapshots.sending.SetBurst(16 << 10)
			}
			for group := uint16(1); group < groups; group++ {
				net.onLeader(group, func(ctx context.Context, n *node) error { return n.Transfer(ctx, group, leader.ID()) })
				require.NoError(t, leader.AddLearner(t.Context(), group, joiner.ID()))
			}
			net.eventually("all are rebuilt", func() bool { return joiner.Health().Snapshots == groups-1 })
			fromSlow, fromFast := machines[slow].up().Health().SnapshotBytesOut, machines[1-slow].up().Health().SnapshotBytesOut
			require.Positive(t, fromSlow)
			require.Greater(t, fromFast, 2*fromSlow)
		})
	}
}

func TestASnapshotStaysInItsZone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := newNetwork(t)
		machines := net.add(3)
		found(t, 1, machines...)
		net.fill()
		for _, neighbour := range machines {
			net.configure = func(cfg *Config) { cfg.SameZone = func(node uint64) bool { return node == neighbour.up().ID() } }
			joiner := net.add(1)[0]
			require.Zero(t, neighbour.up().Health().SnapshotBytesOut)
			net.onLeader(0, addLearner(joiner))
			joiner.showsBulk()
			require.Positive(t, neighbour.up().Health().SnapshotBytesOut)
		}
	})
}

func TestAFollowerThatCannotCatchUpSendsNoSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := newNetwork(t)
		machines := net.add(3)
		found(t, 1, machines...)
		net.set(0, "a", []byte("1"))
		leader, _ := net.leader(0)
		follower := others(machines, leader)[0]
		follower.shows(0, "a", "1")
		net.isolate(follower)
		require.Error(t, follower.up().ServeStream(t.Context(), 1, encode(fetchRequest{}), io.Discard))
	})
}

// Nothing else passes between a follower and a learner, and a receiver gives up on a source that falls silent.
func TestALongSnapshotFromAFollowerIsNotBegunAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := newNetwork(t)
		machines := net.add(3)
		found(t, 1, machines[:2]...)
		net.fill()
		net.onLeader(0, transferTo(machines[0]))
		machines[1].up().snapshots.sending.SetLimit(2 << 20)
		machines[1].up().snapshots.sending.SetBurst(16 << 10)
		net.onLeader(0, addLearner(machines[2]))
		machines[2].showsBulk()
		require.Zero(t, machines[0].up().Health().SnapshotBytesOut)
	})
}
