package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// admit lets tickets ask until none more begins, and counts those that proceed by source.
func admit(a *admission, urgent func(*snapshotPlace) bool) map[uint64]int {
	var from map[uint64]int
	for range len(a.tickets) + 1 {
		from = map[uint64]int{}
		for _, t := range a.tickets {
			if t.proceeds(urgent(t)) {
				from[t.source]++
			}
		}
	}
	return from
}

func TestSnapshotsDoNotGatherAtTheSlowestSource(t *testing.T) {
	const slow, fast = 1, 2
	var a admission
	for i := range 40 {
		a.enter(uint64(slow + i/20))
	}
	never := func(*snapshotPlace) bool { return false }
	for range 4 {
		require.Equal(t, map[uint64]int{slow: maxFetches / 2, fast: maxFetches / 2}, admit(&a, never))
		for i := len(a.tickets) - 1; i >= 0; i-- {
			if done := a.tickets[i]; done.source == fast && done.running {
				done.leave()
			}
		}
	}
	for a.tickets[len(a.tickets)-1].source == fast {
		a.tickets[len(a.tickets)-1].leave()
	}
	require.Equal(t, map[uint64]int{slow: maxFetches}, admit(&a, never), "a lone source gets every place")
}

func TestAnUrgentSnapshotGoesAlone(t *testing.T) {
	var a admission
	for range 20 {
		a.enter(1)
	}
	last := a.enter(1)
	require.Equal(t, map[uint64]int{1: maxFetches}, admit(&a, func(*snapshotPlace) bool { return false }))
	require.False(t, last.running)
	require.Equal(t, map[uint64]int{1: 1}, admit(&a, func(t *snapshotPlace) bool { return t == last }))
	require.True(t, last.running)
	last.leave()
	require.Equal(t, map[uint64]int{1: maxFetches}, admit(&a, func(*snapshotPlace) bool { return false }))
}

func TestAVoterIsIndispensableOnceAnotherIsGone(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	machines := net.add(4)
	found(t, 1, machines[:3]...)
	voters := members{Voters: []uint64{machines[0].up().ID(), machines[1].up().ID(), machines[2].up().ID()}}
	net.eventually("the others are a quorum", func() bool { return !machines[0].up().indispensable(voters) })
	machines[2].stop()
	net.eventually("it is needed", func() bool { return machines[0].up().indispensable(voters) })
	require.False(t, machines[3].up().indispensable(voters), "it does not vote")
}
