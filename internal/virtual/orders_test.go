package virtual

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

const orderedRepos = 24

func TestOrderSeeds(t *testing.T) { playSeeds(t, "TestOrdersChild", (defaultSeeds()+2)/3) }

// TestOrdersChild cuts a node off again and again, on a network that delivers the held bytes late. Meanwhile
// operators give orders and undo them. What was acknowledged last must stand once all the bytes have come.
func TestOrdersChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		d := dice{rand.New(rand.NewPCG(*from, 3))}
		p := Plan{Machines: d.machines(), Scenario: scenario.Scenario{Seed: *from, Cluster: scenario.Cluster{App: "atmirror", Nodes: 3, Shards: oneOf(d, 3, 6)}}}
		p.Machines.Backoff, p.Machines.DeadAfter = 10*second, 0
		r := orderedRun{startTrio(ctx, t, p, sim.Config{
			Seed: *from, Hosts: []sim.HostGroup{{Count: 2}}, Repos: sim.ReposConfig{Count: orderedRepos, MedianRecords: 2, MaxRecords: 5},
		})}
		switches := r.switches()
		for round := range 6 {
			r.awaitBalance(ctx)
			r.flipAcrossACut(ctx, d, round%3, switches)
			time.Sleep(p.Machines.Backoff.D() + 5*time.Second)
			for _, s := range switches {
				on, err := s.read(ctx)
				require.NoError(t, err, s.name)
				require.Equal(t, s.on, on, "%s, after round %d", s.name, round)
			}
		}
	})
}

func TestErasedIdentitySeeds(t *testing.T) { playSeeds(t, "TestErasedIdentityChild", 2) }

// TestErasedIdentityChild asks every node for an identity as soon as its erasure has been acknowledged, also one that is cut off.
func TestErasedIdentityChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		p := Plan{Machines: Machines{Delay: milli}, Scenario: scenario.Scenario{Seed: *from, Cluster: scenario.Cluster{App: "atmirror", Nodes: 3, Shards: 3}}}
		r := orderedRun{startTrio(ctx, t, p, sim.Config{Seed: *from, Hosts: []sim.HostGroup{{Count: 2}}, Repos: sim.ReposConfig{Count: 6, MaxRecords: 5}})}
		for round := range 6 {
			did, victim := r.world.Repo(round).DID(), round%3
			body := map[string]any{"dids": []string{did}}
			shows := func(node int) bool {
				var reply json.RawMessage
				return r.call(ctx, node, "/v1/identities", body, &reply) == nil && strings.Contains(string(reply), did) ||
					r.call(ctx, node, "/resolve/"+did, nil, nil) == nil
			}
			r.awaitBalance(ctx)
			require.True(t, shows(victim))
			r.cutOff(victim)
			require.NoError(t, r.call(ctx, victim+1+round/3, "/v1/repos/erase", body, nil))
			for node := range 3 {
				require.False(t, shows(victim+node), "round %d, node %d", round, (victim+node)%3)
			}
			r.nodes.Heal(victim)
		}
	})
}

type orderedRun struct{ *trio }

// toggle is something that one order turns on and another off.
type toggle struct {
	name string
	set  func(ctx context.Context, node int, on bool) error
	read func(context.Context) (on bool, err error)
	on   bool // as acknowledged last

	endsOff bool // each round leaves it so
}

func pick[T any](first bool, a, b T) T {
	if first {
		return a
	}
	return b
}

func (r orderedRun) switches() (all []*toggle) {
	listed := func(name string, list func(query.Exclusions) []string) func(context.Context) (bool, error) {
		return func(ctx context.Context) (bool, error) {
			var page query.Exclusions
			err := r.call(ctx, 0, "/v1/exclusions", nil, &page)
			return slices.Contains(list(page), name), err
		}
	}
	for i := range orderedRepos {
		did := r.world.Repo(i).DID()
		do, undo, list := "hide", "unhide", func(e query.Exclusions) []string { return e.Blocked }
		if i%2 == 1 {
			do, undo, list = "untrack", "track", func(e query.Exclusions) []string { return e.Untracked }
		}
		all = append(all, &toggle{name: do + " " + did, read: listed(did, list), set: func(ctx context.Context, node int, on bool) error {
			return r.call(ctx, node, "/v1/repos/"+pick(on, do, undo), map[string]any{"dids": []string{did}}, nil)
		}})
	}
	host := r.world.Hosts()[0].URL
	return append(all, &toggle{
		name: "hide " + host, read: listed(host, func(e query.Exclusions) []string { return e.BlockedHosts }),
		set: func(ctx context.Context, node int, on bool) error {
			return r.call(ctx, node, "/v1/hosts/"+pick(on, "hide", "unhide")+"?host="+url.QueryEscape(host), struct{}{}, nil)
		},
	}, &toggle{
		name: "drain a node", endsOff: true,
		set: func(ctx context.Context, node int, on bool) error {
			err := r.call(ctx, node, "/v1/cluster/"+pick(on, "drain", "resume")+"?node="+peerAddress(0), struct{}{}, nil)
			if err != nil && strings.Contains(err.Error(), "is drained, but") {
				return nil // That acknowledges the order too.
			}
			return err
		},
		read: func(ctx context.Context) (bool, error) {
			var status struct{ Nodes []struct{ State string } }
			err := r.call(ctx, 0, "/v1/cluster", nil, &status)
			return slices.ContainsFunc(status.Nodes, func(n struct{ State string }) bool { return strings.HasPrefix(n.State, "drain") }), err
		},
	}, &toggle{
		name: "keep only posts",
		set: func(ctx context.Context, node int, on bool) error {
			return r.call(ctx, node, "/v1/collections", map[string]any{"collections": []string{pick(on, posts, "*")}}, nil)
		},
		read: func(ctx context.Context) (bool, error) {
			var kept struct{ Collections []string }
			err := r.call(ctx, 0, "/v1/collections", nil, &kept)
			return slices.Equal(kept.Collections, []string{posts}), err
		},
	})
}

func (r orderedRun) awaitBalance(ctx context.Context) {
	require.EventuallyWithT(r.t, func(c *assert.CollectT) {
		var status struct{ Balanced bool }
		require.NoError(c, r.call(ctx, 0, "/v1/cluster", nil, &status))
		require.True(c, status.Balanced)
		for node := range 3 { // It also opens the connections that the cut is to catch.
			require.NoError(c, r.call(ctx, node, "/v1/hosts/resync?host="+url.QueryEscape(r.world.Hosts()[1].URL), struct{}{}, nil))
		}
	}, 5*time.Minute, time.Second)
}

func (r orderedRun) cutOff(victim int) {
	for _, other := range []int{(victim + 1) % 3, (victim + 2) % 3} {
		require.NoError(r.t, r.nodes.Cut(victim, other))
		require.NoError(r.t, r.nodes.Cut(other, victim))
	}
}

func (r orderedRun) flipAcrossACut(ctx context.Context, d dice, victim int, switches []*toggle) {
	r.cutOff(victim)
	var wg sync.WaitGroup
	for _, s := range switches {
		node, flips, was := victim+1+d.IntN(2), pick(s.endsOff, 2, 2+d.IntN(2)), s.on
		wg.Go(func() {
			// Even an order that changes nothing: the others may have elected a leader, and undone it there.
			brief, hangUp := context.WithTimeout(ctx, 500*time.Millisecond)
			defer hangUp()
			assert.Error(r.t, s.set(brief, victim, was), "%s was acknowledged by a node that is cut off", s.name)
		})
		wg.Go(func() {
			for range flips {
				for s.set(ctx, node, !s.on) != nil && syncx.Sleep(ctx, 100*time.Millisecond) {
				}
				s.on = !s.on
			}
		})
	}
	wg.Wait()
	r.t.Log(time.Now().Format(time.StampMilli), "back comes node", victim)
	r.nodes.Heal(victim)
}
