package virtual

import (
	"context"
	"math/rand/v2"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

var unlistedChanges = []string{"deactivate", "migrate"}

// See journal/bugs/listing-calls-every-account-active.md.
func TestASilentChangeIsFoundOnAHostThatListsEveryAccountAsActive(t *testing.T) {
	t.Parallel()
	for i, kind := range unlistedChanges {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			sample(t, i)
			out, err := play(t.Context(), os.Args[0], "TestAlwaysActiveChild", uint64(i), t.TempDir())
			require.NoError(t, err, "%s", out[:min(len(out), 2<<10)])
		})
	}
}

func TestAlwaysActiveChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		d := dice{rand.New(rand.NewPCG(1, 4))}
		p := Plan{Machines: d.machines(), Scenario: scenario.Scenario{Seed: 1, Cluster: scenario.Cluster{App: "atmirror", Nodes: 1, Shards: 1}}}
		var chosen []sim.Repo // Those of one host, so that the other is never listed.
		r := startTrio(ctx, t, p, sim.Config{
			Seed: 1, Hosts: []sim.HostGroup{{Count: 2}}, Repos: sim.ReposConfig{Count: 40, MedianRecords: 2, MaxRecords: 5},
			Faults: []sim.Fault{{Kind: "host-lists-active", Host: "0", Early: true}},
		}, func(r *trio) {
			for _, repo := range r.repos() {
				if repo.State().Host == 0 {
					chosen, r.nodes.chosen = append(chosen, repo), append(r.nodes.chosen, repo.DID())
				}
			}
		})
		r.awaitTruth(ctx, convergence, chosen, "the start")
		time.Sleep(20 * time.Second)
		require.NoError(t, r.world.Inject(sim.Fault{Kind: "directory-lag-export", For: sim.Duration(time.Hour), Delay: sim.Duration(time.Hour)})) // It would tell of a move.
		r.inject(sim.Fault{Kind: unlistedChanges[*from], Silent: true}, chosen[0])
		time.Sleep(time.Minute) // An account that has moved has written at its new host.
		r.awaitTruth(ctx, convergence, chosen, "a change that nothing announced")
	})
}

// askedHosts list every account as active, and have little room for questions.
var askedHosts = []struct {
	name          string
	repos, shards int
	limits        sim.Limits
	lacks         string // a fault
}{
	{name: "no status methods", repos: 450, shards: 1, limits: sim.Limits{Limit: 10}, lacks: "host-no-status"},
	{name: "an unstated limit", repos: 36, shards: 1, limits: sim.Limits{Limit: 20, NoHeaders: true}},
	{name: "an unstated limit, and many shards", repos: 36, shards: 32, limits: sim.Limits{Limit: 20, NoHeaders: true}},
}

func TestAHostIsAskedAboutEachAccountInTimeAndRefusesNoQuestion(t *testing.T) {
	t.Parallel()
	for i, c := range askedHosts {
		t.Run(c.name, func(t *testing.T) {
			if testing.Short() && c.shards > 1 {
				t.Skip("idle shards make it slow")
			}
			t.Parallel()
			sample(t, i)
			out, err := play(t.Context(), os.Args[0], "TestAskedHostChild", uint64(i), t.TempDir())
			require.NoError(t, err, "%s", out[:min(len(out), 2<<10)])
		})
	}
}

func TestAskedHostChild(t *testing.T) {
	inBubble(t, func(_ context.Context, t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context()) // It may outlast the usual limit.
		defer cancel()
		d, c := dice{rand.New(rand.NewPCG(1, 4))}, askedHosts[*from]
		p := Plan{Machines: d.machines(), Scenario: scenario.Scenario{Seed: 1, Cluster: scenario.Cluster{App: "atmirror", Nodes: 1, Shards: c.shards}}}
		c.limits.Window = sim.Duration(10 * time.Second)
		faults := []sim.Fault{{Kind: "host-lists-active", Host: "0", Early: true}}
		if c.lacks != "" {
			faults = append(faults, sim.Fault{Kind: c.lacks, Host: "0", Early: true})
		}
		r := startTrio(ctx, t, p, sim.Config{
			Seed: 1, Hosts: []sim.HostGroup{{Limits: c.limits, Latency: sim.Duration(50 * time.Millisecond)}},
			Repos: sim.ReposConfig{Count: c.repos, MedianRecords: 1, MaxRecords: 2}, Faults: faults,
		})
		r.awaitTruth(ctx, 30*time.Minute, r.repos(), "the start") // The load shares a small allowance with the first questions.
		time.Sleep(time.Minute)
		loaded := time.Now()
		time.Sleep(5 * time.Minute)
		for i := 0; i < c.repos; i += 15 {
			r.inject(sim.Fault{Kind: "deactivate", Silent: true}, r.world.Repo(i))
		}
		r.awaitTruth(ctx, convergence, r.repos(), "a change that nothing announced")
		for _, asked := range r.world.Hosts()[0].Requests() {
			require.False(t, asked.At.After(loaded) && asked.Status == http.StatusTooManyRequests, "%+v", asked)
		}
	})
}

func TestARepairOnASlowHostWaitsForFewQuestions(t *testing.T) {
	t.Parallel()
	out, err := play(t.Context(), os.Args[0], "TestSlowAskedHostChild", 0, t.TempDir())
	require.NoError(t, err, "%s", out[:min(len(out), 2<<10)])
}

func TestSlowAskedHostChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		p := Plan{Scenario: scenario.Scenario{Seed: 1, Cluster: scenario.Cluster{App: "atmirror", Nodes: 1, Shards: 1}}}
		r := startTrio(ctx, t, p, sim.Config{
			Seed: 1, Hosts: []sim.HostGroup{{Limits: sim.Limits{Limit: 13, Window: 10 * second}}},
			Repos: sim.ReposConfig{Count: 80, MedianRecords: 1, MaxRecords: 2},
		})
		r.awaitTruth(ctx, convergence, r.repos(), "the start")
		for i := range 25 { // These outlast a turn of the questions.
			time.Sleep(15 * time.Second)
			repo := r.world.Repo(i)
			r.inject(sim.Fault{Kind: "drop"}, repo)
			r.inject(sim.Fault{Kind: "commits", Count: 2}, repo)
			r.awaitTruth(ctx, 5*time.Second, []sim.Repo{repo}, "a gap")
		}
	})
}
