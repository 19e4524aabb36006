package virtual

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/sim"
)

func TestUnhiddenBacklogSeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("its thousands of commits are slow under the race detector")
	}
	playSeeds(t, "TestUnhiddenBacklogChild", 9)
}

// TestUnhiddenBacklogChild shows a host again whose accounts have made thousands of commits meanwhile, and go on.
func TestUnhiddenBacklogChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		const backlog = 4800
		w := startWatched(ctx, t, 1, false)
		w.awaitHealth()
		host := "?host=" + w.world.Hosts()[0].URL
		repos := slices.DeleteFunc(w.repos(), func(r sim.Repo) bool { return r.State().Host != 0 })[:8]
		waiting := func() (commits int64) {
			for _, repo := range repos {
				var info query.RepoInfo
				require.NoError(t, w.call(ctx, 0, "/v1/repos/"+repo.DID(), nil, &info))
				commits += info.Buffered
			}
			return commits
		}
		require.NoError(t, w.call(ctx, 0, "/v1/hosts/hide"+host, struct{}{}, new(any)))
		for _, repo := range repos {
			w.inject(sim.Fault{Kind: "commits", Count: backlog / len(repos)}, repo)
		}
		time.Sleep(20 * time.Second)
		require.GreaterOrEqual(t, waiting(), int64(backlog))
		fetches := func() int64 { return slices.Collect(maps.Values(w.status().Nodes))[0].FetchedBytes }
		before := fetches()

		for _, repo := range repos { // These come before the catch-up, all through it, and after.
			w.inject(sim.Fault{Kind: "commits", Count: 30, For: 2 * second}, repo)
		}
		time.Sleep(100 * time.Millisecond)
		require.NoError(t, w.call(ctx, 0, "/v1/hosts/unhide"+host, struct{}{}, new(any)))
		time.Sleep(10 * time.Second)
		require.Zero(t, waiting())
		w.awaitHealth()
		require.Equal(t, before, fetches(), "new commits are no gap")
	})
}
