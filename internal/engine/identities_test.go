package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/sim"
)

func TestIdentitiesFollowRotationsMigrationsAndRestarts(t *testing.T) {
	w := newWorld(t, sim.Config{Seed: 71, Repos: sim.ReposConfig{Count: 30, MaxRecords: 5}, Hosts: []sim.HostGroup{{Count: 3}}})
	dids := []string{"did:plc:aaaaaaaaaaaaaaaaaaaaaaaa"}
	for _, repo := range w.repos() {
		dids = append(dids, repo.DID())
	}
	agree := func() []query.Identity {
		w.converge()
		var ids []query.Identity
		w.eventually(func() (err error) {
			if ids, err = w.node.Identities(t.Context(), dids); err != nil {
				return err
			}
			require.Zero(t, ids[0])
			for i, repo := range w.repos() {
				s, err := w.node.local(w.node.cluster.ShardOf(repo.DID())).State(repo.DID())
				require.NoError(t, err)
				if want := (query.Identity{DID: repo.DID(), Key: s.Key.String(), Host: w.net.Hosts()[repo.State().Host].URL}); ids[i+1] != want {
					return fmt.Errorf("have %v, want %v", ids[i+1], want)
				}
			}
			return nil
		})
		return ids
	}
	before := agree()
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "rotate-key", Repo: "1"}))
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "migrate", Repo: "2"}))
	after := agree()
	require.NotEqual(t, before[2].Key, after[2].Key)
	require.NotEqual(t, before[3].Host, after[3].Host)

	w.start()
	w.eventually(func() error {
		for s := range w.node.Shards() {
			for _, did := range cluster.ByShard(w.node.cluster, dids[1:], func(did string) string { return did })[s] {
				if _, ok := w.node.identitiesOf(s).Get(did); !ok {
					return fmt.Errorf("%s has not been read ahead", did)
				}
			}
		}
		return nil
	})
	require.Equal(t, after, agree())
}

func TestLookupsGoToOtherReplicasWhileANodeReadsItsIdentities(t *testing.T) {
	w := newWorld(t, sim.Config{Seed: 72, Repos: sim.ReposConfig{Count: 4, MaxRecords: 2}, Hosts: []sim.HostGroup{{Count: 1}}})
	w.trio()
	w.converge()
	did := w.repos()[0].DID()
	dids, cache := slices.Repeat([]string{did}, 100), w.node.identitiesOf(w.node.cluster.ShardOf(did))
	cache.SetSize(0)
	cache.ExpectLoad()
	began, answered := time.Now(), 0
	w.eventually(func() error {
		for range 5 {
			ids, err := w.node.Identities(t.Context(), dids)
			if err != nil || ids[99].DID != did {
				return fmt.Errorf("have %d identities: %w", len(ids), err)
			}
			answered++
		}
		if own := 2 + time.Since(began).Seconds(); float64(answered) <= own { // Its own store takes one such request a second.
			return fmt.Errorf("%d requests are answered, and the node alone could answer %.0f", answered, own)
		}
		return nil
	})
}

func TestTheIdentitiesOfLedShardsAreReadFirstAndThenTheFavoured(t *testing.T) {
	q := &identityQueue{shards: []int{0, 1, 2, 3}, favoured: []int{1}, leads: func(s int) bool { return s == 3 }}
	for i, want := range []int{3, 1, 0, 2} {
		require.Equal(t, i < 2, q.holdsUrgent())
		s, _ := q.next()
		require.Equal(t, want, s)
	}
	_, more := q.next()
	require.False(t, more)
}
