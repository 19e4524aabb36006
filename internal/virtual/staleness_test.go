package virtual

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/query"
	api "github.com/larkfeed/atmirror/internal/server"
	"github.com/larkfeed/atmirror/internal/staleness"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

func TestDeadHostSeeds(t *testing.T)     { playSeeds(t, "TestDeadHostChild", 1) }
func TestFailingRelaySeeds(t *testing.T) { playUnlessShort(t, "TestFailingRelayChild") }
func TestOldGapSeeds(t *testing.T)       { playSeeds(t, "TestOldGapChild", 1) }
func TestNamedDropSeeds(t *testing.T)    { playSeeds(t, "TestNamedDropChild", 1) }
func TestUnstreamedSeeds(t *testing.T)   { playSeeds(t, "TestUnstreamedChild", 1) }
func TestOverdueSeeds(t *testing.T)      { playUnlessShort(t, "TestOverdueChild") }

func playUnlessShort(t *testing.T, test string) {
	if testing.Short() {
		t.Skip("its minutes of traffic are slow under the race detector")
	}
	playSeeds(t, test, 1)
}

// watched is a mirror of 80 repos on four hosts, as its operator sees it.
type watched struct {
	*trio
	ctx         context.Context
	stopTraffic func()
}

// startWatched has ten commits a second. Only with ownStream has the last host a stream of its own.
func startWatched(ctx context.Context, t *testing.T, nodes int, ownStream bool, before ...func(*trio)) watched {
	d := dice{rand.New(rand.NewPCG(*from, 7))}
	p := Plan{Machines: d.machines(), Scenario: scenario.Scenario{Seed: *from, Cluster: scenario.Cluster{App: "larkfeed", Nodes: nodes, Shards: 3}}}
	r := startTrio(ctx, t, p, sim.Config{
		Seed: *from, Hosts: []sim.HostGroup{{Count: 3, NoStream: true}, {NoStream: !ownStream}}, Repos: sim.ReposConfig{Count: 80, MedianRecords: 2, MaxRecords: 5},
		Traffic: []sim.Phase{{Rate: 10, For: sim.Duration(time.Hour)}},
	}, before...)
	playing, stop := context.WithCancel(ctx)
	go r.world.Play(playing) //nolint:errcheck // It ends with the test.
	return watched{r, ctx, stop}
}

func (w watched) status() (s api.Status) {
	require.NoError(w.t, w.call(w.ctx, 0, "/v1/status", nil, &s))
	return s
}

func (w watched) freshness() (f atmirror.Freshness) {
	require.NoError(w.t, w.call(w.ctx, 0, "/larkfeed/freshness", nil, &f))
	return f
}

// alert returns an alert's message, or "".
func (w watched) alert(name string) string {
	alerts := w.status().Alerts
	if i := slices.IndexFunc(alerts, func(a api.Alert) bool { return a.Name == name }); i >= 0 {
		return alerts[i].Message
	}
	return ""
}

func (w watched) awaitAlert(name string, patience time.Duration) string {
	w.t.Helper()
	began := time.Now()
	for ; w.alert(name) == ""; time.Sleep(time.Second) {
		require.Less(w.t, time.Since(began), patience, "no %s in %+v", name, w.status().Alerts)
	}
	w.t.Log(name, "after", time.Since(began), w.alert(name))
	return w.alert(name)
}

// awaitHealth allows only the alerts that are named.
func (w watched) awaitHealth(but ...string) {
	w.t.Helper()
	matters := func(a api.Alert) bool { return a.Name != "ClockWrong" && !slices.Contains(but, a.Name) } // Some seeds' clocks are wrong.
	for began := time.Now(); ; time.Sleep(2 * time.Second) {
		var s api.Status
		if w.call(w.ctx, 0, "/v1/status", nil, &s) == nil && !slices.ContainsFunc(s.Alerts, matters) && s.Repos.Synchronized == 80 && s.Staleness.Behind == 0 && w.freshness().Live {
			return
		}
		require.Less(w.t, time.Since(began), convergence, "%+v, %+v", s.Alerts, s.Staleness)
	}
}

func (w watched) fault(f sim.Fault) { require.NoError(w.t, w.world.Inject(f)) }

// TestDeadHostChild has a host that never lists its repos, so that the mirror knows them only from the relay.
func TestDeadHostChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		w := startWatched(ctx, t, 1, false, func(r *trio) { require.NoError(t, r.world.Inject(sim.Fault{Kind: "host-down", Host: "0"})) })
		stranded := slices.DeleteFunc(w.repos(), func(r sim.Repo) bool { return r.State().Host != 0 })
		time.Sleep(30 * time.Second)
		require.Contains(t, w.alert("HostsUnreachable"), "1 of 4 hosts")
		s, f := w.status(), w.freshness()
		require.Equal(t, &api.Load{DecidedBy: "unreachable", Why: "the repos that are left are on unreachable hosts"}, s.Load)
		require.Equal(t, slices.Repeat([]int64{int64(len(stranded))}, 2), []int64{f.Unloaded, f.Unreachable})
		for _, repo := range stranded {
			var info query.RepoInfo
			require.NoError(t, w.call(ctx, 0, "/v1/repos/"+repo.DID(), nil, &info))
			require.Contains(t, info.Why, "its host is unreachable")
			require.NotContains(t, info.Next, "queue")
		}
	})
}

// TestFailingRelayChild has the relay late for five minutes, and then silent. A consumer stays away meanwhile.
func TestFailingRelayChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		w := startWatched(ctx, t, 1, false)
		w.awaitHealth()
		w.fault(sim.Fault{Kind: "relay-late", Delay: 20 * second, For: 330 * second})
		new(counter).read(ctx, w.trio, 0)
		w.awaitAlert("StreamLate", 30*time.Second)
		for range 28 {
			time.Sleep(10 * time.Second)
			require.NotEmpty(t, w.alert("StreamLate"))
			require.Equal(t, "stream late", w.status().LagUnknown)
			require.False(t, w.freshness().Live)
		}
		require.Equal(t, "away", w.status().Consumers[0].State)
		w.awaitHealth("ConsumerBehind")

		w.fault(sim.Fault{Kind: "relay-silence", For: 40 * second})
		require.Contains(t, w.awaitAlert("RelaySilent", 30*time.Second), "flow of events stopped")
		require.False(t, w.freshness().Live)
		w.awaitHealth("ConsumerBehind")
		w.awaitAlert("ConsumerBehind", time.Minute)
	})
}

// TestOverdueChild loses commits of a host that is down, and then has the directory down.
func TestOverdueChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		w := startWatched(ctx, t, 3, false)
		w.awaitHealth()
		host := w.world.Hosts()[0].URL
		w.fault(sim.Fault{Kind: "host-down", Host: "0", For: 130 * second})
		gapped := slices.DeleteFunc(w.repos(), func(r sim.Repo) bool { return r.State().Host != 0 })
		for _, repo := range gapped {
			w.inject(sim.Fault{Kind: "drop"}, repo)
			w.inject(sim.Fault{Kind: "commits", Count: 2}, repo)
		}
		time.Sleep(20 * time.Second)
		s := w.status()
		require.Greater(t, s.Now.LagP99, 5.0, "lag counts the commits that wait")
		require.Equal(t, []int64{int64(len(gapped)), 0}, []int64{s.Staleness.Behind, s.Staleness.Overdue})
		time.Sleep(40 * time.Second)
		require.Contains(t, w.awaitAlert("ReposBehind", 10*time.Second), host+", which is unreachable")

		active := w.status().Staleness.Active
		for _, n := range w.nodes.nodes {
			require.NoError(t, n.Kill())
		}
		for _, n := range w.nodes.nodes {
			require.NoError(t, n.Start())
		}
		time.Sleep(25 * time.Second)
		require.NotEmpty(t, w.alert("ReposBehind"), "new leaders know how long the repos have waited")
		f := w.freshness()
		require.Equal(t, []any{int64(len(gapped)), false}, []any{f.Overdue, f.Live})
		require.InDelta(t, 90, f.BehindSeconds, 10)
		require.GreaterOrEqual(t, w.status().Staleness.Active, active-2)
		w.awaitHealth()

		w.fault(sim.Fault{Kind: "directory-down", For: 100 * second})
		for _, repo := range gapped {
			w.inject(sim.Fault{Kind: "rotate-key"}, repo)
			w.inject(sim.Fault{Kind: "commits"}, repo)
		}
		require.Contains(t, w.awaitAlert("ReposBehind", 70*time.Second), staleness.Explanations[staleness.Key])
	})
}

// TestOldGapChild has the relay drop a host that cannot be listed either, so that only its later commits show the loss.
func TestOldGapChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		w := startWatched(ctx, t, 1, false)
		w.awaitHealth()
		w.fault(sim.Fault{Kind: "host-down", Host: "0"})
		w.fault(sim.Fault{Kind: "host-mute", Host: "0", For: 20 * second})
		time.Sleep(15 * time.Second)
		w.stopTraffic()
		time.Sleep(time.Minute)
		for _, repo := range w.repos() {
			w.inject(sim.Fault{Kind: "commits"}, repo)
		}
		time.Sleep(8 * time.Second)
		w.awaitAlert("ReposBehind", 30*time.Second)
	})
}

// TestNamedDropChild has the relay drop a host that has a stream of its own.
func TestNamedDropChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		w := startWatched(ctx, t, 1, true)
		w.awaitHealth()
		time.Sleep(30 * time.Second)
		w.fault(sim.Fault{Kind: "host-mute", Host: "3", For: 100 * second})
		time.Sleep(60 * time.Second)
		host := w.world.Hosts()[3].URL
		require.Contains(t, w.awaitAlert("HostsDropped", 30*time.Second), host+", whose own stream is read")
		require.Equal(t, []string{host}, w.freshness().DroppedHosts)
		w.awaitHealth()
	})
}

// TestUnstreamedChild loses the last commit of all of a host's repos but one, which keeps the host from looking dropped.
func TestUnstreamedChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		w := startWatched(ctx, t, 1, false)
		w.awaitHealth()
		w.stopTraffic()
		time.Sleep(time.Second)
		repos := slices.DeleteFunc(w.repos(), func(r sim.Repo) bool { return r.State().Host != 0 })
		w.inject(sim.Fault{Kind: "commits", Count: 1200, For: 600 * second}, repos[0])
		for _, repo := range repos[1:] {
			w.inject(sim.Fault{Kind: "lose-last"}, repo)
		}
		require.Contains(t, w.awaitAlert("CommitsMissed", 90*time.Second), w.world.Hosts()[0].URL)
		require.False(t, w.freshness().Live)
		w.awaitHealth()
	})
}

func TestMostHostsUnheardSeeds(t *testing.T) { playUnlessShort(t, "TestMostHostsUnheardChild") }

// TestMostHostsUnheardChild is record-10: the relay and three hosts of four are down, and the last one's own stream works.
func TestMostHostsUnheardChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		w := startWatched(ctx, t, 1, true)
		w.awaitHealth()
		time.Sleep(30 * time.Second)
		for _, host := range []string{"0", "1", "2"} {
			w.fault(sim.Fault{Kind: "host-down", Host: host})
		}
		w.fault(sim.Fault{Kind: "relay-down"})
		time.Sleep(70 * time.Second)
		live := false
		for range 10 {
			time.Sleep(time.Second)
			live = live || w.freshness().Live
		}
		testenv.ExpectFailure(t, func(t assert.TestingT) { assert.False(t, live) })
	})
}
