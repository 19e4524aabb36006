package replica

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memdisk"
)

func TestLoneNodeLeadsWithoutATick(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	net.configure = func(cfg *Config) { cfg.Tick, cfg.Transport = DefaultTick, nil }
	m := net.addOn(memdisk.New(), "/node")
	for run := range 2 {
		n, err := m.open()
		require.NoError(t, err)
		m.node.Store(n)
		n.startGroups(nil) // The clock never runs.
		if run == 0 {
			found(t, 1, m)
			net.set(0, "a", []byte("1"))
		}
		_, l := net.leader(0)
		require.NoError(t, l.Confirm(t.Context()))
		m.shows(0, "a", "1")
		require.ErrorIs(t, n.Create(0, []uint64{n.ID()}), ErrExists)
		crash(powerLoss, m)
	}
}

func TestNextLeadWaitsForOnLeadToReturn(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	var calls atomic.Int32
	release := make(chan struct{})
	net.onLead = func(n *node, _ uint16, _ *Lead) {
		calls.Add(1)
		select {
		case <-release:
		case <-n.ctx.Done():
		}
	}
	m := net.add(1)[0]
	found(t, 1, m)
	net.eventually("OnLead runs", func() bool { return calls.Load() == 1 })
	_, first := net.leader(0)
	first.Resign()
	first.Propose(setting(0, "late", []byte("1")), func() { t.Error("a proposal of an ended Lead was applied") })
	require.ErrorIs(t, first.Confirm(t.Context()), ErrNotLeader)
	m.up().wait(5)
	require.EqualValues(t, 1, calls.Load())
	close(release)
	net.set(0, "a", []byte("1"))
	require.True(t, m.up().view(0, func(v *pebble.Snapshot) { require.Empty(t, get(v, key(0, "late"))) }))
}

func TestStampsAdmitOnlyTheNextProposal(t *testing.T) {
	require.True(t, makeStamp(5, 1).follows(makeStamp(4, 9), 5))
	require.True(t, makeStamp(5, 2).follows(makeStamp(5, 1), 5))
	require.True(t, makeStamp(5, 0).follows(makeStamp(5, 1<<32-1), 5), "the count wraps")
	require.False(t, makeStamp(5, 3).follows(makeStamp(5, 1), 5), "one was dropped")
	require.False(t, makeStamp(5, 1).follows(makeStamp(5, 1), 5), "a repeat")
	require.False(t, makeStamp(5, 2).follows(makeStamp(4, 1), 5), "the term's first was dropped")
	require.False(t, makeStamp(4, 10).follows(makeStamp(4, 9), 5), "worked out in an earlier term")
}

func TestBatchMustStayInItsGroup(t *testing.T) {
	require.NoError(t, checkBatch(7, setting(7, "a", nil)))
	require.NoError(t, checkBatch(MetaGroup, setting(MetaGroup, "\xff\xff", nil)))
	require.ErrorContains(t, checkBatch(7, setting(8, "a", nil)), "outside")
	var own, wide pebble.Batch
	must(own.Set(ownKey(7, keyState), nil, nil))
	require.ErrorContains(t, checkBatch(7, own.Repr()), "outside")
	must(wide.DeleteRange(key(7, ""), key(8, ""), nil))
	require.ErrorContains(t, checkBatch(7, wide.Repr()), "outside")
	require.Error(t, checkBatch(7, setting(7, "a", []byte("value"))[:18]))
	require.Error(t, checkBatch(7, nil))
}

func TestDeposedLeaderCannotConfirm(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	machines := net.add(3)
	found(t, 1, machines...)
	net.set(0, "a", []byte("1"))
	old, l := net.leader(0)
	net.isolate(old)
	// Its group is stopped, so it cannot learn that it is deposed.
	resume := make(chan struct{})
	defer close(resume)
	old.up().group(0).call(func() { <-resume })
	net.set(0, "a", []byte("2"), others(machines, old)...)
	net.heal()
	ctx, cancel := context.WithTimeout(t.Context(), 20*testTick)
	defer cancel()
	require.Error(t, l.Confirm(ctx))
}

func TestLeaderThatCannotHearIsReplaced(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	machines := net.add(3)
	found(t, 1, machines...)
	deaf, l := net.leader(0)
	for _, m := range others(machines, deaf) {
		net.sever(m, deaf)
	}
	net.set(0, "a", []byte("1"), others(machines, deaf)...)
	net.eventually("the old Lead ends", func() bool { return l.Context().Err() != nil })
}

func TestGrowShrinkAndReturn(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	machines := net.add(3)
	found(t, 1, machines[0])
	net.set(0, "a", []byte("1"))
	first, ctx := machines[0].up(), t.Context()
	require.ErrorContains(t, first.Promote(ctx, 0, machines[1].up().ID(), 0), "not a learner")
	require.ErrorIs(t, first.Remove(ctx, 0, first.ID()), errOwnVote)
	join := func(m *machine) {
		net.onLeader(0, func(ctx context.Context, n *node) error { return n.AddLearner(ctx, 0, m.up().ID()) })
		net.onLeader(0, func(ctx context.Context, n *node) error { return n.Promote(ctx, 0, m.up().ID(), 0) })
	}
	join(machines[1])
	join(machines[2])
	machines[2].shows(0, "a", "1")

	first.SetCanLead(false)
	net.leader(0, machines[1:]...)
	net.onLeader(0, func(ctx context.Context, n *node) error { return n.Remove(ctx, 0, first.ID()) })
	require.NoError(t, first.Drop(0))
	_, err := first.View(0)
	require.ErrorIs(t, err, ErrNotReady)
	require.Empty(t, get(first.db, key(0, "a")))
	crash(powerLoss, machines[0])
	require.ErrorIs(t, machines[0].start().Create(0, []uint64{first.ID()}), ErrExists)

	net.set(0, "a", []byte("2"))
	join(machines[0])
	machines[0].shows(0, "a", "2")
	net.onLeader(0, func(ctx context.Context, n *node) error {
		if n.machine == machines[1] {
			_ = n.Transfer(ctx, 0, 0)
		}
		return n.Demote(ctx, 0, machines[1].up().ID())
	})
	leader, _ := net.leader(0)
	require.Equal(t, []uint64{machines[1].up().ID()}, leader.status(0).Learners)
	require.Len(t, leader.status(0).Voters, 2)
}

func TestChangedFiresAtApply(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	machines := net.add(3)
	found(t, 1, machines...)
	for i := range 5 {
		want := fmt.Sprint(i)
		net.set(0, "a", []byte(want))
		for _, m := range machines {
			for got := ""; got != want; {
				changed := m.up().Changed(0)
				if m.up().view(0, func(v *pebble.Snapshot) { got = get(v, key(0, "a")) }); got != want {
					<-changed
				}
			}
		}
	}
}
