package virtual

import (
	"context"
	"math/rand/v2"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

func TestASignalCollectionChoosesItsReposAndNoOthers(t *testing.T) {
	if testing.Short() {
		t.Skip("its minutes of idle time are slow under the race detector")
	}
	playSeeds(t, "TestSignalChild", 1)
}

func TestSignalChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		const signal = "app.bsky.feed.repost"
		d := dice{rand.New(rand.NewPCG(1, 4))}
		p := Plan{Machines: d.machines(), Scenario: scenario.Scenario{Seed: 1, Cluster: scenario.Cluster{App: "atmirror", Nodes: 3, Shards: 2}}}
		r := startTrio(ctx, t, p, sim.Config{Seed: 1, Hosts: []sim.HostGroup{{Count: 2}}, Repos: sim.ReposConfig{Count: 40, MedianRecords: 4, MaxRecords: 20, Active: 1}},
			func(r *trio) { r.nodes.signal = signal })
		list := func(method string) (dids []string) {
			for cursor, node := "", 0; ; node++ {
				var page struct {
					Cursor string
					Repos  []struct{ DID string }
				}
				require.NoError(t, r.call(ctx, node, "/xrpc/com.atproto.sync."+method+"?limit=3&collection="+signal+"&cursor="+url.QueryEscape(cursor), nil, &page))
				for _, repo := range page.Repos {
					dids = append(dids, repo.DID)
				}
				if cursor = page.Cursor; cursor == "" {
					return dids
				}
			}
		}
		untracked := ""
		after := func(wait time.Duration, what string) (signalled []string, others []sim.Repo) {
			time.Sleep(wait)
			for _, repo := range r.repos() {
				if !repo.Has(signal) {
					others = append(others, repo)
				} else if repo.State().Status == active && repo.DID() != untracked {
					signalled = append(signalled, repo.DID())
				}
			}
			require.ElementsMatch(t, signalled, list("listReposByCollection"), "%s after %s", wait, what)
			return signalled, others
		}
		write := func(repo sim.Repo, kind string) {
			for !repo.Has(signal) {
				r.inject(sim.Fault{Kind: kind, Count: 1}, repo)
				time.Sleep(10 * time.Millisecond)
			}
		}

		signalled, others := after(30*time.Second, "the start")
		require.Greater(t, min(len(signalled), len(others)), 5)
		r.inject(sim.Fault{Kind: "odd-record"}, others[0])
		write(others[1], "commits")
		signalled, _ = after(5*time.Second, "a first record")
		require.ElementsMatch(t, signalled, list("listRepos"), "a post chooses no repo")

		require.NoError(t, r.world.Inject(sim.Fault{Kind: "relay-expire", For: sim.Duration(10 * time.Second)}))
		write(others[2], "drop")
		after(time.Minute, "a gap")

		untracked = others[3].DID()
		require.NoError(t, r.call(ctx, 0, "/repos/remove", map[string][]string{"dids": {untracked}}, nil))
		require.NoError(t, r.call(ctx, 0, "/repos/add", map[string][]string{"dids": {others[0].DID()}}, nil))
		write(others[3], "commits")
		r.inject(sim.Fault{Kind: "deactivate"}, others[1])
		write(others[4], "drop")
		after(6*time.Minute, "an untracking, a hiding and a silent loss")
	})
}
