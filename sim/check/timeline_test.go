package check

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
)

func at(second int) time.Time { return time.Unix(int64(1e9+second), 0) }

// commit is sent in the second that is its revision.
func commit(rev int, damage string) sim.Event {
	return sim.Event{Kind: sim.EventCommit, Rev: sim.Rev(rev), At: at(rev), Damage: damage}
}

func excuses(all []fate) (list []excuse) {
	for _, f := range all {
		list = append(list, f.excuse)
	}
	return list
}

func TestOnlyTheSimulatorExcuses(t *testing.T) {
	history := []sim.Event{
		commit(2, ""), commit(10, ""), commit(20, "drop"), commit(22, ""), commit(30, ""),
		commit(40, ""), {Kind: sim.EventIdentity, Rev: 40, At: at(41)}, commit(50, ""), commit(60, ""), commit(70, ""),
	}
	h := held{arrivals: []arrival{
		arrived(KindSnapshot, 0, 2, at(5)), arrived(KindCommit, 2, 10, at(19)), arrived(KindSnapshot, 10, 22, at(25)), arrived(KindCommit, 22, 30, at(31)),
		arrived(KindSnapshot, 30, 40, at(43)), arrived(KindCommit, 40, 50, at(51)), arrived(KindCommit, 50, 60, at(61)),
	}}
	all := fates(history, h, nil, nil, at(100))
	require.Equal(t, []excuse{notLoaded, timed, damaged, waiting, timed, damaged, damaged, timed, timed}, excuses(all))
	require.Equal(t, at(19), all[1].seen, "slowness is no excuse")
	require.Equal(t, at(22), all[2].exposed)
	require.Equal(t, at(100), all[8].seen, "a commit that never came is late to the end")
	_, _, found := needlessSnapshot(all, h)
	require.False(t, found)
}

func TestSittingOnADownloadIsNoExcuse(t *testing.T) {
	h := held{arrivals: []arrival{arrived(KindSnapshot, 0, 1, at(60))}}
	exports := []sim.Request{{At: at(1), Took: time.Second, Rev: 1, Whole: true}}
	require.Equal(t, []excuse{notLoaded, timed}, excuses(fates([]sim.Event{commit(5, ""), commit(30, "")}, h, exports, nil, at(100))))
}

func TestWorstWindowSlides(t *testing.T) {
	_, repo := mustNetwork(t)
	s := series{}
	for second := range 30 {
		for i := range 100 {
			lag := time.Millisecond
			if (second == 9 || second == 10) && i < 6 { // 1.2% of a window that holds both, 0.6% of one that does not.
				lag = 2 * time.Second
			}
			s.add(second, repo, fate{sent: at(second), seen: at(second).Add(lag)})
		}
	}
	fig := Figures{}
	worst := summarise(s.windows(false), fig, "p99", "max")
	require.Equal(t, Figures{"p99": 2, "max": 2}, fig)
	require.Equal(t, []int{1, 11, 1000}, []int{worst[0].From, worst[0].To, worst[0].Commits})
	require.InDelta(t, 0.001, worst[1].P99, 1e-9)
}

func TestAllowanceFollowsChanges(t *testing.T) {
	limit := func(n int) sim.Limits { return sim.Limits{Limit: n, Window: sim.Duration(time.Second)} }
	changes := []sim.LimitChange{{At: at(0), Limits: limit(10)}, {At: at(15), Limits: limit(2)}, {At: at(99), Limits: limit(1000)}}
	require.InDelta(t, 5*10+5*2, allowance(changes, Span{at(10), at(20)}), 1e-9)
}

func TestHalfOfAHugeChangeIsOutOfBounds(t *testing.T) {
	steps := []step{{rev: 1, share: tally{1000}}, {rev: 2, at: at(20), share: tally{1001}}, {rev: 3, at: at(90), share: tally{5000}}}
	allowed := func(h held, n int64) bool {
		var b bounds
		b.include([]tally{{10}, {12}})
		b.include(possible(steps, h, Span{at(30), at(31)}, nil))
		b.include([]tally{{5}})
		return b.allows(0, n)
	}
	for n, want := range map[int64]bool{14: false, 15: true, 17: true, 515: false, 1015: true, 1018: true, 1019: false, 5015: false} {
		require.Equal(t, want, allowed(held{}, n), n)
	}
	loaded := held{arrivals: []arrival{arrived(KindSnapshot, 0, 2, at(25))}}
	require.False(t, allowed(loaded, 15), "the feed had shown the repo")
	require.False(t, allowed(loaded, 1015), "the feed had shown its second revision")
	require.True(t, allowed(loaded, 1016))
}
