package engine

import (
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/sim"
)

// awaitListed pages through a condition's repos, two at a time, until they are the wanted ones.
func (w *world) awaitListed(condition string, want []string) {
	w.t.Helper()
	want = slices.Sorted(slices.Values(want))
	w.eventually(func() error {
		var got []string
		for cursor, more := "", true; more; more = cursor != "" {
			page, err := w.node.Troubled(w.t.Context(), condition, cursor, 2)
			if err != nil || page.Incomplete {
				return fmt.Errorf("incomplete: %w", err)
			}
			require.LessOrEqual(w.t, len(page.Repos), 2)
			for _, r := range page.Repos {
				require.NotEmpty(w.t, r.Why)
				got = append(got, r.DID)
			}
			cursor = page.Cursor
		}
		return unless(slices.Equal(got, want), "%s: %v, not %v", condition, got, want)
	})
}

func TestTroubledReposAreListed(t *testing.T) {
	const forGood = sim.Duration(time.Hour)
	network, numbers := small(171, 24), map[string][]int{"failing": {0, 1, 2, 3, 4}, "behind": {5, 6, 7}, "parked": {8, 9, 10, 11}}
	for _, i := range numbers["failing"] {
		network.Faults = append(network.Faults, sim.Fault{Kind: "export-501", Repo: strconv.Itoa(i), For: forGood, Early: true, Silent: true})
	}
	var victims sync.Map
	w := newWorld(t, network, quiet, versions(faultyLedger(1, func(c *app.Change) bool { _, ok := victims.Load(c.DID); return ok })))
	w.converge(w.repos()[len(numbers["failing"]):]...)
	for _, i := range numbers["behind"] {
		require.NoError(t, w.net.Inject(sim.Fault{Kind: "export-501", Repo: strconv.Itoa(i), For: forGood}))
	}
	for _, i := range numbers["parked"] {
		victims.Store(w.net.Repo(i).DID(), true)
		require.NoError(t, w.net.Inject(sim.Fault{Kind: "commits", Repo: strconv.Itoa(i)}))
	}
	want := map[string][]string{}
	for condition, repos := range numbers {
		for _, i := range repos {
			want[condition] = append(want[condition], w.net.Repo(i).DID())
		}
		w.awaitListed(condition, want[condition])
	}

	// A repo that leaves its condition leaves the index too.
	require.NoError(t, w.node.Untrack(t.Context(), want["failing"][:1]))
	want["failing"] = want["failing"][1:]
	page, err := w.node.Troubled(t.Context(), "failing", "", len(want["failing"]))
	require.NoError(t, err)
	require.Len(t, page.Repos, len(want["failing"]))
	require.Empty(t, page.Cursor)

	// Format 1 had the same states, and no index.
	w.rewrite(func(v store.View, h *store.Header, writes *store.Writes) {
		h.TroubledIndexed = false
		require.NoError(t, v.States("", func(did string, s *actor.State) bool {
			calm := *s
			calm.RetryAt, calm.Behind, calm.Claimed, calm.Strikes = 0, false, false, 0
			writes.PutState(did, s, &calm)
			writes.PutState(did, s, s)
			return true
		}))
	})
	w.start()
	for condition, dids := range want {
		w.awaitListed(condition, dids)
	}
}
