package engine

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/sim"
)

func TestResyncingAHostFetchesItsReposAndFindsTheOthers(t *testing.T) {
	network := small(21, 20)
	network.Hosts = []sim.HostGroup{{Count: 1}}
	w := newWorld(t, network)
	w.converge()
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "delete", Repo: "7"}))
	w.converge()
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "activate", Repo: "7", Silent: true}))
	exports := w.net.Stats().Exports

	info, err := w.node.Repo(t.Context(), w.net.Repo(0).DID())
	require.NoError(t, err)
	require.NoError(t, w.node.ResyncHost(t.Context(), info.Host))
	w.eventually(func() error {
		returned, err := w.node.Repo(t.Context(), w.net.Repo(7).DID())
		if n := w.net.Stats().Exports - exports; err == nil && (n < 20 || !returned.Loaded) {
			return fmt.Errorf("%d fetches, and the account that returned is %+v", n, returned)
		}
		return err
	})
	w.audit()
	require.NoError(t, w.node.ResyncHost(t.Context(), "https://unknown.test"))
}

func TestAnOrderWhoseClientHasHungUpIsNotGiven(t *testing.T) {
	w := newWorld(t, small(22, 1), quiet)
	w.converge()
	ctx, did := t.Context(), w.net.Repo(0).DID()
	require.NoError(t, w.node.Hide(rpc.ForClient(ctx, func() bool { return false }), []string{did}))
	require.ErrorIs(t, w.node.Unhide(rpc.ForClient(ctx, func() bool { return true }), []string{did}), context.Canceled)
	info, err := w.node.Repo(ctx, did)
	require.NoError(t, err)
	require.True(t, info.Hidden)
}
