package replica

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// neverAnswers checks that for several election timeouts no machine leads or serves group 0.
func neverAnswers(t *testing.T, machines ...*machine) {
	t.Helper()
	for range 5 * silentTicks {
		for _, m := range machines {
			_, err := m.up().View(0)
			require.Nil(t, m.up().Lead(0), "broken promise: a replica that lacks a committed write leads")
			require.ErrorIs(t, err, ErrNotReady)
		}
		machines[0].up().wait(1)
	}
}

// forgetful sets up three replicas of which only keeper and forgetter have a write, and then stops
// those two. The forgetter's disk is a copy from before the write.
func forgetful(t *testing.T) (net *network, keeper, forgetter, stale *machine) {
	net = newNetwork(t)
	machines := net.add(3)
	keeper, forgetter, stale = machines[0], machines[1], machines[2]
	found(t, 1, machines...)
	net.set(0, "a", []byte("old"))
	forgetter.shows(0, "a", "old")
	stale.shows(0, "a", "old")
	old := forgetter.disk(killed)
	crash(killed, stale)
	net.set(0, "a", []byte("new"))
	crash(killed, keeper, forgetter)
	forgetter.fs = old
	return net, keeper, forgetter, stale
}

func TestOldDiskWaitsForThePeerThatKnowsMore(t *testing.T) {
	t.Parallel()
	net, keeper, forgetter, stale := forgetful(t)
	forgetter.start()
	stale.start()
	neverAnswers(t, forgetter, stale)
	keeper.start()
	for _, m := range net.all() {
		m.shows(0, "a", "new")
	}
}

func TestOldDiskRefusesACandidateBehindWhatItHeard(t *testing.T) {
	t.Parallel()
	_, keeper, forgetter, stale := forgetful(t)
	// The keeper answers questions, but never leads and so never hands the write on.
	n, err := keeper.open()
	require.NoError(t, err)
	n.SetCanLead(false)
	keeper.node.Store(n)
	n.Start()
	for _, m := range []*machine{forgetter, stale} {
		m.start()
	}
	neverAnswers(t, forgetter, stale)
	// Had the stale replica never restarted, nothing but the forgetter's refusal would stop it.
	g := stale.up().group(0)
	require.NoError(t, g.await(t.Context(), func() (bool, error) {
		if g.doubt.hearing {
			return false, nil
		}
		g.doubt = doubt{}
		return true, nil
	}))
	neverAnswers(t, forgetter, stale)
	n.SetCanLead(true)
	forgetter.shows(0, "a", "new")
}

func TestTrustDiskEndsTheWait(t *testing.T) {
	t.Parallel()
	net, keeper, forgetter, stale := forgetful(t)
	gone := forgetter.start().ID()
	crash(killed, forgetter)
	for _, m := range []*machine{keeper, stale} {
		m.start()
		net.eventually("it waits for the dead", func() bool { return slices.Contains(m.status(0).WaitingFor, gone) })
	}
	neverAnswers(t, keeper, stale)
	keeper.up().TrustDisk()
	stale.up().TrustDisk()
	stale.shows(0, "a", "new")
}

// The leader's heartbeats carry a commit index beyond the end of the old disk's log.
func TestOldDiskUnderALiveLeader(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	machines := net.add(3)
	found(t, 1, machines...)
	leader, _ := net.leader(0)
	m := others(machines, leader)[0]
	old := m.disk(killed)
	net.set(0, "a", []byte("new"))
	m.shows(0, "a", "new")
	crash(killed, m)
	m.fs = old
	m.start()
	m.shows(0, "a", "new")
}

func TestDiskFromWhenTheNodeWasAlone(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	machines := net.add(3)
	first := machines[0]
	found(t, 1, first)
	net.set(0, "a", []byte("old"))
	old := first.disk(killed)
	for _, m := range machines[1:] {
		net.onLeader(0, func(ctx context.Context, n *node) error { return n.AddLearner(ctx, 0, m.up().ID()) })
		net.onLeader(0, func(ctx context.Context, n *node) error { return n.Promote(ctx, 0, m.up().ID(), 0) })
	}
	net.set(0, "a", []byte("new"))
	machines[1].shows(0, "a", "new")
	machines[2].shows(0, "a", "new")
	crash(killed, first)
	first.fs = old.CrashClone(vfs.CrashCloneCfg{})
	net.onLead = func(n *node, _ uint16, _ *Lead) {
		if s, _ := n.Status(0); len(s.Voters) == 1 {
			t.Error("the old disk leads a group of its own")
		}
	}
	first.start(machines[1].up().ID())
	first.shows(0, "a", "new")
}

// With five voters, the leader's word is enough although one of them is dead.
func TestLeaderVouches(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	machines := net.add(5)
	found(t, 1, machines...)
	net.set(0, "a", []byte("1"))
	for _, m := range machines {
		m.shows(0, "a", "1")
	}
	crash(killed, machines[3], machines[4])
	machines[3].start()
	machines[3].shows(0, "a", "1")
}

// Its partner may since have committed with the third voter alone, and then been rolled back.
func TestAVoterThatIsSlowToApplyAPromotionDoesNotHideTheNewVoter(t *testing.T) {
	synctest.Test(t, promoteBesideASlowVoter) // On the real clock, a stall could make that voter the leader.
}

func promoteBesideASlowVoter(t *testing.T) {
	net := newNetwork(t)
	machines := net.add(2)
	first, third := machines[0], machines[1]
	var stuck atomic.Bool
	net.configure = func(cfg *Config) {
		cfg.OnWrite = func(uint16, []byte) {
			if stuck.Load() {
				<-t.Context().Done()
			}
		}
	}
	slow := net.add(1)[0]
	net.configure = func(*Config) {}
	found(t, 1, first, slow)
	net.onLeader(0, addLearner(third))
	net.onLeader(0, transferTo(first))
	net.set(0, "a", []byte("old"))
	third.shows(0, "a", "old")
	old := first.disk(killed)

	slow.shows(0, "a", "old")
	stuck.Store(true)
	net.set(0, "ballast", make([]byte, applyingBytes+1), first)
	net.onLeader(0, func(ctx context.Context, n *node) error { return n.Promote(ctx, 0, third.up().ID(), 0) })
	net.isolate(slow)
	net.set(0, "a", []byte("new"), first, third)
	crash(killed, first, third)
	net.heal()
	first.fs = old
	first.start().wait(5 * silentTicks)
	require.NotEmpty(t, first.status(0).WaitingFor)
}
