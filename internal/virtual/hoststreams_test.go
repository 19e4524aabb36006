package virtual

import (
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/memnet"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

func (r *relayRun) on(host int) []sim.Repo {
	return slices.DeleteFunc(slices.Clone(r.all), func(repo sim.Repo) bool { return repo.State().Host != host })
}

// subscribers counts each host's.
func (r *relayRun) subscribers() (counts []int) {
	for _, h := range r.world.Hosts() {
		counts = append(counts, h.Subscribers())
	}
	return counts
}

func (r *relayRun) subscriptions(host int) int {
	return len(slices.DeleteFunc(r.world.Hosts()[host].Requests(), func(req sim.Request) bool { return req.Endpoint != "subscribeRepos" }))
}

// requireLive has all repos commit for a while, and fails unless the mirror keeps within two seconds.
func (r *relayRun) requireLive(d time.Duration) {
	for range d / (2 * time.Second) {
		r.commitFor(time.Second, r.all)
		time.Sleep(time.Second)
		r.awaitTruth(r.ctx, 0, r.all, "commits")
	}
}

func (r *relayRun) isServed(repo sim.Repo) bool {
	var held struct{ Active bool }
	require.NoError(r.t, r.call(r.ctx, 0, "/v1/repos/"+repo.DID(), nil, &held))
	return held.Active
}

var threeHosts = sim.Config{Hosts: []sim.HostGroup{{Count: 3}}}

func oneOfTwoRelays(f sim.Fault) relayStory {
	return relayStory{"one of two relays meets " + f.Kind, 3, sim.Config{Hosts: streamless, Relay: sim.RelayConfig{WithSpare: true}}, func(r *relayRun) {
		f.For = 20 * second
		r.fault(f)
		r.requireLive(30 * time.Second)
		r.requireNoRepair(0)
	}}
}

// retiredWebKey loses the event that retires a key which no export tells of: with the relay, or in a gap of the host's own stream.
func retiredWebKey(failure, change, forgery string) relayStory {
	return relayStory{"a retired key signs after " + failure + " and " + change, 1, threeHosts, func(r *relayRun) {
		r.fault(sim.Fault{Kind: "create-web", Host: "1"})
		web := r.world.Repo(len(r.all))
		r.commitFor(10*time.Second, r.all)
		r.fault(sim.Fault{Kind: failure, Host: "1"})
		r.commitFor(15*time.Second, r.repos())
		r.awaitTruth(r.ctx, time.Second, r.repos(), failure)
		r.fault(sim.Fault{Kind: "host-bare-rows", Host: "all"})
		r.inject(sim.Fault{Kind: "account-503"}, web)
		if change == "rotate-key" {
			r.fault(sim.Fault{Kind: "stream-expire", Host: "1", For: 100 * milli})
		}
		r.inject(sim.Fault{Kind: change, Silent: true, For: minute}, web)
		r.commitFor(3*time.Second, r.all)
		r.inject(sim.Fault{Kind: forgery}, web)
		r.commitFor(6*time.Second, r.all)
		var held struct{ Rev string }
		require.NoError(r.t, r.call(r.ctx, 0, "/v1/repos/"+url.PathEscape(web.DID()), nil, &held))
		require.True(r.t, slices.ContainsFunc(web.History(0), func(e sim.Event) bool { return e.Rev.String() == held.Rev }), "BROKEN: the forgery is held")
	}}
}

var hostStreamStories = []relayStory{
	{"the relay drops a busy host, and carries it again", 3, threeHosts, func(r *relayRun) {
		r.fault(sim.Fault{Kind: "host-mute", Host: "1", For: 20 * second})
		r.commitFor(8*time.Second, r.all)
		r.requireLive(10 * time.Second)
		require.Equal(r.t, []int{0, 1, 0}, r.subscribers())
		r.commitFor(15*time.Second, r.all)
		require.Equal(r.t, []int{0, 0, 0}, r.subscribers())
		require.Zero(r.t, r.subscriptions(0))
		r.requireNoRepair(time.Second)
	}},
	{"hosts fall quiet, and the relay then drops one", 1, threeHosts, func(r *relayRun) {
		time.Sleep(time.Minute)
		require.Equal(r.t, []int{0, 0, 0}, r.subscribers())
		require.Equal(r.t, 1, r.subscriptions(1))
		r.fault(sim.Fault{Kind: "host-mute", Host: "1"})
		for round, patience := range []time.Duration{convergence, time.Second, convergence, time.Second} {
			if round == 2 {
				r.fault(sim.Fault{Kind: "stream-stall", Host: "1"})
			}
			r.inject(sim.Fault{Kind: "commits"}, r.on(1)[0])
			r.requireNoRepair(patience)
			time.Sleep(time.Minute)
		}
	}},
	{"the only relay is down", 3, threeHosts, func(r *relayRun) {
		r.commitFor(50*time.Second, r.on(0)[:1]) // The other hosts are found to be quiet.
		r.fault(sim.Fault{Kind: "relay-down", For: 30 * second})
		r.commitFor(12*time.Second, r.all)
		r.requireLive(24 * time.Second)
		r.commitFor(15*time.Second, r.all)
		require.Equal(r.t, []int{0, 0, 0}, r.subscribers())
		r.requireNoRepair(time.Second)
	}},
	{"hosts' streams begin ahead of a shard that is behind", 3, threeHosts, func(r *relayRun) {
		r.commitFor(30*time.Second, r.all) // The leads spread meanwhile.
		relay := netip.MustParseAddrPort(strings.TrimPrefix(r.world.RelayURL(), "http://"))
		isRelay := func(a netip.AddrPort) bool { return a == relay }
		mendOne := r.nodes.net.Begin(memnet.Trouble{From: worldMachine, To: 1, Server: isRelay, Rate: 4000})
		r.commitFor(6*time.Second, r.all)
		mendAll := r.nodes.net.Begin(memnet.Trouble{From: worldMachine, To: memnet.Anyone, Server: isRelay, Cut: true})
		r.commitFor(15*time.Second, r.all)
		require.Equal(r.t, []int{1, 1, 1}, r.subscribers())
		mendOne()
		mendAll()
		r.requireNoRepair(20 * time.Second)
	}},
	{"the only relay is silent", 1, threeHosts, func(r *relayRun) {
		r.commitFor(50*time.Second, r.on(0))
		r.fault(sim.Fault{Kind: "relay-silence"})
		r.commitFor(12*time.Second, r.on(0))
		r.requireLive(10 * time.Second)
		r.requireNoRepair(0)
	}},
	{"the mirror restarts while the relay is down", 1, threeHosts, func(r *relayRun) {
		for range 2 { // The second time, it has places in the hosts' streams.
			r.restart(func() {
				r.fault(sim.Fault{Kind: "relay-down"})
				r.commitFor(10*time.Second, r.all)
			}, r.world.RelayURL())
			r.commitFor(12*time.Second, r.all)
			r.requireLive(6 * time.Second)
		}
		r.requireNoRepair(0)
	}},
	{"a quiet host's stream outlasts its owner", 3, threeHosts, func(r *relayRun) {
		r.fault(sim.Fault{Kind: "host-mute", Host: "1"})
		r.commitFor(10*time.Second, r.all)
		for _, n := range r.nodes.nodes {
			require.NoError(r.t, n.Kill())
			r.inject(sim.Fault{Kind: "commits"}, r.on(1)[0])
			r.commitFor(5*time.Second, r.on(0))
			require.Equal(r.t, 1, r.subscribers()[1])
			require.NoError(r.t, n.Start())
			r.commitFor(5*time.Second, r.on(0))
			r.requireNoRepair(2 * time.Second)
		}
	}},
	{"a host's own stream breaks", 1, threeHosts, func(r *relayRun) {
		r.fault(sim.Fault{Kind: "host-mute", Host: "1"})
		r.commitFor(8*time.Second, r.all)
		r.fault(sim.Fault{Kind: "stream-disconnect", Host: "1"})
		r.commitFor(3*time.Second, r.all)
		r.requireNoRepair(time.Second)
		r.fault(sim.Fault{Kind: "directory-down", Name: "down"}) // A key that is in doubt now stays so.
		for _, kind := range []string{"stream-expire", "stream-renumber"} {
			r.fault(sim.Fault{Kind: kind, Host: "1", For: second})
			r.commitFor(time.Second, r.all)
			r.commitFor(9*time.Second, r.on(0))
			r.awaitTruth(r.ctx, time.Second, r.on(0), kind)
		}
		require.NoError(r.t, r.world.End("down"))
		r.awaitTruth(r.ctx, time.Minute, r.all, "the gaps")
	}},
	{"a relay bans a host", 1, threeHosts, func(r *relayRun) {
		r.commitFor(60*time.Second, r.all) // Its list of hosts is now read only once a minute.
		r.fault(sim.Fault{Kind: "host-banned", Host: "1"})
		r.commitFor(70*time.Second, r.all)
		r.fault(sim.Fault{Kind: "relay-down"})
		r.commitFor(12*time.Second, r.all)
		require.Equal(r.t, []int{1, 0, 1}, r.subscribers())
		require.Zero(r.t, r.subscriptions(1))
	}},
	{"a relay takes down a host's only busy account", 1, threeHosts, func(r *relayRun) {
		r.inject(sim.Fault{Kind: "relay-hold"}, r.on(1)[0])
		r.commitFor(50*time.Second, append(r.on(0), r.on(1)[0]))
		require.Equal(r.t, []int{0, 0, 0}, r.subscribers())
	}},
	{"hosts lie and flood while the relay is down", 1, threeHosts, func(r *relayRun) {
		held, victim := r.on(1)[0], r.on(0)[0]
		r.inject(sim.Fault{Kind: "relay-hold"}, held)
		r.inject(sim.Fault{Kind: "rotate-key"}, victim)
		r.commitFor(time.Second, r.all)
		r.fault(sim.Fault{Kind: "relay-down"})
		r.commitFor(12*time.Second, r.all)
		r.all = slices.DeleteFunc(r.all, func(repo sim.Repo) bool { return repo.Index == held.Index })
		r.fault(sim.Fault{Kind: "host-slow", Host: "0"}) // An account that a lie has hidden stays so for a while.
		r.fault(sim.Fault{Kind: "stream-flood", Host: "2", Count: 400, For: 20 * second})
		for range 10 {
			r.inject(sim.Fault{Kind: "stream-defy"}, held)
			r.inject(sim.Fault{Kind: "commits"}, held)
			r.inject(sim.Fault{Kind: "stream-slander"}, victim)
			r.commitFor(time.Second, r.on(0))
			time.Sleep(time.Second)
			r.awaitTruth(r.ctx, 0, r.on(0), "the lies")
			require.False(r.t, r.isServed(held), "BROKEN: a host has undone a relay's takedown")
		}
		var status struct{ Repos struct{ Known int } }
		require.NoError(r.t, r.call(r.ctx, 0, "/v1/status", nil, &status))
		require.Less(r.t, status.Repos.Known, 700, "of 8,000 invented accounts")
		require.Less(r.t, r.world.Stats().Lookups, int64(1500))
	}},
	{"accounts change while the relay is down", 1, threeHosts, func(r *relayRun) {
		r.fault(sim.Fault{Kind: "relay-down"})
		r.commitFor(12*time.Second, r.all)
		for i, kind := range []string{"deactivate", "retired-key", "migrate"} {
			r.inject(sim.Fault{Kind: kind}, r.all[i])
		}
		time.Sleep(time.Second)
		require.False(r.t, r.isServed(r.all[0]))
		r.inject(sim.Fault{Kind: "activate"}, r.all[0])
		r.fault(sim.Fault{Kind: "create"})
		r.commitFor(20*time.Second, r.repos())
		r.awaitTruth(r.ctx, time.Second, r.repos(), "the changes")
	}},
	{"one account's clock is fast", 1, threeHosts, func(r *relayRun) {
		r.inject(sim.Fault{Kind: "fast-clock"}, r.on(0)[0])
		r.commitFor(50*time.Second, r.on(0)[1:])
		r.fault(sim.Fault{Kind: "relay-silence"})
		r.commitFor(45*time.Second, r.on(0)[1:])
		require.Equal(r.t, []int{1, 1, 1}, r.subscribers())
		r.requireNoRepair(time.Second)
	}},
	{"the relay brings only one of a host's accounts", 1, threeHosts, func(r *relayRun) {
		for _, repo := range r.on(1)[1:] {
			r.inject(sim.Fault{Kind: "repo-mute", For: 2 * minute}, repo)
		}
		for range 12 {
			r.commitFor(time.Second, r.on(1))
			r.commitFor(9*time.Second, r.on(1)[:1])
		}
		require.Equal(r.t, []int{0, 1, 0}, r.subscribers())
		r.awaitTruth(r.ctx, 0, r.all, "the commits")
		r.commitFor(130*time.Second, r.on(1)[:1])
		require.Equal(r.t, []int{0, 0, 0}, r.subscribers())
	}},
	{"a web page stands in for a host's stream", 1, sim.Config{Hosts: []sim.HostGroup{{Limits: sim.Limits{Limit: 3000}}}}, func(r *relayRun) {
		r.fault(sim.Fault{Kind: "host-parked"})
		r.fault(sim.Fault{Kind: "relay-down"})
		time.Sleep(10 * time.Second)
		require.NotZero(r.t, r.subscriptions(0))
		var status struct{ Hosts hosts.Summary }
		require.NoError(r.t, r.call(r.ctx, 0, "/v1/status", nil, &status))
		require.True(r.t, status.Hosts.Hosts[0].SharedLimit, "BROKEN: the host's one limit is spent twice")
	}},
	retiredWebKey("relay-down", "migrate", "stream-former"),
	retiredWebKey("relay-silence", "migrate", "stream-former"),
	retiredWebKey("host-mute", "migrate", "stream-former"),
	retiredWebKey("host-mute", "rotate-key", "forge-retired"),
	oneOfTwoRelays(sim.Fault{Kind: "relay-down"}),
	oneOfTwoRelays(sim.Fault{Kind: "relay-silence"}),
	oneOfTwoRelays(sim.Fault{Kind: "relay-late", Delay: 12 * second}),
}

func TestTheMirrorStaysLiveWhenRelaysFail(t *testing.T) {
	playRelayStories(t, "TestHostStreamChild", hostStreamStories)
}

func TestHostStreamChild(t *testing.T) { playRelayStory(t, hostStreamStories) }

// In virtual time the scenario's limits of speed can be judged too.
func TestRelayScenarioSeeds(t *testing.T) { playSeeds(t, "TestRelayScenarioChild", 1) }

func TestRelayScenarioChild(t *testing.T) {
	playPlan(t, func(seed uint64) Plan {
		s, err := scenario.Builtin("small/relay")
		require.NoError(t, err)
		s.Seed = seed
		return Plan{Scenario: *s, Machines: Machines{Delay: 2 * milli, SyncTime: milli}}
	})
}
