package virtual

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	members "github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

// halfBrokenCase has each fault meet three nodes, and then those that harm a reader meet five.
func halfBrokenCase(number uint64) (how string, nodes int) {
	all := slices.Concat(scenario.HalfBreaks, harmsToAReader)
	return all[number], pick(int(number) < len(scenario.HalfBreaks), 3, 5)
}

var harmsToAReader = []string{"lose-large-packets", "lossy-links", "lose-relay"}

func TestAHalfBrokenNodeHandsOverItsWork(t *testing.T) {
	t.Parallel()
	for number := range uint64(len(scenario.HalfBreaks) + len(harmsToAReader)) {
		how, nodes := halfBrokenCase(number)
		t.Run(fmt.Sprint(how, " of ", nodes), func(t *testing.T) {
			t.Parallel()
			out, err := play(t.Context(), os.Args[0], "TestHalfBrokenChild", number, t.TempDir())
			require.NoError(t, err, "%s", out)
			t.Logf("%s", out)
		})
	}
}

func TestHalfBrokenChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		how, nodes := halfBrokenCase(*from)
		p := Plan{Machines: Machines{Delay: milli}, Scenario: scenario.Scenario{Cluster: scenario.Cluster{App: "atmirror", Nodes: nodes, Shards: 2 * nodes}}}
		r := startTrio(ctx, t, p, sim.Config{Hosts: []sim.HostGroup{{Count: 2}}, Repos: sim.ReposConfig{Count: 30, MedianRecords: 2, MaxRecords: 5, PostBytes: 2000}})
		r.awaitTruth(ctx, convergence, r.repos(), "the start")
		r.awaitBalance(ctx, 0, time.Minute)
		broken := 1
		if nodes > 3 {
			broken = r.reader(ctx)
		}
		sound := (broken + 1) % nodes
		before := r.members(ctx, sound)

		stop := r.timeCommits(ctx, sound)
		time.Sleep(time.Second)
		require.NoError(t, r.nodes.nodes[broken].HalfBreak(how))
		defer r.nodes.nodes[broken].Mend()
		if how == "lose-hosts" {
			for _, repo := range r.repos() {
				r.inject(sim.Fault{Kind: "gap"}, repo)
			}
		}
		time.Sleep(12 * time.Second)
		lag := stop()
		fmt.Println("The longest lag was", lag)
		require.Less(t, lag, 5*time.Second)

		var status struct{ Alerts []struct{ Message string } }
		require.NoError(t, r.call(ctx, sound, "/v1/status", nil, &status))
		require.Contains(t, fmt.Sprint(status.Alerts), peerAddress(broken))
		for node := range nodes {
			err := r.call(ctx, node, "/readyz", nil, new(any))
			require.Equal(t, node == broken, err != nil, "node %d: %v", node, err)
		}
		for i, shard := range r.members(ctx, sound).Shards {
			require.NotContains(t, []string{"", peerAddress(broken)}, shard.Leader)
			require.LessOrEqual(t, shard.Term, before.Shards[i].Term+3, "the lead of shard %d went to and fro", i)
		}

		r.nodes.nodes[broken].Mend()
		r.awaitBalance(ctx, sound, time.Minute)
	})
}

func (r *trio) members(ctx context.Context, node int) (status members.Status) {
	require.NoError(r.t, r.call(ctx, node, "/v1/cluster", nil, &status))
	return status
}

func (r *trio) awaitBalance(ctx context.Context, node int, patience time.Duration) {
	deadline := time.Now().Add(patience)
	for status := r.members(ctx, node); !status.Balanced; status = r.members(ctx, node) {
		require.True(r.t, time.Now().Before(deadline) && syncx.Sleep(ctx, time.Second), strings.Join(status.Problems, "; "))
	}
}

// timeCommits has each repo commit again soon after a node has shown its last commit. stop returns the longest wait.
func (r *trio) timeCommits(ctx context.Context, node int) (stop func() time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	lags := make([]time.Duration, r.world.NumRepos())
	for i, repo := range r.repos() {
		wg.Go(func() {
			for pause := time.Duration(i) * 30 * time.Millisecond; syncx.Sleep(ctx, pause); pause = 600 * time.Millisecond {
				r.inject(sim.Fault{Kind: "commits"}, repo)
				var held struct{ Rev string }
				for sent := time.Now(); syncx.Sleep(ctx, 300*time.Millisecond); {
					_ = r.call(ctx, node, "/v1/repos/"+repo.DID(), nil, &held) // A failed read is part of the wait.
					if lags[i] = max(lags[i], time.Since(sent)); held.Rev == repo.State().Rev.String() {
						break
					}
				}
			}
		})
	}
	return func() time.Duration {
		cancel()
		wg.Wait()
		return slices.Max(lags)
	}
}

func TestHalfBrokenSeeds(t *testing.T) {
	playSeeds(t, "TestHalfBrokenSeedChild", (defaultSeeds()+15)/16)
}

func TestHalfBrokenSeedChild(t *testing.T) { playPlan(t, drawHalfBroken) }

// drawHalfBroken takes a plan from far beyond those of TestSeeds, and half breaks some machines as the traffic begins and after each fault.
func drawHalfBroken(seed uint64) Plan {
	p, d := Draw(seed<<24), dice{rand.New(rand.NewPCG(seed, 7))}
	s := &p.Scenario
	s.AtMost = nil // Requests that a cut has held arrive in a window that they were not counted in.
	var steps []scenario.Step
	for _, step := range s.Steps {
		if steps = append(steps, step); slices.Contains([]string{"play", "pause", "partition", "join", "start"}, step.Do) || step.Do == "power-cut" && step.For > 0 {
			steps = append(steps, scenario.Step{
				Do: oneOf(d, scenario.HalfBreaks...), Node: oneOf(d, "any", "any", "", "majority", "all"), After: d.upTo(5 * second), For: d.upTo(15 * second),
			})
		}
	}
	s.Steps = steps
	return p
}
