package replica

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

// The clock is virtual, so the ticks are those of a machine with nothing else to do.
func TestOnlyALeaderThatFallsSilentIsWaitedFor(t *testing.T) {
	for _, refuses := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			net := newNetwork(t)
			net.refuses.Store(refuses)
			machines := net.add(3)
			found(t, 1, machines...)
			net.set(0, "before", []byte("kept"))
			old, lead := net.leader(0)
			rest := others(machines, old)
			rest[0].up().wait(2 * silentTicks)
			began := rest[0].up().now()
			crash(0, old)
			successor, next := net.leader(0, rest...)
			require.Equal(t, refuses, rest[0].up().now()-began < silentTicks)
			require.Equal(t, lead.term+1, next.term, "one election is enough")
			successor.shows(0, "before", "kept")
		})
	}
}

// The others restart in a term that the replica with the longest log has missed, and may not vote in it.
func TestACandidateLearnsOfATermThatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := newNetwork(t)
		machines := net.add(3)
		found(t, 1, machines...)
		net.set(0, "a", []byte("1"))
		for _, m := range machines {
			m.shows(0, "a", "1")
		}
		longest, lead := net.leader(0)
		for _, m := range machines {
			net.isolate(m)
		}
		lead.Propose(setting(0, "a", []byte("2")), nil)
		rest := others(machines, longest)
		for _, m := range rest {
			g := m.up().group(0)
			g.call(func() { g.step(local(pb.MsgHeartbeatResp, lead.term+1)) })
		}
		longest.up().wait(3 * silentTicks)
		crash(killed, rest...)
		net.heal()
		for _, m := range rest {
			m.start()
		}
		rest[0].shows(0, "a", "2")
	})
}
