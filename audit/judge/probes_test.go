package judge

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/audit/record"
	"github.com/larkfeed/atmirror/sim"
)

func claiming(claim record.Claim, seconds float64) *record.Record {
	r := full()
	r.Probes = append(r.Probes, record.Probe{Call: call(seconds), Claim: claim})
	return r
}

func TestProbesMustNoticeANodeThatIsAway(t *testing.T) {
	away := func(node string) []Mark {
		return []Mark{{At: at(10), Note: Away, Name: node}, {At: at(12), Note: Back, Name: "c"}, {At: at(30), Note: Back, Name: node}}
	}
	require.Empty(t, broken(claiming(record.Ready, 16.9), away("a")...))
	require.Equal(t, []Rule{FalseReady}, broken(claiming(record.Ready, 17.1), away("a")...))
	require.Empty(t, broken(claiming(record.Ready, 29.95), away("a")...), "it was back before the reply")
	require.Empty(t, broken(claiming(record.Ready, 20), away("b")...), "another node is away")

	require.Empty(t, broken(claiming(record.Spare, 13.9), away("b")...))
	require.Equal(t, []Rule{FalseSpare}, broken(claiming(record.Spare, 14.1), away("b")...))
	require.Empty(t, broken(claiming(record.Spare, 31), away("b")...))
	require.Equal(t, []Rule{FalseSpare}, broken(claiming(record.Spare, 31), away("b")[0]), "it never returns")
}

func TestANoteExcusesNoLag(t *testing.T) {
	r := full()
	r.Feeds[0].Changes[5].At = at(39)
	require.Equal(t, []Rule{Late}, broken(r, Mark{At: at(29), Note: Away, Name: "b"}, Mark{At: at(29), Note: Whole}))
}

func TestAWholeClusterMustServeWithoutAnOperator(t *testing.T) {
	stuck := func(ready, counted float64, later ...Mark) bool {
		r := claiming(record.Ready, ready)
		r.Quiet = at(120)
		r.CountReads = append(r.CountReads, record.CountRead{Call: call(counted), Counts: record.Counts{7}})
		return slices.Contains(broken(r, append([]Mark{{At: at(35), Note: Whole}}, later...)...), Stuck)
	}
	require.False(t, stuck(94, 94))
	require.True(t, stuck(96, 94), "not ready")
	require.True(t, stuck(94, 96), "a shard is stopped")
	require.False(t, stuck(96, 96, Mark{At: at(90)}), "the next fault came first")
	require.True(t, stuck(96, 96, Mark{At: at(100)}))
}

func TestLiveNeedsEventsAndFewReposBehind(t *testing.T) {
	require.Empty(t, broken(claiming(record.Live, 59.9)))
	require.Equal(t, []Rule{FalseLive}, broken(claiming(record.Live, 60.1)))

	// Repo 0's commit of 30 s is first seen at 110 s.
	behind := func(seconds float64, damaged bool) bool {
		r := claiming(record.Live, seconds)
		r.Quiet, r.Feeds[0].Changes[5].At, r.Reads[listingRead].Call = at(120), at(110), call(121)
		r.Repos[0].Revs[3].Damaged = damaged
		return slices.Contains(broken(r), FalseLive)
	}
	require.False(t, behind(94.9, false))
	require.True(t, behind(95.1, false))
	require.False(t, behind(95.1, true), "the mirror may not know of it")
	require.False(t, behind(106, false), "the mirror may have had it")
}

func TestTheOperatorsLimitHoldsInAnyWindow(t *testing.T) {
	asked := func(endpoint string, seconds float64) *record.Record {
		r := full()
		requests := []sim.Request{fetch(-1, 4), fetch(-1, seconds), fetch(-1, 6)}
		requests[1].Endpoint = endpoint
		r.Servers = append(r.Servers, record.Server{OperatorLimit: 2, Requests: requests})
		return r
	}
	require.Empty(t, broken(asked("listRepos", 8.8)))
	require.Equal(t, []Rule{OverLimit}, broken(asked("listRepos", 8.7)))
	require.Empty(t, broken(asked("subscribeRepos", 7)))
}
