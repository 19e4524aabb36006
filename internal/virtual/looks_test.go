package virtual

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

const convergence = 10 * time.Minute

func TestLookSeeds(t *testing.T) { playSeeds(t, "TestLooksChild", (defaultSeeds()+2)/3) }

// TestLooksChild checks that every known repo and host always has a next look coming. It takes a mirror through restarts,
// changes of scope and relays, and hosts that lack a method. Then, in silence, it changes every repo behind the
// mirror's back. Only what the mirror has scheduled by itself can find that, and it has ten minutes.
func TestLooksChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		d := dice{rand.New(rand.NewPCG(*from, 4))}
		r := startLookingRun(ctx, t, d)
		r.awaitTruth(ctx, convergence, r.known, "the start")
		for range 1 + d.IntN(4) {
			r.upset(ctx, d)
			time.Sleep(d.upTo(oneOf(d, second, 15*second)).D())
		}
		r.awaitTruth(ctx, convergence, r.known, "the last upset")
		time.Sleep(20 * time.Second) // The sweep that follows the stream's last event is over.
		for _, repo := range r.known {
			if repo.State().Status != active {
				r.inject(sim.Fault{Kind: "activate", Silent: true}, repo)
			} else if d.oneIn(8) {
				r.inject(sim.Fault{Kind: oneOf(d, "deactivate", "migrate"), Silent: true}, repo)
			} else {
				r.inject(sim.Fault{Kind: "lose-last"}, repo)
			}
		}
		began := time.Now()
		r.awaitTruth(ctx, convergence, r.known, "changes that nothing announced")
		t.Log("all were found in", time.Since(began))
	})
}

type lookingRun struct {
	*trio
	known  []sim.Repo      // those that the mirror has been asked to hold
	listed map[string]bool // of those, the ones that it has kept under an earlier list
}

func startLookingRun(ctx context.Context, t *testing.T, d dice) *lookingRun {
	p := Plan{Machines: d.machines(), Scenario: scenario.Scenario{Seed: *from, Cluster: scenario.Cluster{App: "atmirror", Nodes: oneOf(d, 1, 1, 3), Shards: oneOf(d, 1, 3)}}}
	cfg := sim.Config{
		Seed: *from, Hosts: []sim.HostGroup{{Count: 4, NoStream: true}}, Relay: sim.RelayConfig{Parts: oneOf(d, 1, 2), ListedShare: oneOf(d, 1, 0.4)},
		Repos: sim.ReposConfig{Count: 24, MedianRecords: 2, MaxRecords: 5},
	}
	for host := range d.IntN(4) {
		kind := oneOf(d, "host-no-status", "host-no-latest-commit", "host-empty-rev", "host-number-rev", "host-bare-rows", "host-lists-active", "host-mute")
		cfg.Faults = append(cfg.Faults, sim.Fault{Kind: kind, Host: strconv.Itoa(host), Early: true})
	}
	t.Log(p.Scenario.Cluster, cfg.Relay, cfg.Faults)
	r := &lookingRun{listed: map[string]bool{}}
	startTrio(ctx, t, p, cfg, func(started *trio) {
		r.trio = started
		r.setScope(d)
	})
	return r
}

// setScope draws the whole network, or some repos of it, for the nodes' next start.
func (r *lookingRun) setScope(d dice) {
	all := r.repos()
	d.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	var chosen []string
	if n := oneOf(d, 0, 4, 20); n > 0 {
		all = all[:n]
		for _, repo := range all {
			chosen = append(chosen, repo.DID())
		}
	}
	r.t.Log("chosen:", len(chosen))
	r.nodes.chosen = chosen
	for _, repo := range all {
		if !slices.Contains(r.known, repo) {
			r.known = append(r.known, repo)
		}
	}
}

func (r *lookingRun) upset(ctx context.Context, d dice) {
	what := oneOf(d, "restart", "scope", "relay", "host-down", "directory-down", "unlisted", "migrate", "deactivate")
	r.t.Log(time.Now().Format(time.StampMilli), what)
	switch what {
	case "host-down", "directory-down":
		require.NoError(r.t, r.world.Inject(sim.Fault{Kind: what, For: d.upTo(30 * second)}))
		return
	case "unlisted", "migrate", "deactivate":
		if repo := oneOf(d, r.known...); repo.State().Status == active {
			r.inject(sim.Fault{Kind: what, Silent: d.oneIn(2)}, repo)
		}
		return
	}
	if what == "scope" {
		r.known = slices.DeleteFunc(r.known, func(repo sim.Repo) bool { return !r.awaitKept(ctx, repo) })
	}
	for _, n := range r.nodes.nodes {
		require.NoError(r.t, oneOf(d, n.Kill, n.CutPower, n.Stop)())
	}
	switch what {
	case "scope":
		r.setScope(d)
	case "relay":
		r.nodes.SetRelay(r.world.SpareRelayURL())
	}
	for _, n := range r.nodes.nodes {
		require.NoError(r.t, n.Start())
	}
}

// awaitKept waits until a repo would outlast a change of scope: it is loaded, or the mirror has taken it from its list.
// It reports false for one that cannot be loaded, since its account is not active.
func (r *lookingRun) awaitKept(ctx context.Context, repo sim.Repo) bool {
	for deadline := time.Now().Add(convergence); ; time.Sleep(time.Second) {
		var held struct{ Loaded bool }
		if r.call(ctx, 0, "/v1/repos/"+repo.DID(), nil, &held) == nil {
			if kept := held.Loaded || len(r.nodes.chosen) > 0 || r.listed[repo.DID()]; kept || repo.State().Status != active {
				r.listed[repo.DID()] = r.listed[repo.DID()] || len(r.nodes.chosen) > 0
				return kept
			}
		}
		require.True(r.t, time.Now().Before(deadline), "BROKEN: repo %d is never heard of, or never loaded", repo.Index)
	}
}
