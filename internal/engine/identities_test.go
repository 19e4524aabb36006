package engine

import (
	"fmt"
	"testing"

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
