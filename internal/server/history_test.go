package server

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/store/layers"
)

type results = map[string]rpc.Result[engine.Stats]

func reading(started, commits int64, connected bool) rpc.Result[engine.Stats] {
	return rpc.Result[engine.Stats]{Resp: engine.Stats{
		Started: time.Unix(started, 0), Commits: commits, Lag: []int64{0, commits}, Streams: []firehose.Status{{Connected: connected}},
	}}
}

func TestHistoryRidesOutRestartsAndSilence(t *testing.T) {
	var h history
	for i, b := range []rpc.Result[engine.Stats]{
		reading(0, 1000, true), reading(0, 1010, true), {Err: errors.New("silent")}, reading(0, 5000, true), reading(9, 3, true), reading(9, 13, true),
	} {
		h.record(time.Unix(int64(i+1), 0), results{"a": reading(0, int64(100*i), true), "b": b})
	}
	var rates []float64
	for _, p := range h.points() {
		rates = append(rates, p.CommitsPerS)
	}
	require.Equal(t, []float64{110, 100, 100, 100, 110}, rates)
	now, _ := h.recent()
	require.InDelta(t, 104, now.CommitsPerS, 1e-9)
	require.InDelta(t, (engine.LagBounds[0]+engine.LagBounds[1]).Seconds()/2, now.LagP50, 1e-9)

	for i := range 2 * historyPoints {
		h.record(time.Unix(int64(i+10), 0), nil)
	}
	require.Len(t, h.points(), historyPoints)
}

func TestStreamDownWaitsOutAReconnection(t *testing.T) {
	var h history
	raised := func(at int64, connected bool) []Alert {
		h.record(time.Unix(at, 0), results{"a": reading(0, 0, connected)})
		s := &Status{}
		s.Now, s.Nodes = h.recent()
		return alerts(s)
	}
	require.Empty(t, raised(1, false))
	require.Empty(t, raised(streamDownAfter, false))
	require.Equal(t, "StreamDown", raised(streamDownAfter+2, false)[0].Name)
	require.Empty(t, raised(streamDownAfter+3, true))
}

func TestConnectionsThatBringNothingAreNoStream(t *testing.T) {
	var h history
	for at := range int64(2 * streamDownAfter) {
		r := reading(0, 0, at%2 == 1)
		r.Resp.Streams[0].Fruitless = int(at / 2)
		h.record(time.Unix(at+1, 0), results{"a": r})
	}
	s := &Status{}
	s.Now, s.Nodes = h.recent()
	require.Len(t, alerts(s), 1)
	require.Equal(t, "StreamDown", alerts(s)[0].Name)
}

func TestALoadsFirstSecondsGiveNoPace(t *testing.T) {
	var h history
	for at := range int64(30) {
		r := reading(0, 0, true)
		r.Resp.Loads = 10 * at
		h.record(time.Unix(at+1, 0), results{"a": r})
		require.Equal(t, at >= 20, h.loadPace() > 0)
	}
}

func TestUnreachableHostsAreAnAlertOnceTheyHoldTheLoadUp(t *testing.T) {
	raised := func(stranded int64) []Alert {
		return alerts(&Status{
			Repos: &query.Progress{Counts: query.Counts{Known: 1000, Pending: 500}},
			Hosts: &Hosts{Summary: hosts.Summary{Total: 3, Unreachable: 2, Stranded: stranded}},
		})
	}
	require.Empty(t, raised(10))
	require.Len(t, raised(500), 1)
}

func TestOneRelayOfSeveralIsMissed(t *testing.T) {
	var h history
	raised := func(at int64, connected bool) []Alert {
		r := reading(0, 0, true)
		r.Resp.Streams = append(r.Resp.Streams, firehose.Status{URL: "second", Connected: connected})
		h.record(time.Unix(at, 0), results{"a": r})
		s := &Status{}
		s.Now, s.Nodes = h.recent()
		return alerts(s)
	}
	require.Empty(t, raised(1, true))
	require.Empty(t, raised(streamDownAfter, false))
	require.Equal(t, "RelayDown", raised(streamDownAfter+2, false)[0].Name)
	require.Empty(t, raised(streamDownAfter+3, true))
}

func TestFailingReposAreAnAlertOnlyWhenMostFail(t *testing.T) {
	raised := func(failing int64) []Alert {
		return alerts(&Status{Repos: &query.Progress{Counts: query.Counts{Known: 10, Failing: failing}}})
	}
	require.Empty(t, raised(5))
	require.Equal(t, "NotLoading", raised(6)[0].Name)
}

func TestEveryAlertIsInTheManual(t *testing.T) {
	manual, err := os.ReadFile("../../docs/reference/alerts.md")
	require.NoError(t, err)
	for _, rule := range rules {
		require.Contains(t, string(manual), "| `"+rule.name+"` | "+string(rule.severity)+" |")
	}
}

func TestLagIsNotGivenWhereItWouldMislead(t *testing.T) {
	var h history
	why := func(at int64, r rpc.Result[engine.Stats]) string {
		h.record(time.Unix(at, 0), results{"a": r})
		s := &Status{}
		s.Now, s.Nodes = h.recent()
		return whyLagIsUnknown(s)
	}
	require.Equal(t, "no commits", why(1, reading(0, 0, true)))
	require.Empty(t, why(2, reading(0, 5, true)))
	require.Equal(t, "no relay", why(3, reading(0, 5, false)))
	direct := reading(0, 9, false)
	direct.Resp.HostStreams = 2
	require.Empty(t, why(4, direct), "the hosts' own streams bring commits")
	stuck := reading(0, 9, true)
	stuck.Resp.OldestSeconds = 20
	require.Equal(t, "stalled", why(30, stuck))
}

func TestNodesThatMirrorDifferentThingsRaiseAnAlert(t *testing.T) {
	raised := func(scope string) []Alert {
		return alerts(&Status{Nodes: map[string]NodeStats{"a": {Stats: engine.Stats{Scope: "chosen repos"}}, "b": {Stats: engine.Stats{Scope: scope}}}})
	}
	require.Empty(t, raised("chosen repos"))
	require.Equal(t, "NodesDisagree", raised("the whole network")[0].Name)
}

func TestARelayWhoseTakedownsAreUnknownIsAnAlert(t *testing.T) {
	var node NodeStats
	node.UnheardRelays = []string{"relay.test"}
	require.Equal(t, "TakedownsUnknown", alerts(&Status{Nodes: map[string]NodeStats{"a": node}})[0].Name)
}

func TestAWipeThatIsStuckIsAnAlert(t *testing.T) {
	s := &Status{Nodes: map[string]NodeStats{"a": {Stats: engine.Stats{ErasingStuck: "no room"}}}}
	require.Equal(t, []Alert{{"ErasingStuck", Warning, "node a cannot take deleted data off its disk: no room"}}, alerts(s))
	s.Nodes["a"] = NodeStats{Stats: engine.Stats{WaitsForDisk: "x needs more"}}
	require.Equal(t, []Alert{{"RepoLacksRoom", Warning, "node a cannot fetch a repo for lack of disk space: x needs more"}}, alerts(s))
	s.Nodes["a"] = NodeStats{Stats: engine.Stats{Layers: layers.Status{IndexStuck: "no room"}}}
	require.Equal(t, []Alert{{"IndexStuck", Warning, "the index of node a has stopped growing, so apps' reads get slower: no room"}}, alerts(s))
}
